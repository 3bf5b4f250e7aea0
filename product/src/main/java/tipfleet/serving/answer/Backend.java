package tipfleet.serving.answer;

import java.util.List;
import java.util.function.Consumer;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.RpcStep;

/** What stands behind a port on one event loop: a replica's own snapshots, or a gateway's replicas. */
public interface Backend {
    /** What this many calls read stays in the processor's caches until the last of them is answered. */
    int PREFETCHED_CALLS = 32;

    Refused NO_UPSTREAM =
            new Refused("no_upstream", "tokens' names and amounts need a gateway that has an upstream node");

    /** Answers from a block that was the tip at some moment after this was called (P2), or refuses in bounded time. */
    void answer(Call call, Recipient recipient);

    /** Says that these calls, one to {@link #PREFETCHED_CALLS}, are about to be answered from that tip. */
    default void prefetch(long epoch, Hash block, List<Call> calls) {}

    /** Whether a query would be answered now, as far as is known. */
    boolean ready();

    /** Whether a replica has yet to download most of its share of history, so that other owners answer for less. */
    default boolean lacksShare() {
        return false;
    }

    /** The port has refused a request for lack of time. It may sleep, since refusals too must leave imports theirs. */
    default void refusedUnread() {}

    /** Finds out whether it is {@link #ready}, which may take as long as a refusal does. It calls back once, on the loop, and perhaps at once. */
    default void checkReady(Consumer<Boolean> callback) {
        callback.accept(ready());
    }

    /** Whether it has an upstream node. */
    default boolean hasNode() {
        return false;
    }

    /** Takes that step of the call, which the replicas have answered from that tip. */
    default void callTokens(Call call, TipName tip, RpcStep.CallTokens step, Recipient recipient) {
        recipient.refused(NO_UPSTREAM);
    }

    /** Whether this JSON-RPC request may wait for an upstream node, which can take far longer than a refusal does. */
    default boolean mayWaitForNode(byte[] body) {
        return false;
    }

    /** Whether it may look a transaction up in that node's pool, which takes a second at most. */
    default boolean mayAskPool(byte[] body) {
        return false;
    }

    /** Whether this request may send a transaction. Once it has begun, the port must not tell its client to retry. */
    default boolean maySend(byte[] body) {
        return false;
    }

    /** The coordinator's generation, as of the last proof of the tip. Only a new one can take the tip back, as a restore does. */
    default long generation() {
        return 0;
    }

    default LedgerStatus ledger() {
        return LedgerStatus.FOLLOWED;
    }

    /** What clients are told while the ledger is lost. */
    default Refused lostRefusal() {
        return Refusals.LEDGER_LOST;
    }

    /** Whether the operator wants clients answered while the ledger is lost. */
    default boolean servesLost() {
        return false;
    }

    /** Whether the port must refuse its clients, since the ledger is lost. Gateways are still answered, and decide for theirs. */
    default boolean refusesAsLost() {
        return ledger() == LedgerStatus.LOST && !servesLost();
    }

    /** The {@link FeatureLevel} that a replica answers at from now on. */
    default int level() {
        return FeatureLevel.SUPPORTED;
    }

    /** Frees what it holds. Nothing may be answered afterwards. */
    default void release() {}
}
