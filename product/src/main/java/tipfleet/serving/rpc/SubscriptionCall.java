package tipfleet.serving.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;

/** A call of {@code eth_subscribe} or {@code eth_unsubscribe}. Only the server that has the client's socket can act on it. */
public final class SubscriptionCall {
    private static final String SUBSCRIBE = "eth_subscribe";
    private static final String UNSUBSCRIBE = "eth_unsubscribe";
    private static final String NO_ID = "0x";

    private final Request.Call call;

    private SubscriptionCall(Request.Call call) {
        this.call = call;
    }

    /** Null for any other message. Most of those are not even parsed, so an event loop can afford it. */
    public static @Nullable SubscriptionCall parse(byte[] body) {
        Request request =
                new String(body, StandardCharsets.ISO_8859_1).contains("subscribe") ? Request.parse(body) : null;
        return request != null
                        && !request.batch()
                        && request.entries().getFirst() instanceof Request.Call call
                        && !call.isNotification()
                        && (call.method().equals(SUBSCRIBE) || call.method().equals(UNSUBSCRIBE))
                ? new SubscriptionCall(call)
                : null;
    }

    /** The position of a new subscription's first turn. */
    public static String firstPosition(String id) {
        return SubscriptionTurn.firstPosition(id);
    }

    /** That position without the subscription's id, so that all subscriptions with one {@link #question} can share their turns. */
    public static String shared(String position, String id) {
        return firstPosition(NO_ID) + position.substring(firstPosition(id).length());
    }

    /** Gives the id to a notification of a shared turn. It copies nothing. */
    public static ByteBuf addressed(ByteBuf notification, String id) {
        return Unpooled.wrappedBuffer(
                Unpooled.wrappedBuffer((SubscriptionTurn.NOTIFICATION + id).getBytes(StandardCharsets.US_ASCII)),
                notification.skipBytes(SubscriptionTurn.NOTIFICATION.length() + NO_ID.length()));
    }

    /** The request, in a form that depends only on its parameters. */
    public Bytes question() {
        return Bytes.wrap(
                ("{\"jsonrpc\":\"2.0\",\"id\":0,\"method\":\"" + SUBSCRIBE + "\",\"params\":" + call.params() + "}")
                        .getBytes(StandardCharsets.UTF_8));
    }

    public boolean subscribes() {
        return call.method().equals(SUBSCRIBE);
    }

    /** Gives {@code end} the id that the call names, and returns the reply. */
    public byte[] unsubscribe(Predicate<String> end) {
        RpcReplies replies = new RpcReplies(false);
        replies.result(call, () -> {
            String id = new Params(call.params(), 1, 1).get(0, Params::text);
            replies.results.json.raw(Boolean.toString(end.test(id)));
        });
        return replies.finish();
    }

    /** The reply for a socket that has that many subscriptions already. */
    public byte[] tooMany(int limit) {
        RpcReplies replies = new RpcReplies(false);
        replies.error(
                call.id(),
                new RpcException(RpcException.Code.INVALID_INPUT, "at most " + limit + " subscriptions a socket"));
        return replies.finish();
    }
}
