package tipfleet.lab.load;

import java.util.List;
import tipfleet.lab.balance.Balancer;
import tipfleet.lab.balance.Exchange;
import tipfleet.lab.balance.Response;
import tipfleet.lab.balance.Target;
import tipfleet.lab.model.Query;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.RecordClock;

/**
 * Reads the tip from one replica after another, ready or not, each read sent only once the one before has ended. That
 * order needs no clock, and puts to the test the very replicas that a balancer avoids. The reads go in rounds, to keep
 * the record small, and are no part of the measured waits.
 */
final class ReadChain {
    private static final int READS_PER_ROUND = 4;
    private static final Query TIP = new Query.Tip();

    private final int number;
    private final List<Target> targets;
    private final Balancer balancer;
    private final Judge judge;
    private int nextTarget;
    private int readsLeft;

    ReadChain(int number, Balancer balancer, Judge judge) {
        this.number = number;
        this.balancer = balancer;
        targets = balancer.targets();
        this.judge = judge;
        nextTarget = number % targets.size();
    }

    void beginRoundIfIdle() {
        if (readsLeft == 0) {
            readsLeft = READS_PER_ROUND + 1;
            readNext();
        }
    }

    private void readNext() {
        while (--readsLeft > 0) {
            Target target = targets.get(nextTarget);
            nextTarget = (nextTarget + 1) % targets.size();
            if (balancer.hasRoom(target)) {
                balancer.send(new Read(target));
                return;
            }
        }
    }

    private final class Read extends Exchange {
        private final Judge.Question question = judge.ask(TIP, sentMicros);
        private int chain = number;

        Read(Target target) {
            super(target, TIP.path(), RecordClock.nowMicros());
        }

        @Override
        protected void responded(Response response, long nowMicros) {
            judge.judge(this, question, chain, true, response, nowMicros);
            moveOn();
        }

        @Override
        protected void unanswered(Failure reason, long nowMicros) {
            judge.unanswered(this, question, chain, reason, nowMicros);
            moveOn();
        }

        @Override
        protected void slow(long nowMicros) {
            moveOn();
        }

        /** A slow read drops out of the chain. Whatever comes of it is recorded as an attempt on its own. */
        private void moveOn() {
            if (chain != Attempt.NO_CHAIN) {
                chain = Attempt.NO_CHAIN;
                readNext();
            }
        }
    }
}
