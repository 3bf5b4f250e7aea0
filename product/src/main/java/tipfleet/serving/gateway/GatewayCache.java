package tipfleet.serving.gateway;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.AnswerCache;
import tipfleet.serving.api.AnswerKey;
import tipfleet.serving.api.ParsedCall;
import tipfleet.serving.api.RecentMisses;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;

/**
 * The answers to REST queries and small JSON-RPC calls that were asked more than once at the present tip. A reply is kept without its id, and given
 * out with the asker's. It keeps the bodies that came from the links, which nobody changes, so any thread may read what it gives out. The hub owns it.
 */
final class GatewayCache {
    /** Whether a result may come in parts decides its limits, and so its reply. */
    private record RpcKey(Object call, String position) {}

    private final Map<Object, Answer> answers = new HashMap<>();
    private final RecentMisses misses = new RecentMisses();
    private @Nullable TipId keptTip;
    private int bytes;
    private int mostBytes = AnswerCache.MAX_BYTES;
    private int level;

    void setMostBytes(int most) {
        mostBytes = most;
    }

    /** The feature level that the answers are of. */
    int level() {
        return level;
    }

    /** A new level may change a block's answers, and on a quiet ledger no new tip would take the old ones away. */
    void setLevel(int replicasLevel) {
        if (level != replicasLevel) {
            level = replicasLevel;
            clear();
        }
    }

    @Nullable
    Answer get(TipId tip, Call call) {
        if (!tip.equals(keptTip)) {
            keptTip = tip;
            clear();
        }
        Object key = keyOf(call);
        Answer kept = key == null ? null : answers.get(key);
        ParsedCall parsed = parsedRpc(call);
        if (kept == null || parsed == null) {
            return kept == null ? null : new Answer(kept.status(), kept.body().duplicate());
        }
        byte[] start = parsed.replyStart();
        ByteBuffer body = ByteBuffer.allocate(start.length + kept.body().remaining());
        return new Answer(
                kept.status(), body.put(start).put(kept.body().duplicate()).flip());
    }

    /**
     * An answer that names its block depends only on that (P1), so it may be kept whether or not that block is still the tip.
     *
     * @param askedLevel what {@link #level} was when the call began
     */
    void offer(TipId tip, int askedLevel, Call call, Answer answer) {
        Object key = keyOf(call);
        ByteBuffer body = answer.body();
        if (key == null
                || askedLevel != level
                || !tip.equals(keptTip)
                || body.remaining() > Recipient.PIECE_BYTES
                || !misses.isRepeat(key)) {
            return;
        }
        ParsedCall parsed = parsedRpc(call);
        if (parsed == null) {
            keep(key, new Answer(answer.status(), body.duplicate()));
            return;
        }
        ByteBuffer start = ByteBuffer.wrap(parsed.replyStart());
        if (answer.status() == Status.OK && body.mismatch(start) == start.limit()) {
            keep(key, new Answer(Status.OK, body.slice().position(start.limit())));
        }
    }

    private void keep(Object key, Answer answer) {
        if (answers.size() == AnswerCache.MAX_ENTRIES || bytes > mostBytes) {
            clear();
        }
        answers.put(key, answer);
        bytes += answer.body().capacity();
    }

    private void clear() {
        answers.clear();
        bytes = 0;
    }

    private static @Nullable Object keyOf(Call call) {
        if (call.route() instanceof Route.Query<?> query) {
            // The later parts of a large answer have the same query. A posted one would be a key of up to 200 KB.
            return call.position().isEmpty() && !call.isPosted() ? AnswerKey.of(query) : null;
        }
        ParsedCall parsed = parsedRpc(call);
        Object key = parsed != null ? parsed.cacheKey() : null;
        return key == null ? null : new RpcKey(key, call.position());
    }

    private static @Nullable ParsedCall parsedRpc(Call call) {
        return call.route() instanceof Route.Rpc rpc ? rpc.call() : null;
    }
}
