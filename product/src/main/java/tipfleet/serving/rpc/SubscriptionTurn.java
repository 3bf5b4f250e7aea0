package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.INVALID_PARAMS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.api.BlockLocator;
import tipfleet.serving.api.BlockName;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.api.RpcHandler.Reply;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.storage.history.HistoryUnavailableException;
import tipfleet.storage.store.Snapshot;

/**
 * One {@link Turn} of an {@code eth_subscribe} call. Its bytes are the messages for the client, each followed by a line
 * break. The first turn gives the call's own reply. An answer that is no turn holds an error, and ends the subscription.
 */
final class SubscriptionTurn {
    static final String PREFIX = "subscription ";

    private static final int MOST_BLOCKS = 64;
    private static final int USUAL_BYTES = 1 << 20;

    private final String id;
    private final Admitted at;
    private final Snapshot snapshot;
    private final ChainView chain;
    private final ResultBuffer results = new ResultBuffer();
    private final JsonOut json = results.json;
    private final RpcObjects objects = new RpcObjects(results);

    /** Null for {@code newHeads}. */
    private final @Nullable LogFilter filter;

    private SubscriptionTurn(Request.Call call, String id, Admitted at) {
        this.id = id;
        this.at = at;
        snapshot = at.snapshot();
        chain = new ChainView(at, null);
        Params params = new Params(call.params(), 1, 2);
        filter = switch (params.get(0, Params::text)) {
            case "newHeads" -> null;
            case "logs" -> params.get(1, value -> Params.isAbsent(value) ? LogFilter.ALL : LogFilter.parse(value));
            default -> throw new RpcException(INVALID_PARAMS, "the subscriptions are newHeads and logs");
        };
        results.allowOneLargeTransaction();
    }

    static String firstPosition(String id) {
        return PREFIX + id + " ";
    }

    static Reply answer(Request.Call call, String position, Admitted at) {
        String[] words = position.split(" ", -1);
        try {
            return new SubscriptionTurn(call, words[1], at).from(BlockLocator.parse(words[2]), call);
        } catch (RpcException e) {
            RpcReplies replies = new RpcReplies(false);
            replies.error(call.id(), e);
            return new Reply(Status.OK.code, true, replies.finish());
        }
    }

    private Reply from(@Nullable BlockLocator locator, Request.Call call) {
        BlockHeader tip = snapshot.header();
        BlockName last = BlockName.of(tip);
        if (locator == null) {
            RpcReplies reply = new RpcReplies(false);
            reply.result(call, () -> reply.results.json.text(id));
            json.raw(reply.finish()).raw("\n");
        } else {
            last = undoFork(locator);
            for (int blocks = 0;
                    last.height() < tip.height() && blocks < MOST_BLOCKS && json.length() < USUAL_BYTES;
                    blocks++) {
                BlockHeader block = chain.blockAt(last.height() + 1);
                notifyOf(block, false);
                last = BlockName.of(block);
            }
        }
        String position = firstPosition(id)
                + (locator != null && locator.last().equals(last) ? locator : BlockLocator.at(last, at));
        return new Reply(
                Status.PARTIAL.code,
                true,
                Turn.end(json, position, last.height() < tip.height()).toBytes());
    }

    /** Takes back the logs of abandoned blocks, oldest first as geth does, and returns the block to go on from. */
    private BlockName undoFork(BlockLocator locator) {
        BlockLocator.Fork fork = locator.fork(snapshot);
        if (fork == null) {
            return locator.last();
        }
        for (BlockName abandoned :
                filter == null ? List.<BlockName>of() : fork.abandoned().reversed()) {
            notifyOf(known(snapshot.storedBlock(abandoned.hash())), true);
        }
        return known(fork.ancestor());
    }

    private void notifyOf(BlockHeader block, boolean removed) {
        if (filter == null) {
            begin();
            objects.openHeader(block, chain.member(block));
            json.raw("}}}\n");
        } else {
            chain.forEachTransactionUncounted(
                    block,
                    filter.slices(chain.member(block)),
                    0,
                    stored -> filter.forEachMatch(stored, log -> {
                        begin();
                        objects.log(stored, log, removed);
                        json.raw("}}\n");
                    }));
        }
    }

    private void begin() {
        json.raw("{\"jsonrpc\":\"2.0\",\"method\":\"eth_subscription\",\"params\":{\"subscription\":\"");
        json.raw(id).raw("\",\"result\":");
    }

    /** A replica that joined after a branch was abandoned may lack it, and another must then take the turn. */
    private static <T> T known(@Nullable T value) {
        if (value == null) {
            throw new HistoryUnavailableException("this replica lacks an abandoned block", null);
        }
        return value;
    }
}
