package tipfleet.serving.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.Confirmation.Refusal;
import tipfleet.protocol.replica.ServingState;
import tipfleet.runtime.os.MonotonicClock;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Admission;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.DamagedDataException;
import tipfleet.storage.store.Snapshot;

/** Joins the session's word on the tips with their snapshots. The control loop changes it; query threads read it. */
final class Gate implements TipGate {
    private static final Logger LOG = LoggerFactory.getLogger(Gate.class);

    /** Decides for requests on the control loop, within a bounded time. Any thread may ask. */
    interface Confirmer {
        /** Polls for the tip, on behalf of the requests that have arrived by now. */
        void confirm(Consumer<Confirmation> callback);

        void confirm(long epoch, Hash block, Consumer<Confirmation> callback);
    }

    /** @param pins for each of the standing's tips, the gate's own pin; null if the store could not give it */
    private record View(ServingState standing, int level, List<@Nullable Admitted> pins) {
        @Nullable
        Admitted retain(long epoch, Hash block) {
            int index = standing.indexOf(epoch, block);
            Admitted pin = index < 0 ? null : pins.get(index);
            return pin != null && pin.snapshot().tryRetain() ? pin : null;
        }
    }

    private final BlockStore store;
    private final Confirmer confirmer;
    private final Supplier<Chain> wholeChain = this::requireWholeChain;

    private volatile View view = new View(ServingState.AT_START, FeatureLevel.BASE, List.of());
    private volatile Chain newest = Chain.EMPTY;
    private volatile @Nullable Refused closedFor;
    private volatile boolean startedForRewind;
    private volatile long generation;
    private long highestHeight = -1;
    private long issuer = TipId.NO_ISSUER;

    Gate(BlockStore store, Confirmer confirmer) {
        this.store = store;
        this.confirmer = confirmer;
    }

    @Override
    public void admit(Consumer<Admission> callback) {
        Refusal refusal = view.standing().refusalAt(MonotonicClock.nanos());
        if (refusal != null || closedFor != null) {
            callback.accept(admission(Objects.requireNonNullElse(refusal, Refusal.LEAVING)));
            return;
        }
        // Only a replica that has joined since the last choice lacks the tip that its own poll has proved.
        confirmer.confirm(decision ->
                callback.accept(admission(decision == Refusal.UNKNOWN_TIP ? Refusal.CATCHING_UP : decision)));
    }

    @Override
    public @Nullable Admitted tryAdmit(long epoch, Hash block) {
        View now = view;
        return now.standing().refusalAt(MonotonicClock.nanos()) == null ? now.retain(epoch, block) : null;
    }

    @Override
    public void admit(long epoch, Hash block, Consumer<Admission> callback) {
        confirmer.confirm(epoch, block, decision -> callback.accept(admission(decision)));
    }

    @Override
    public boolean ready() {
        return view.standing().isReady(MonotonicClock.nanos());
    }

    @Override
    public boolean lacksShare() {
        return store.lacksShare();
    }

    @Override
    public @Nullable Refused closedFor() {
        return closedFor;
    }

    @Override
    public LedgerStatus ledger() {
        return view.standing().ledger();
    }

    @Override
    public Refused lostRefusal() {
        BlockInfo newest = view.standing().unendedBranch();
        return newest == null ? Refusals.LEDGER_LOST : Refusals.unendedBranch(newest);
    }

    @Override
    public int level() {
        return view.level();
    }

    @Override
    public long generation() {
        return generation;
    }

    @Override
    public Chain chain() {
        return newest;
    }

    @Override
    public void damaged(DamagedDataException cause) {
        // The store has already noted what to repair.
        LOG.debug("refused a query", cause);
    }

    /** Refuses every query from now on, those under way too, and returns that refusal. */
    Refused close(Refusal reason) {
        Refused why = refused(reason);
        closedFor = why;
        return why;
    }

    /** The replica has started again in order to follow a rewind, and has no chain yet. */
    void followsRewind() {
        startedForRewind = true;
    }

    ServingState standing() {
        return view.standing();
    }

    /** Call it before any request is decided by that poll. */
    void polled(PollResult result) {
        TipId tip = result.tip();
        if (tip == null) {
            return;
        }
        generation = tip.generation();
        if (tip.issuer() != issuer) {
            issuer = tip.issuer();
            update(view.standing(), view.level());
        }
    }

    /** The chain remembers the tips from before this process started. */
    void chainChanged(Chain chain) {
        newest = chain;
        chain.served().forEach(block -> highestHeight = Math.max(highestHeight, block.height()));
        if (chain.level() != view.level()) {
            update(view.standing(), chain.level());
        }
    }

    /** Pins each new tip now, because the store cannot make its snapshot once later blocks have settled. */
    void standingChanged(ServingState standing) {
        update(standing, view.level());
    }

    private void update(ServingState standing, int level) {
        View before = view;
        List<@Nullable Admitted> pins = new ArrayList<>();
        for (Tip tip : standing.tips()) {
            Admitted kept = before.standing().tips().contains(tip)
                    ? before.retain(tip.epoch(), tip.block().hash())
                    : null;
            pins.add(
                    kept != null
                            ? new Admitted(tip, kept.snapshot(), kept.highestHeight(), level, wholeChain, issuer)
                            : pin(tip, level));
        }
        view = new View(standing, level, pins);
        before.pins().stream().filter(Objects::nonNull).forEach(Admitted::close);
    }

    private @Nullable Admitted pin(Tip tip, int level) {
        highestHeight = Math.max(highestHeight, tip.block().height());
        Snapshot snapshot = store.pin(tip.block().hash(), tip.finality().past());
        return snapshot == null ? null : new Admitted(tip, snapshot, highestHeight, level, wholeChain, issuer);
    }

    private Chain requireWholeChain() {
        List<Tip> tips = view.standing().tips();
        Chain chain = newest;
        if (tips.stream().anyMatch(tip -> tip.epoch() > chain.epoch())
                || store.settledCount()
                        < chain.settledCount() - chain.recentSettled().size()) {
            throw new RefusalException(refused(Refusal.CATCHING_UP));
        }
        return chain;
    }

    private boolean isRewinding() {
        Chain chain = newest;
        return chain.version() == 0 ? startedForRewind : chain.rewind() != null;
    }

    private Admission admission(Confirmation decision) {
        Refused closed = closedFor;
        if (closed != null) {
            return closed;
        }
        return switch (decision) {
            // A rewind ends the generation, and no node answers until the next has been founded.
            case Refusal reason -> refused(reason == Refusal.CUT_OFF && isRewinding() ? Refusal.REWINDING : reason);
            case Confirmation.Confirmed(Tip tip) -> {
                Admitted admitted = view.retain(tip.epoch(), tip.block().hash());
                yield admitted == null ? refused(Refusal.CATCHING_UP) : admitted;
            }
        };
    }

    private static Refused refused(Refusal reason) {
        return new Refused(reason.code(), reason.message());
    }
}
