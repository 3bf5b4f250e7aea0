package tipfleet.serving.upstream;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.jsonrpc.RpcEndpoint;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcResponse;
import tools.jackson.databind.JsonNode;

/**
 * The node behind a gateway. Each call goes by itself and once: no node's limit on batches matters, and no transaction
 * is sent twice. Safe for any thread.
 */
final class UpstreamNode implements AutoCloseable {
    static final int MAX_REPLY_BYTES = 2 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(UpstreamNode.class);
    private static final int MAX_CALLS_AT_ONCE = 64;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int LIMIT_EXCEEDED = -32005;

    private final RpcEndpoint endpoint;
    private final Semaphore slots = new Semaphore(MAX_CALLS_AT_ONCE, true);
    private final AtomicBoolean answering = new AtomicBoolean(true);

    UpstreamNode(URI url) {
        endpoint = new RpcEndpoint(url, MAX_REPLY_BYTES);
    }

    /** The reply, with its result or its error. Empty if none came in time, or the node limits its rate. */
    Optional<JsonNode> call(RpcCall call, long deadlineNanos) throws InterruptedException {
        if (System.nanoTime() - deadlineNanos >= 0
                || !slots.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
            return Optional.empty();
        }
        try {
            RpcResponse response = endpoint.send(List.of(call), Duration.ofNanos(deadlineNanos - System.nanoTime()));
            JsonNode reply = response.replies().get(0);
            if (reply == null
                    || response.status() == TOO_MANY_REQUESTS
                    || reply.at("/error/code").intValue(0) == LIMIT_EXCEEDED) {
                return failed("HTTP " + response.status() + " with no usable reply");
            }
            if (!answering.getAndSet(true)) {
                LOG.info("the upstream node {} answers again", endpoint);
            }
            return Optional.of(reply);
        } catch (IOException e) {
            return failed(String.valueOf(e.getMessage()));
        } finally {
            slots.release();
        }
    }

    @Override
    public void close() {
        endpoint.close();
    }

    private Optional<JsonNode> failed(String why) {
        if (answering.getAndSet(false)) {
            LOG.warn("the upstream node {} does not answer: {}", endpoint, why);
        }
        return Optional.empty();
    }
}
