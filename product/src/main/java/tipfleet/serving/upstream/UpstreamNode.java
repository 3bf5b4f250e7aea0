package tipfleet.serving.upstream;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.jsonrpc.RpcEndpoint;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcResponse;
import tipfleet.runtime.net.AnswerTooLargeException;
import tipfleet.runtime.os.FairTurns;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The node behind a gateway. Each client's call goes by itself, so no node's limit on batches matters, and none is repeated
 * here. Safe for any thread.
 */
final class UpstreamNode implements AutoCloseable {
    static final int MAX_REPLY_BYTES = 2 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(UpstreamNode.class);
    private static final int MAX_CALLS_AT_ONCE = 64;
    private static final Set<Integer> UNREADABLE = Set.of(-32700, -32600);
    private static final int OK = 200;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int LIMIT_EXCEEDED = -32005;
    static final int TOO_LARGE = -32003;

    /** Only these words mark the error as our own. Nodes and providers use its code for other things. */
    static final String TOO_LARGE_MESSAGE = "the node's result is over 2 MiB";

    /** Another program may come to answer at the same URL. */
    private static final Duration NAME_LASTS = Duration.ofSeconds(10);

    private static final Duration NAME_PATIENCE = Duration.ofSeconds(2);

    private record Name(boolean mayBeAnvil, long untilNanos) {}

    private final RpcEndpoint endpoint;
    private final FairTurns slots = new FairTurns(MAX_CALLS_AT_ONCE);
    private final AtomicBoolean answering = new AtomicBoolean(true);
    private volatile Name name = new Name(true, System.nanoTime());

    UpstreamNode(URI url) {
        endpoint = new RpcEndpoint(url, MAX_REPLY_BYTES);
    }

    /**
     * What came of one call.
     *
     * @param reply with its result or its error; empty if none came in time, or the node limits its rate
     * @param mayBeTaken false if the call was not sent, or the node turned it away
     */
    record NodeReply(Optional<JsonNode> reply, boolean mayBeTaken) {
        static final NodeReply NOT_TAKEN = new NodeReply(Optional.empty(), false);
    }

    NodeReply call(InetAddress client, RpcCall call, Duration patience) throws InterruptedException {
        return call(client, List.of(call), patience).getFirst();
    }

    /** Makes the calls in one request. It waits that long for a turn, and as long again for the node. */
    List<NodeReply> call(InetAddress client, List<RpcCall> calls, Duration patience) throws InterruptedException {
        if (!slots.tryTake(client, patience)) {
            return Collections.nCopies(calls.size(), NodeReply.NOT_TAKEN);
        }
        try {
            RpcResponse response = endpoint.send(calls, patience);
            if (calls.size() > 1 && response.replies().size() < calls.size()) {
                // A node that takes no batches has not failed.
                return Collections.nCopies(calls.size(), NodeReply.NOT_TAKEN);
            }
            return IntStream.range(0, calls.size())
                    .mapToObj(place -> reply(response, place))
                    .toList();
        } catch (AnswerTooLargeException e) {
            ObjectNode reply = JsonNodeFactory.instance.objectNode();
            reply.putObject("error").put("code", TOO_LARGE).put("message", TOO_LARGE_MESSAGE);
            return calls.size() == 1
                    ? List.of(new NodeReply(Optional.of(reply), true))
                    : Collections.nCopies(calls.size(), NodeReply.NOT_TAKEN);
        } catch (IOException e) {
            return Collections.nCopies(calls.size(), failed(String.valueOf(e.getMessage()), true));
        } finally {
            slots.release(client);
        }
    }

    private NodeReply reply(RpcResponse response, int place) {
        JsonNode reply = response.replies().isEmpty()
                ? unreadable(response)
                : response.replies().get(place);
        boolean limited = response.status() == TOO_MANY_REQUESTS
                || (reply != null && reply.at("/error/code").intValue(0) == LIMIT_EXCEEDED);
        if (reply == null || limited) {
            return failed("HTTP " + response.status() + " with no usable reply", !limited);
        }
        if (!answering.getAndSet(true)) {
            LOG.info("the upstream node {} answers again", endpoint);
        }
        return new NodeReply(Optional.of(reply), true);
    }

    /** A node that cannot read a call gives its error with no id. */
    private static @Nullable JsonNode unreadable(RpcResponse response) {
        return response.errors().stream()
                .filter(error -> response.status() == OK
                        && UNREADABLE.contains(error.path("code").intValue(0)))
                .findFirst()
                .map(error -> JsonNodeFactory.instance.objectNode().set("error", error))
                .orElse(null);
    }

    /** A node that does not say is taken for what it was before, and at first for anvil. */
    boolean mayBeAnvil(InetAddress client) throws InterruptedException {
        Name known = name;
        if (System.nanoTime() - known.untilNanos() >= 0) {
            Optional<Boolean> said = call(client, RpcCall.of("web3_clientVersion"), NAME_PATIENCE)
                    .reply()
                    .map(reply -> reply.path("result").stringValue("").startsWith("anvil/"));
            Duration lasts = said.isPresent() ? NAME_LASTS : NAME_PATIENCE;
            known = new Name(said.orElse(known.mayBeAnvil()), System.nanoTime() + lasts.toNanos());
            name = known;
        }
        return known.mayBeAnvil();
    }

    @Override
    public void close() {
        endpoint.close();
    }

    private NodeReply failed(String why, boolean mayBeTaken) {
        if (answering.getAndSet(false)) {
            LOG.warn("the upstream node {} does not answer: {}", endpoint, why);
        }
        return new NodeReply(Optional.empty(), mayBeTaken);
    }
}
