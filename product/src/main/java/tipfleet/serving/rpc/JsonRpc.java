package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.REFUSED;

import java.math.BigInteger;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.api.ResultPart;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.RpcHandler.Reply;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.serving.rpc.Request.Call;
import tipfleet.serving.rpc.Request.Entry;
import tipfleet.serving.rpc.Request.Malformed;

/** Answers {@code POST /rpc}. It keeps no state and has no settings, so two replicas cannot differ. */
public final class JsonRpc implements RpcHandler {
    private static final String FEWER_CALLS = "Send fewer calls at once";

    /** For a later part which meets a transaction that is too large. */
    private static final Reply UNFINISHED = new Reply(Status.CONFLICT.code, true, new byte[0]);

    @Override
    public Reply answer(byte[] body, Admitted admitted) {
        return answer(Route.Rpc.UNPARSED, body, "", admitted);
    }

    @Override
    public Reply answer(Route.Rpc route, byte[] body, String position, Admitted admitted) {
        SmallCall parsed = (SmallCall) route.call();
        Request request = parsed == null ? Request.parse(body) : parsed.request;
        if (position.startsWith(SubscriptionTurn.PREFIX)) {
            return SubscriptionTurn.answer((Call) request.entries().getFirst(), position, admitted);
        }
        ResultPart part = position.startsWith(ResultPart.PREFIX) ? ResultPart.parse(position) : null;
        RpcReplies replies = new RpcReplies(request.batch());
        ChainView chain = part == null ? admitted.newView() : admitted.newView().resumedAt(part.block());
        BlockScan scan = new BlockScan(chain, replies.results, !position.isEmpty() && !request.batch(), part);
        try {
            Reply reply = answer(
                    request, parsed == null ? parser(request, position) : _ -> parsed.query, chain, scan, replies);
            return part != null && replies.hasFailure() ? UNFINISHED : reply;
        } catch (ResultPart.Ended ended) {
            return new Reply(
                    Status.PARTIAL.code,
                    true,
                    Turn.end(replies.results.json, ended.next.toString(), true).toBytes());
        } catch (OutOfTimeException e) {
            if (request.entries().size() == 1 && e.advice == null) {
                throw e;
            }
            return askForLess(request, OutOfTimeException.MESSAGE, e.advice);
        } catch (UnindexedTopicsException e) {
            return askForLess(request, e.getMessage(), e.advice);
        }
    }

    /** Fails every call, and names no block. The advice is for a search that has the request to itself. */
    private static Reply askForLess(Request request, @Nullable String reason, @Nullable String advice) {
        boolean alone = request.entries().size() == 1;
        var error = new RpcException(RpcException.Code.TOO_LARGE, reason + ". " + (alone ? advice : FEWER_CALLS));
        return new Reply(Status.OK.code, false, failAll(request, alone ? LogSearch.reworded(error) : error));
    }

    private static Function<Call, RpcQuery<?>> parser(Request request, String position) {
        if (!position.startsWith(NAMES_ONLY)) {
            return Methods::parse;
        }
        BigInteger places = new BigInteger(position.substring(NAMES_ONLY.length()), 16);
        // The client may have made an equal call of its own.
        Set<Entry> lookUps = Collections.newSetFromMap(new IdentityHashMap<>());
        IntStream.range(0, request.entries().size())
                .filter(places::testBit)
                .forEach(place -> lookUps.add(request.entries().get(place)));
        return call -> lookUps.contains(call) ? Methods.parseLookUp(call) : Methods.parse(call);
    }

    private static Reply answer(
            Request request, Function<Call, RpcQuery<?>> parser, ChainView chain, BlockScan scan, RpcReplies replies) {
        List<Entry> entries = request.entries().stream()
                .filter(entry -> !entry.isNotification())
                .toList();
        ResultWriter out = new ResultWriter(chain, replies.results, scan, entries.size() == 1);
        SpeculativeStep.each(
                entries,
                chain,
                replies.results,
                (entry, step) -> speculate(entry, parser, step),
                (entry, speculation) -> {
                    switch (entry) {
                        case Malformed malformed -> replies.error(malformed.id(), malformed.error());
                        case Call call ->
                            replies.result(call, () -> {
                                if (speculation == null || !speculation.tryAddTo(chain, replies.results, false)) {
                                    parser.apply(call).writeTo(out);
                                }
                            });
                    }
                });
        // A gateway with an upstream node gives a pinned call's result under the same name, so the error here must have
        // none.
        boolean namesBlock = entries.stream()
                .anyMatch(
                        entry -> entry instanceof Call call && !PinnedMethods.BLOCK_PLACES.containsKey(call.method()));
        // A replica with the whole index may give a result in place of that error. The client can split its range
        // meanwhile.
        boolean provisional = chain.lackedIndex() && replies.hasExceededLimit();
        if (provisional && entries.size() > 1) {
            throw chain.lackedTopics()
                    ? new UnindexedTopicsException(FEWER_CALLS)
                    : new RefusalException(Refusals.INDEXING);
        }
        // So may a replica that lacks an index, since a scan skips blocks by all of a search's conditions.
        boolean ranOut = chain.ranOutAfterDetour();
        if (ranOut && entries.size() > 1) {
            return askForLess(request, "the batch would read too much", null);
        }
        byte[] bytes = replies.finish();
        return new Reply(bytes.length == 0 ? 204 : 200, namesBlock && !provisional && !ranOut, bytes);
    }

    private static void speculate(Entry entry, Function<Call, RpcQuery<?>> parser, SpeculativeStep speculation) {
        if (entry instanceof Call call) {
            BlockScan scan = new BlockScan(speculation.chain, speculation.results, false, null);
            parser.apply(call).writeTo(new ResultWriter(speculation.chain, speculation.results, scan, false));
        }
    }

    @Override
    public byte[] refuse(byte[] body, String message) {
        return failAll(Request.parse(body), new RpcException(REFUSED, message));
    }

    private static byte[] failAll(Request request, RpcException error) {
        RpcReplies replies = new RpcReplies(request.batch());
        for (Entry entry : request.entries()) {
            if (!entry.isNotification()) {
                replies.error(entry.id(), error);
            }
        }
        return replies.finish();
    }
}
