package tipfleet.serving.admission;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.query.ChainView;
import tipfleet.storage.store.DamagedDataException;
import tipfleet.storage.store.Snapshot;

/** The one way for a request to learn which snapshot it may be answered from. Any thread may call it. */
public interface TipGate {
    /** The code of a refusal that says nothing against the replica. */
    String UNKNOWN_TIP = "unknown_tip";

    /**
     * Decides for every request that arrived before this call: confirms the tip with the coordinator, or refuses
     * within a bounded time. Calls back once, on any thread; the callback must not block.
     */
    void admit(Consumer<Admission> callback);

    /** The tip that a gateway has named, pinned, if it is at hand. Never blocks or allocates. The caller closes it. */
    default @Nullable Admitted tryAdmit(long epoch, Hash block) {
        return null;
    }

    /**
     * Admits the tip that a gateway has named, with no poll: the gateway proves it. Waits briefly for a tip that this
     * replica has not heard of yet, and refuses with {@link #UNKNOWN_TIP} if it is too old, or another fleet's.
     */
    default void admit(long epoch, Hash block, Consumer<Admission> callback) {
        callback.accept(new Refused(UNKNOWN_TIP, "this replica does not have that tip"));
    }

    /** Whether a query would be answered now. */
    boolean ready();

    /** Whether the replica has yet to download most of its share of history. */
    default boolean lacksShare() {
        return false;
    }

    /** Set once the store may be closed under the snapshots that were admitted. Nothing that is read from them then counts. */
    default @Nullable Refused closedFor() {
        return null;
    }

    /** Whether the tip is on the ledger's branch. */
    default LedgerStatus ledger() {
        return LedgerStatus.FOLLOWED;
    }

    /** What clients are told while the ledger is lost. */
    default Refused lostRefusal() {
        return Refusals.LEDGER_LOST;
    }

    /** The {@link FeatureLevel} that requests are admitted at from now on. */
    default int level() {
        return FeatureLevel.SUPPORTED;
    }

    /** That of the last poll by which requests were decided. */
    default long generation() {
        return 0;
    }

    /** The newest that this replica has heard of. */
    default Chain chain() {
        return Chain.EMPTY;
    }

    /** A read met damaged data, and its request was refused. It must not block. */
    void damaged(DamagedDataException cause);

    /** The gate's decision. */
    sealed interface Admission {}

    /**
     * Leave to answer from this tip. Closing it releases one pin of the snapshot.
     *
     * @param highestHeight of the tips that this process has heard of, which is above this one's after a fork to a shorter branch.
     *     Replicas differ in it, so only a refusal may depend on it
     * @param level the fleet's {@link FeatureLevel}
     * @param chain gives a chain that, together with the snapshot's store, knows every block that was served up to this tip. While
     *     the replica has none, it throws {@link RefusalException}
     * @param issuer the {@link TipId#issuer} of this replica's last poll
     */
    record Admitted(Tip tip, Snapshot snapshot, long highestHeight, int level, Supplier<Chain> chain, long issuer)
            implements Admission, AutoCloseable {
        public Admitted(Tip tip, Snapshot snapshot) {
            this(tip, snapshot, -1, FeatureLevel.SUPPORTED, () -> Chain.EMPTY, TipId.NO_ISSUER);
        }

        /** A view for one request, with that request's budgets. */
        public ChainView newView() {
            return new ChainView(snapshot, tip.finality(), highestHeight, level);
        }

        @Override
        public void close() {
            snapshot.close();
        }
    }

    /** A retryable refusal, with the code and message that the client gets. */
    record Refused(String code, String message) implements Admission {}
}
