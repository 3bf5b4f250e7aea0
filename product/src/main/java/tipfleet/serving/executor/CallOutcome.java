package tipfleet.serving.executor;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.PassedBlocks;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.runtime.os.CurrentClient;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Admitted;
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
import tipfleet.storage.store.NotIndexedException;
import tipfleet.storage.store.Snapshot;

/**
 * What a call comes to at one snapshot.
 *
 * @param tip null if the answer names no block
 */
record CallOutcome(@Nullable TipName tip, Answer answer) {
    /** It has no effects, so it may be given up at any read, and run again. The body may belong to {@code bodies}. */
    static CallOutcome of(Call call, Admitted at, SnapshotSource source, Bodies bodies) {
        try {
            return CurrentClient.callAs(call.client(), () -> run(call, at, source, bodies));
        } catch (NotIndexedException _) {
            throw new RefusalException(Refusals.INDEXING);
        } catch (OutOfTimeException _) {
            Answer error = call.route() instanceof Route.Query<?> query ? query.askForLess(bodies) : null;
            if (error == null) {
                throw new RefusalException(Refusals.TOO_SLOW);
            }
            return new CallOutcome(null, error);
        } finally {
            requireOpen(source.gate);
        }
    }

    private static void requireOpen(TipGate gate) {
        TipGate.Refused closedFor = gate.closedFor();
        if (closedFor != null) {
            throw new RefusalException(closedFor);
        }
    }

    private static CallOutcome run(Call call, Admitted at, SnapshotSource source, Bodies bodies) {
        TipName tip = TipName.of(at.tip());
        return switch (call.route()) {
            case Route.Query<?> query -> new CallOutcome(tip, query.answer(at.newView(), call.position(), bodies));
            case Route.Stream stream ->
                new CallOutcome(
                        tip,
                        EventStream.turn(
                                stream,
                                call.position(),
                                at,
                                source.gate.ledger().warns(),
                                bodies));
            case Route.HasPassed(BlockName block) ->
                new CallOutcome(tip, judge(block, at).answer());
            case Route.Translated route -> throw new IllegalArgumentException("only a front answers " + route.label());
            case Route.Rpc route -> {
                RpcHandler.Reply reply = source.rpc.answer(route, call.body().array(), call.position(), at);
                Answer answer = new Answer(Status.of(reply.status()), ByteBuffer.wrap(reply.body()));
                yield new CallOutcome(reply.namesBlock() ? tip : null, answer);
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
        boolean isOld = PassedBlocks.isBeyondReturn(block.height(), at.tip());
        if (isAncestor) {
            return isOld ? Passed.FOR_GOOD : Passed.AT_THIS_TIP;
        }
        return isOld && chain.hasSettled(block.hash()) ? Passed.FOR_GOOD : Passed.NOT_YET;
    }
}
