package tipfleet.lab.check;

import tipfleet.lab.record.Attempt;

/** Where and when one attempt was made: the witness that a summary keeps for a whole class of attempts. */
record Witness(String replica, long sent, long received) {
    static Witness of(Attempt attempt) {
        return new Witness(attempt.replica(), attempt.sentMicros(), attempt.receivedMicros());
    }

    long duration() {
        return received - sent;
    }

    boolean within(Period period) {
        return sent > period.start() && received < period.end();
    }

    @Override
    public String toString() {
        return "%s (sent %s, received %s)".formatted(replica, Times.moment(sent), Times.moment(received));
    }
}
