package tipfleet.protocol.replica;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;

/** The permit in force, and during a handover the one that follows it. */
final class Lease {
    private @Nullable ReadPermit current;
    private @Nullable ReadPermit next;

    /** Takes the permit in place of any earlier one for its epoch. An older epoch runs on to its own end. */
    void replace(ReadPermit permit, long now) {
        advance(now);
        if (current == null) {
            current = permit;
        } else if (current.tip().epoch() == permit.tip().epoch()) {
            // A new leader is unsure when the epoch began; an earlier grant may have known.
            long notBefore = Math.min(current.notBeforeNanos(), permit.notBeforeNanos());
            current = new ReadPermit(permit.tip(), notBefore, permit.untilNanos());
        } else if (current.tip().epoch() < permit.tip().epoch()) {
            next = permit;
        } else if (now < permit.untilNanos()) {
            next = current;
            current = permit;
        }
        advance(now);
    }

    /** Ends every permit by this time. */
    void shorten(long until, long now) {
        current = shortened(current, until);
        next = shortened(next, until);
        advance(now);
    }

    /** Drops permits that have run out. */
    void advance(long now) {
        while (current != null && now >= current.untilNanos()) {
            current = next;
            next = null;
        }
    }

    @Nullable
    ReadPermit current() {
        return current;
    }

    /** When the present permit next starts or ends. */
    long nextChange(long now) {
        if (current == null) {
            return Timing.NEVER;
        }
        return now < current.notBeforeNanos()
                ? Math.min(current.notBeforeNanos(), current.untilNanos())
                : current.untilNanos();
    }

    private static @Nullable ReadPermit shortened(@Nullable ReadPermit permit, long until) {
        return permit == null || permit.untilNanos() <= until
                ? permit
                : new ReadPermit(permit.tip(), permit.notBeforeNanos(), until);
    }
}
