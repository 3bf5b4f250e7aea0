package tipfleet.protocol.poll;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;

/** A front's {@link TipLease}, and the witnesses that it can time it by. A front with no witness asks for no lease. */
final class LeaseHolder {
    /** A front that has had no request for this long lets its lease run out. */
    private static final long IDLE_AFTER = 300 * Timing.MILLISECOND;

    private final long machine;
    private final long patience;

    /** The first is the one to ask when no other question is going out. */
    private final SequencedSet<ClockWitness> witnesses = new LinkedHashSet<>();

    private @Nullable TipLease lease;
    private long givenUp = -1;
    private boolean owesRelease;
    private long requestAt = Timing.LONG_AGO;
    private long renewedAt = Timing.LONG_AGO;

    /** @param patience for a witness's reply */
    LeaseHolder(long machine, long patience) {
        this.machine = machine;
        this.patience = patience;
    }

    void add(ClockWitness witness) {
        witnesses.add(witness);
    }

    void remove(ClockWitness witness) {
        witnesses.remove(witness);
    }

    void requestArrived(long now) {
        requestAt = now;
    }

    /** When a poll must go to every node, though no request may be waiting for one. */
    long nextRenewalAt(long spacing) {
        long at = renewedAt + Math.max(TipLease.RENEWAL_INTERVAL, spacing);
        boolean wanted = lease != null && at - requestAt < IDLE_AFTER && !witnesses.isEmpty();
        return owesRelease ? Timing.LONG_AGO : wanted ? at : Timing.NEVER;
    }

    /** What a poll that begins now asks for. */
    Poll.@Nullable LeaseRequest request(long now) {
        boolean wanted = owesRelease || !witnesses.isEmpty();
        owesRelease = false;
        if (now - renewedAt >= TipLease.RENEWAL_INTERVAL) {
            renewedAt = now;
            prepareWitness(now);
        }
        return wanted ? new Poll.LeaseRequest(machine, now, givenUp) : null;
    }

    void agreed(AgreeingNodes majority) {
        TipLease granted = majority.lease(machine);
        if (granted != null && granted.tip().rank() > givenUp && (lease == null || granted.poll() > lease.poll())) {
            lease = granted;
        }
    }

    /** A node has a later tip. The others soon will, so this one is given up at all of them, and for good. */
    void recalled(long rank) {
        if (rank > givenUp) {
            givenUp = rank;
            owesRelease = true;
            lease = lease != null && lease.tip().rank() > rank ? lease : null;
        }
    }

    /** Returns the tip that the reading proves to every request that arrived before it was taken, if any. */
    @Nullable
    TipId heard(ClockWitness witness, long reading, long lastPoll, long now) {
        witness.heard(reading, lastPoll, now);
        if (isIndependent(witness) && witnesses.contains(witness) && (isPromising(witness, now) || !isUsable(now))) {
            witnesses.addFirst(witness);
        }
        boolean proves =
                lease != null && lease.isRunning(now) && isIndependent(witness) && witness.vouchesFor(lease, reading);
        return lease != null && proves ? lease.tip() : null;
    }

    /** Whether a request can expect its proof from a witness. */
    boolean isUsable(long now) {
        return !witnesses.isEmpty() && isPromising(witnesses.getFirst(), now);
    }

    boolean isPromising(ClockWitness witness, long now) {
        return lease != null
                && lease.isRunning(now)
                && isIndependent(witness)
                && witness.isPromising(lease, patience, now);
    }

    void askWitness(long now) {
        witnesses.getFirst().ask(now);
    }

    /** A clock that the front shares with the granting nodes can only be wrong for both alike. */
    private boolean isIndependent(ClockWitness witness) {
        return witness.machine != machine || (lease != null && lease.local());
    }

    /** The next renewal needs a fresh reading from before it. */
    private void prepareWitness(long now) {
        if (witnesses.isEmpty()) {
            return;
        }
        if (witnesses.getFirst().isLate(patience, now) || !isIndependent(witnesses.getFirst())) {
            witnesses.addLast(witnesses.getFirst());
        }
        if (now - witnesses.getFirst().heardAt() >= patience) {
            askWitness(now);
        }
    }
}
