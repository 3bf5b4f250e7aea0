package tipfleet.lab.check;

import java.util.Map;
import java.util.TreeMap;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.Reply;

/**
 * The attempts that ended in one quarter of a second.
 *
 * @param unanswered attempts with no response, or a malformed one
 * @param failed requests whose client gave up
 * @param lastFailedDue when the latest of those was scheduled
 * @param waits how many requests were answered after each {@link #waitBucket} of waiting, retries included
 */
record Slice(
        long start,
        long answered,
        long refused,
        long unanswered,
        long failed,
        long lastFailedDue,
        Map<Integer, Long> waits) {
    static final long LENGTH = 250 * Times.MILLISECOND;

    /** Each bucket is 19% wider than the last. */
    private static final double BUCKETS_PER_E_FOLD = 4 / Math.log(2);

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
                failed + other.failed,
                Math.max(lastFailedDue, other.lastFailedDue),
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
        private long failed;
        private long lastFailedDue;

        void add(Attempt attempt) {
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
            if (attempt.last()) {
                failed++;
                lastFailedDue = Math.max(lastFailedDue, attempt.dueMicros());
            }
        }

        Slice build(long start) {
            return new Slice(start, answered, refused, unanswered, failed, lastFailedDue, waits);
        }
    }
}
