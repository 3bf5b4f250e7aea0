package tipfleet.runtime.control;

import tipfleet.protocol.poll.ClockWitness;
import tipfleet.protocol.poll.TipPoller;

/** Takes the clock readings that a front's links bring, by which it times its lease. Any thread may use it. */
public interface Witnesses {
    /** For a front that takes no lease, and polls for every read. */
    Witnesses UNUSED = new Witnesses() {
        @Override
        public void add(ClockWitness witness) {}

        @Override
        public void remove(ClockWitness witness) {}

        @Override
        public long question(ClockWitness to) {
            return 0;
        }

        @Override
        public void heard(ClockWitness from, long question, long reading) {}
    };

    void add(ClockWitness witness);

    void remove(ClockWitness witness);

    /** See {@link TipPoller#question}. */
    long question(ClockWitness to);

    /** See {@link TipPoller#witnessed}. */
    void heard(ClockWitness from, long question, long reading);
}
