package tipfleet.serving.replica;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.Confirmation.Refusal;
import tipfleet.protocol.replica.ReadPermit;
import tipfleet.runtime.os.MonotonicClock;
import tipfleet.serving.admission.TipGate;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.DamagedDataException;
import tipfleet.storage.store.Snapshot;

/** Joins the session's word on the tip with that tip's snapshot. The control loop changes it; query threads read it. */
final class Gate implements TipGate {
    private static final Logger LOG = LoggerFactory.getLogger(Gate.class);

    /** A permit and its snapshot. The gate holds one pin of it for as long as the permit is the present one. */
    private record Open(ReadPermit permit, Admitted admitted) {}

    private final BlockStore store;
    private final Consumer<Consumer<Confirmation>> confirmer;
    private volatile @Nullable Open open;
    private volatile @Nullable Refusal refusal = Refusal.CUT_OFF;

    /** The snapshot that was asked for last, kept pinned so that one is made for each tip and not for each batch. */
    private @Nullable Admitted latest;

    /** @param confirmer asks the session, which answers on the control loop */
    Gate(BlockStore store, Consumer<Consumer<Confirmation>> confirmer) {
        this.store = store;
        this.confirmer = confirmer;
    }

    @Override
    public @Nullable Admitted tryAdmit() {
        Open now = open;
        if (now == null || !now.admitted().snapshot().tryRetain()) {
            return null;
        }
        // The permit was the present one after the request arrived, and had not ended then if it has not now. So no
        // later tip can have been answered from before this request, however long this thread is paused from here on.
        if (now.permit().covers(MonotonicClock.nanos())) {
            return now.admitted();
        }
        now.admitted().close();
        return null;
    }

    @Override
    public void admit(Consumer<Admission> callback) {
        confirmer.accept(decision -> callback.accept(
                switch (decision) {
                    case Refusal reason -> refused(reason);
                    case Confirmation.Confirmed(Tip tip) -> {
                        Admitted admitted = pin(tip);
                        yield admitted == null ? refused(Refusal.CATCHING_UP) : admitted;
                    }
                }));
    }

    @Override
    public boolean ready() {
        Open now = open;
        return refusal == null || (now != null && now.permit().covers(MonotonicClock.nanos()));
    }

    @Override
    public void damaged(DamagedDataException cause) {
        // The store has already noted what to repair.
        LOG.debug("refused a query", cause);
    }

    void permitChanged(@Nullable ReadPermit permit) {
        Open before = open;
        Admitted admitted = permit == null ? null : pin(permit.tip());
        open = permit == null || admitted == null ? null : new Open(permit, admitted);
        if (before != null) {
            before.admitted().close();
        }
    }

    /** Returns whether that is news. */
    boolean refusalChanged(@Nullable Refusal reason) {
        Refusal before = refusal;
        refusal = reason;
        return before != reason;
    }

    /**
     * The tip before this epoch is answered from until the handover takes effect. Its snapshot is kept, because merging
     * starts now, and the store cannot make it again after that.
     */
    void epochCommitted(long epoch) {
        if (latest != null && latest.tip().epoch() != epoch - 1) {
            releaseLatest();
        }
    }

    /** Lets go of the kept snapshot, because the tip has moved on or the store has changed under it. */
    void releaseLatest() {
        if (latest != null) {
            latest.close();
            latest = null;
        }
    }

    /** Returns a new pin of the tip's snapshot, or null if the store cannot give it. */
    private @Nullable Admitted pin(Tip tip) {
        // The epoch alone will not do: a coordinator that has lost tips gives their epochs to other blocks.
        if (latest == null || !latest.tip().equals(tip)) {
            releaseLatest();
            Snapshot snapshot = store.pin(tip.block().hash(), tip.finalHeight());
            latest = snapshot == null ? null : new Admitted(tip, snapshot);
        }
        return latest != null && latest.snapshot().tryRetain() ? latest : null;
    }

    private static Refused refused(Refusal reason) {
        return new Refused(reason.code(), reason.message());
    }
}
