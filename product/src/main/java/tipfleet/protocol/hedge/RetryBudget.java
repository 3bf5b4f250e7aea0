package tipfleet.protocol.hedge;

/**
 * Pays for every attempt after a call's first, so that trouble cannot multiply the fleet's load. Answers fill it, and not
 * requests, which in an overload are several times as many. Pure.
 */
public final class RetryBudget {
    static final int ANSWERS_FOR_AN_ATTEMPT = 10;

    /** Stalls come in bursts, since every replica receives a block at the same time. */
    static final int MOST_SAVED = 2_000;

    /** Kept from attempts that only might help, for the calls of a replica that has failed. */
    static final int RESERVE = 500;

    private int credit = (RESERVE + 10) * ANSWERS_FOR_AN_ATTEMPT;

    public void earn(int answers) {
        credit = Math.min(credit + answers, (RESERVE + MOST_SAVED) * ANSWERS_FOR_AN_ATTEMPT);
    }

    public boolean canPay(boolean fromReserve) {
        return credit >= ((fromReserve ? 0 : RESERVE) + 1) * ANSWERS_FOR_AN_ATTEMPT;
    }

    public void pay() {
        credit -= ANSWERS_FOR_AN_ATTEMPT;
    }
}
