package tipfleet.serving.executor;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.PassedBlocks;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Passed;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.EventStream;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.Status;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.store.NotIndexedException;
import tipfleet.storage.store.Snapshot;

/** What one run of a call on its snapshot comes to. A run has no effects, so it may stop at any read, and be repeated. */
sealed interface RunResult {
    /** An answer, whose tip is null if it names no block. */
    record Answered(@Nullable TipName tip, Answer answer) implements RunResult {}

    record Failed(Refused refused) implements RunResult {}

    /** Why the last read stopped. Other reads of the same run may have noted needs too. */
    enum Stopped implements RunResult {
        /** It has noted a need. */
        LACKING,
        /** The disk is fetching a page. */
        DISK_FETCHING,
        /** Only a thread that may wait for the disk can go on. */
        DISK_BLOCKING,
        COSTLY
    }

    /**
     * Runs the call. Call it inside the scopes of its meter and reads, since each of those would catch and throw a stop again. The answer's
     * body may belong to {@code bodies}.
     */
    static RunResult of(Call call, Admitted at, SnapshotSource source, Bodies bodies) {
        RunResult result;
        try {
            result = inTime(call, at, source, bodies);
        } catch (NotCoveredException _) {
            result = Stopped.LACKING;
        } catch (ColdReadException e) {
            result = e.isFetching() ? Stopped.DISK_FETCHING : Stopped.DISK_BLOCKING;
        } catch (CostlyCallException _) {
            result = Stopped.COSTLY;
        } catch (RuntimeException e) {
            Refused closedFor = source.gate.closedFor();
            return new Failed(closedFor != null ? closedFor : source.failed(e));
        }
        Refused closedFor = source.gate.closedFor();
        return closedFor != null ? new Failed(closedFor) : result;
    }

    private static RunResult inTime(Call call, Admitted at, SnapshotSource source, Bodies bodies) {
        try {
            return run(call, at, source, bodies);
        } catch (NotIndexedException e) {
            return e.topicsLackTo != null && call.route() instanceof Route.Query<?> query
                    ? new Answered(
                            null,
                            query.notIndexed(
                                    "the topics of blocks up to " + e.topicsLackTo
                                            + " are not indexed; give an address, or ask only for later blocks",
                                    bodies))
                    : new Failed(Refusals.INDEXING);
        } catch (OutOfTimeException _) {
            Answer error = call.route() instanceof Route.Query<?> query ? query.askForLess(bodies) : null;
            return error == null ? new Failed(Refusals.TOO_SLOW) : new Answered(null, error);
        }
    }

    private static Answered run(Call call, Admitted at, SnapshotSource source, Bodies bodies) {
        TipName tip = TipName.of(at);
        return switch (call.route()) {
            case Route.Query<?> query ->
                new Answered(tip, query.answer(at.newView().using(source.outlines), call.position(), bodies));
            case Route.Stream stream ->
                new Answered(
                        tip,
                        EventStream.turn(
                                stream,
                                call.position(),
                                at,
                                source.gate.ledger().warns(),
                                bodies));
            case Route.HasPassed(BlockName block) ->
                new Answered(tip, judge(block, at).answer());
            case Route.Translated route -> throw new IllegalArgumentException("only a front answers " + route.label());
            case Route.Rpc route -> {
                RpcHandler.Reply reply = source.rpc.answer(route, call.body().array(), call.position(), at);
                Answer answer = new Answer(Status.of(reply.status()), ByteBuffer.wrap(reply.body()));
                yield new Answered(reply.namesBlock() ? tip : null, answer);
            }
        };
    }

    private static Passed judge(BlockName block, Admitted at) {
        if (PassedBlocks.isDecided(block.height(), at.tip())) {
            return Passed.FOR_GOOD;
        }
        Snapshot chain = at.snapshot();
        BlockHeader first = block.height() == chain.firstHeight() - 1 ? chain.block(chain.firstHeight()) : null;
        boolean isAncestor =
                first == null ? block.isOnChain(chain) : first.parent().equals(block.hash());
        if (!isAncestor) {
            return Passed.NOT_YET;
        }
        return block.height() <= at.tip().finalHeight() ? Passed.FOR_GOOD : Passed.AT_THIS_TIP;
    }
}
