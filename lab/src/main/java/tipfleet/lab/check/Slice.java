package tipfleet.lab.check;

import java.util.Map;
import java.util.TreeMap;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.Reply;

/**
 * The attempts that ended in one quarter of a second.
 *
 * @param unanswered attempts with no response, or a malformed one
 * @param historyFailures requests whose client gave up, after some server had refused them for want of old history
 * @param otherFailures all other requests whose client gave up
 * @param waits how many requests were answered after each {@link #waitBucket} of waiting, retries included
 */
record Slice(
        long start,
        long answered,
        long refused,
        long unanswered,
        Failures historyFailures,
        Failures otherFailures,
        Map<Integer, Long> waits) {
    static final long LENGTH = 250 * Times.MILLISECOND;

    /** Each bucket is 19% wider than the last. */
    private static final double BUCKETS_PER_E_FOLD = 4 / Math.log(2);

    /** @param lastDue when the latest of these requests was scheduled */
    record Failures(long count, long lastDue) {
        static final Failures NONE = new Failures(0, 0);

        Failures plus(Failures other) {
            return new Failures(count + other.count, Math.max(lastDue, other.lastDue));
        }
    }

    static Slice empty(long start) {
        return new Builder().build(start);
    }

    long failed() {
        return historyFailures.count() + otherFailures.count();
    }

    Period period() {
        return new Period(start, start + LENGTH);
    }

    Slice plus(Slice other) {
        Map<Integer, Long> allWaits = new TreeMap<>(waits);
        other.waits.forEach((bucket, count) -> allWaits.merge(bucket, count, Long::sum));
        return new Slice(
                Math.min(start, other.start),
                answered + other.answered,
                refused + other.refused,
                unanswered + other.unanswered,
                historyFailures.plus(other.historyFailures),
                otherFailures.plus(other.otherFailures),
                allWaits);
    }

    /** An upper bound on the wait of this share of the answered requests; 0 if there were none. */
    long waitAt(double share) {
        long left = (long) Math.ceil(share * answered);
        for (Map.Entry<Integer, Long> bucket : new TreeMap<>(waits).entrySet()) {
            left -= bucket.getValue();
            if (left <= 0) {
                return Math.round(Math.exp(bucket.getKey() / BUCKETS_PER_E_FOLD));
            }
        }
        return 0;
    }

    private static int waitBucket(long wait) {
        return (int) Math.ceil(Math.log((double) Math.max(1, wait)) * BUCKETS_PER_E_FOLD);
    }

    /** Counts the attempts of one slice. */
    static final class Builder {
        private final Map<Integer, Long> waits = new TreeMap<>();
        private long answered;
        private long refused;
        private long unanswered;
        private Failures historyFailures = Failures.NONE;
        private Failures otherFailures = Failures.NONE;

        void add(Attempt attempt, boolean lackedHistory) {
            if (attempt.reply() instanceof Reply.Answer) {
                answered++;
                waits.merge(waitBucket(attempt.receivedMicros() - attempt.dueMicros()), 1L, Long::sum);
                return;
            }
            if (attempt.reply() instanceof Reply.Refusal) {
                refused++;
            } else {
                unanswered++;
            }
            if (attempt.last() && lackedHistory) {
                historyFailures = historyFailures.plus(new Failures(1, attempt.dueMicros()));
            } else if (attempt.last()) {
                otherFailures = otherFailures.plus(new Failures(1, attempt.dueMicros()));
            }
        }

        Slice build(long start) {
            return new Slice(start, answered, refused, unanswered, historyFailures, otherFailures, waits);
        }
    }
}
