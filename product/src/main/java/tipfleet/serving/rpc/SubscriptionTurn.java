package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.INVALID_PARAMS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.api.BlockLocator;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.api.RpcHandler.Reply;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.api.TurnTime;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.ReadLimitException;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.store.Snapshot;

/**
 * One {@link Turn} of an {@code eth_subscribe} call. Its bytes are the messages for the client, each followed by a line
 * break. The first turn gives the call's own reply. An answer that is no turn ends the subscription: it holds an
 * error, or its status is a conflict because a finalized block was undone.
 */
final class SubscriptionTurn {
    static final String PREFIX = "subscription ";

    /** What each notification has before the subscription's id. */
    static final String NOTIFICATION =
            "{\"jsonrpc\":\"2.0\",\"method\":\"eth_subscription\",\"params\":{\"subscription\":\"";

    private static final int MOST_BLOCKS = 64;
    private static final int USUAL_BYTES = 1 << 20;

    /** With the block that passes it, this takes a busy replica about one of the ten seconds that a turn may last. */
    private static final int USUAL_READ_BYTES = 8 << 20;

    private final String id;
    private final Admitted at;
    private final Snapshot snapshot;
    private final ChainView chain;
    private final ResultBuffer results = new ResultBuffer();
    private final JsonOut json = results.json;
    private final RpcObjects objects;

    /** Null for {@code newHeads}. */
    private final @Nullable LogFilter filter;

    private int blocks;
    private long readBytes;

    private SubscriptionTurn(Request.Call call, String id, Admitted at) {
        this.id = id;
        this.at = at;
        snapshot = at.snapshot();
        chain = at.newView();
        objects = new RpcObjects(results, chain);
        Params params = new Params(call.params(), 1, 2);
        filter = switch (params.get(0, Params::text)) {
            case "newHeads" -> null;
            case "logs" -> params.get(1, value -> Params.isAbsent(value) ? LogFilter.ALL : LogFilter.parse(value));
            default -> throw new RpcException(INVALID_PARAMS, "the subscriptions are newHeads and logs");
        };
    }

    static String firstPosition(String id) {
        return PREFIX + id + " ";
    }

    static Reply answer(Request.Call call, String position, Admitted at) {
        String[] words = position.split(" ", -1);
        try {
            return new SubscriptionTurn(call, words[1], at).from(BlockLocator.parse(words[2]), call);
        } catch (RpcException e) {
            return error(call, e);
        } catch (ReadLimitException e) {
            return error(call, new RpcException(e));
        }
    }

    private static Reply error(Request.Call call, RpcException error) {
        RpcReplies replies = new RpcReplies(false);
        replies.error(call.id(), error);
        return new Reply(Status.OK.code, true, replies.finish());
    }

    private Reply from(@Nullable BlockLocator locator, Request.Call call) {
        if (locator == null) {
            RpcReplies reply = new RpcReplies(false);
            reply.result(call, () -> reply.results.json.text(id));
            json.raw(reply.finish()).raw("\n");
            return end(BlockLocator.at(BlockName.of(snapshot.header()), at));
        }
        BlockLocator.Fork fork = locator.fork(at);
        if (fork == null) {
            return end(
                    locator.last().height() == snapshot.header().height()
                            ? locator
                            : sendFrom(locator.last().height() + 1));
        }
        if (fork.undoesFinalized(locator.last(), at)) {
            return new Reply(Status.CONFLICT.code, true, new byte[0]);
        }
        BlockName parent = fork.parent();
        long lowestHeight = fork.abandoned().getLast().height();
        // A fork may replace the fleet's first block, and the branches then have no stored block in common.
        if (parent == null && lowestHeight != chain.firstHeight()) {
            throw new HistoryUnavailableException("this replica lacks an abandoned block", null);
        }
        // Newest first, so that a turn may end after any block: what is left is a shorter branch, whatever the tip
        // does.
        for (int undone = 0; filter != null && undone < fork.abandoned().size(); undone++) {
            if (isFull()) {
                return end(locator.without(undone, fork));
            }
            notifyOf(chain.stored(fork.abandoned().get(undone)), true);
        }
        if (parent != null && fork.goesOn()) {
            return end(new BlockLocator(List.of(parent)));
        }
        return end(isFull() && parent != null ? BlockLocator.at(parent, at) : sendFrom(lowestHeight));
    }

    /** Sends the block at that height, and more while there is room. Returns where the client then is. */
    private BlockLocator sendFrom(long firstHeight) {
        BlockHeader tip = snapshot.header();
        BlockHeader last = tip;
        for (long step = 0; step <= tip.height() - firstHeight && (step == 0 || !isFull()); step++) {
            last = chain.block(new BlockId.ByHeight(firstHeight + step)).orElseThrow(() -> RpcException.pruned(chain));
            notifyOf(last, false);
        }
        return BlockLocator.at(BlockName.of(last), at);
    }

    private boolean isFull() {
        return blocks >= MOST_BLOCKS
                || json.length() >= USUAL_BYTES
                || readBytes >= USUAL_READ_BYTES
                || (blocks > 0 && TurnTime.isUp());
    }

    private Reply end(BlockLocator reached) {
        boolean behind = !reached.last().equals(BlockName.of(snapshot.header()));
        return new Reply(
                Status.PARTIAL.code,
                true,
                Turn.end(json, firstPosition(id) + reached, behind).toBytes());
    }

    private void notifyOf(BlockHeader block, boolean removed) {
        blocks++;
        results.allowOneLargeTransaction();
        if (filter == null) {
            begin();
            objects.openHeader(block, chain.member(block));
            json.raw("}}}\n");
        } else {
            chain.forEachTransactionUncounted(block, filter.pattern().candidates(block, chain), stored -> {
                readBytes += stored.transaction().weightBytes();
                filter.pattern().forEachMatch(stored, (log, position) -> {
                    begin();
                    objects.log(stored, log, position, removed);
                    json.raw("}}\n");
                });
            });
        }
    }

    private void begin() {
        json.raw(NOTIFICATION).raw(id).raw("\",\"result\":");
    }
}
