package tipfleet.lab.synthetic;

import java.nio.LongBuffer;

/** The balances and nonces of some accounts, packed row by row. */
public final class AccountStates {
    private static final int ACCOUNT_AND_NONCE = 0;
    private static final int BALANCE = 1;
    private static final int WORDS = 2;

    private final LongBuffer words;

    /** Reads rows that {@link #words} gave. */
    public AccountStates(LongBuffer words) {
        this.words = words;
    }

    /** Copies the given accounts out of the state of all accounts. */
    AccountStates(int[] accounts, long[] allBalances, int[] allNonces) {
        this(LongBuffer.allocate(WORDS * accounts.length));
        for (int row = 0; row < accounts.length; row++) {
            words.put(WORDS * row + ACCOUNT_AND_NONCE, Words.pair(accounts[row], allNonces[accounts[row]]));
            words.put(WORDS * row + BALANCE, allBalances[accounts[row]]);
        }
    }

    public LongBuffer words() {
        return words.asReadOnlyBuffer();
    }

    public int size() {
        return words.capacity() / WORDS;
    }

    public int account(int row) {
        return Words.high(words.get(WORDS * row + ACCOUNT_AND_NONCE));
    }

    public long balanceUnits(int row) {
        return words.get(WORDS * row + BALANCE);
    }

    public int nonce(int row) {
        return (int) words.get(WORDS * row + ACCOUNT_AND_NONCE);
    }
}
