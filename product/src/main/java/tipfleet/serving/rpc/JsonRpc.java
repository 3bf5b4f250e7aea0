package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.REFUSED;

import java.util.List;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.rpc.Request.Call;
import tipfleet.serving.rpc.Request.Entry;
import tipfleet.serving.rpc.Request.Malformed;

/** Answers {@code POST /rpc}. It keeps no state and has no settings, so two replicas cannot differ. */
public final class JsonRpc implements RpcHandler {
    /** For a later part which meets a transaction that is too large. */
    private static final Reply UNFINISHED = new Reply(Status.CONFLICT.code, true, new byte[0]);

    @Override
    public Reply answer(byte[] body, Admitted admitted) {
        return answer(body, "", admitted);
    }

    @Override
    public Reply answer(byte[] body, String position, Admitted admitted) {
        Request request = Request.parse(body);
        if (position.startsWith(SubscriptionTurn.PREFIX)) {
            return SubscriptionTurn.answer((Call) request.entries().getFirst(), position, admitted);
        }
        ResultPart part = position.startsWith(ResultPart.PREFIX) ? ResultPart.parse(position) : null;
        RpcReplies replies = new RpcReplies(request.batch());
        ChainView chain =
                new ChainView(admitted, part == null ? null : ChainView.stored(admitted.snapshot(), part.block()));
        BlockScan scan = new BlockScan(chain, replies.results, !position.isEmpty() && !request.batch(), part);
        try {
            Reply reply = answer(request, chain, scan, replies);
            return part != null && replies.hasFailure() ? UNFINISHED : reply;
        } catch (ResultPart.Ended ended) {
            return new Reply(
                    Status.PARTIAL.code,
                    true,
                    Turn.end(replies.results.json, ended.next.toString(), true).toBytes());
        }
    }

    private static Reply answer(Request request, ChainView chain, BlockScan scan, RpcReplies replies) {
        List<Entry> entries = request.entries().stream()
                .filter(entry -> !entry.isNotification())
                .toList();
        Methods methods = new Methods(chain, replies.results, scan, entries.size() == 1);
        SpeculativeStep.each(entries, chain, replies.results, JsonRpc::speculate, (entry, speculation) -> {
            switch (entry) {
                case Malformed malformed -> replies.error(malformed.id(), malformed.error());
                case Call call ->
                    replies.result(call, () -> {
                        if (speculation == null || !speculation.tryAddTo(chain, replies.results, false)) {
                            methods.call(call.method(), call.params());
                        }
                    });
            }
        });
        // A gateway with an upstream node gives a pinned call's result under the same name, so the error here must have
        // none.
        boolean namesBlock = entries.stream()
                .anyMatch(
                        entry -> entry instanceof Call call && !PinnedMethods.BLOCK_PLACES.containsKey(call.method()));
        byte[] bytes = replies.finish();
        return new Reply(bytes.length == 0 ? 204 : 200, namesBlock, bytes);
    }

    private static void speculate(Entry entry, SpeculativeStep speculation) {
        if (entry instanceof Call call) {
            BlockScan scan = new BlockScan(speculation.chain, speculation.results, false, null);
            new Methods(speculation.chain, speculation.results, scan, false).call(call.method(), call.params());
        }
    }

    @Override
    public byte[] refuse(byte[] body, String message) {
        Request request = Request.parse(body);
        RpcException refusal = new RpcException(REFUSED, message);
        RpcReplies replies = new RpcReplies(request.batch());
        for (Entry entry : request.entries()) {
            if (!entry.isNotification()) {
                replies.error(entry.id(), refusal);
            }
        }
        return replies.finish();
    }
}
