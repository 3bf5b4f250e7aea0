package tipfleet.ingest.nodeclient;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.jsonrpc.RpcEndpoint;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcResponse;
import tipfleet.runtime.net.AnswerTooLargeException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Calls one node, in batches, and repeats only the calls that failed. A block takes hundreds of calls, so starting it
 * afresh after each error would never finish under a rate limit. Safe for any thread.
 */
public final class NodeClient implements AutoCloseable {
    /** Asks for the chain id and the head. */
    public static final List<RpcCall> POLL =
            List.of(RpcCall.of("eth_chainId"), RpcCall.of("eth_getBlockByNumber", "latest", false));

    private static final Logger LOG = LoggerFactory.getLogger(NodeClient.class);
    private static final int LIMIT_EXCEEDED = -32005;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long LONGEST_PAUSE_MILLIS = 30_000;
    private static final Duration SMALL_BATCHES_LAST = Duration.ofMinutes(1);

    /** A reply is held several times over while it is parsed, and a follower that catches up awaits several. */
    private static final int MAX_REPLY_BYTES =
            (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** JSON-RPC's code, and that of EIP-1474 for a method that is switched off. */
    private static final Set<Integer> NO_METHOD_CODES = Set.of(-32601, -32004);

    /** Providers refuse a method under codes that mean anything. */
    private static final Pattern NO_METHOD_WORDS = Pattern.compile(
            "(?i)unsupported method|\\bmethod( \\S+)?( is)? not (found|supported|available|allowed|whitelisted)");

    /** The specification's "Unknown block", and the code with which a node rejects a tag that it does not know. */
    private static final Set<Integer> NO_BLOCK_CODES = Set.of(-39001, -32602);

    /** Geth says "safe block not found", under the code of any other error. */
    private static final Pattern NO_BLOCK_WORDS = Pattern.compile("(?i)block not found|unknown block");

    /** Few, since the likeliest error is a block that a fork took away, and no retry brings that back. */
    private static final int TRIES_AFTER_ERROR = 5;

    /** With doubling pauses, about 40 s. */
    private static final int TRIES_WHEN_LIMITED = 12;

    /** Then the round fails, so that the health check shows a node that hangs. */
    private static final int MAX_TIMEOUTS = 2;

    private enum Cause {
        TIMEOUT,
        /** Even by itself, and given the longest time. */
        LAST_TIMEOUT,
        TOO_LARGE,
        NO_BLOCK,
        RATE_LIMIT,
        UNKNOWN_METHOD,
        OTHER
    }

    /** @param status the response's, or 0 if there was none */
    private record Failure(Cause cause, int status, String message, Duration retryAfter) {
        /** Whether the node itself turned the request down, and neither an outage nor a limit on requests did. */
        boolean mayBeForSize() {
            return status > 0 && status < 500 && status != TOO_MANY_REQUESTS && cause != Cause.NO_BLOCK;
        }

        int tries() {
            return switch (cause) {
                case RATE_LIMIT -> TRIES_WHEN_LIMITED;
                case LAST_TIMEOUT, TOO_LARGE -> 1;
                case TIMEOUT, NO_BLOCK, UNKNOWN_METHOD, OTHER -> TRIES_AFTER_ERROR;
            };
        }

        NodeException toException() {
            return switch (cause) {
                case UNKNOWN_METHOD -> new UnknownMethodException(message);
                case TIMEOUT, RATE_LIMIT -> new NodeBusyException(message);
                case LAST_TIMEOUT, TOO_LARGE, NO_BLOCK, OTHER -> new NodeException(message);
            };
        }

        void pause(int triesInARow) throws InterruptedException {
            long millis = Math.max(FIRST_PAUSE_MILLIS << Math.max(0, triesInARow - 1), retryAfter.toMillis());
            Thread.sleep(Math.min(millis, LONGEST_PAUSE_MILLIS));
        }
    }

    private record BatchLimit(int calls, long untilNanos) {}

    private final RpcEndpoint endpoint;
    private final int maxBatch;
    private final CallPatience patience = new CallPatience();
    private volatile BatchLimit learnt;

    public NodeClient(URI url, int maxBatch) {
        this(url, maxBatch, MAX_REPLY_BYTES);
    }

    public NodeClient(URI url, int maxBatch, int maxReplyBytes) {
        endpoint = new RpcEndpoint(url, maxReplyBytes);
        this.maxBatch = maxBatch;
        learnt = new BatchLimit(maxBatch, System.nanoTime());
    }

    public JsonNode call(String method, Object... params) throws InterruptedException {
        return batch(List.of(RpcCall.of(method, params))).getFirst();
    }

    /** For a caller that has others to ask. */
    public JsonNode callOnce(String method, Object... params) throws InterruptedException {
        RpcCall call = RpcCall.of(method, params);
        List<JsonNode> results = unanswered(1);
        Failure failure = attempt(call, results);
        if (results.getFirst().isMissingNode()) {
            throw failure.toException();
        }
        return results.getFirst();
    }

    /** Drops the members of those names, at any depth, so the reply may be of any size if the rest is not. */
    public JsonNode callWithout(Set<String> unread, RpcCall call) throws InterruptedException {
        return batch(List.of(call), unread).getFirst();
    }

    /** Asks for a block that the node may lawfully lack. Empty if it says so; any other failure is tried again. */
    public Optional<JsonNode> blockIfAny(RpcCall call) throws InterruptedException {
        List<JsonNode> results = unanswered(1);
        Failure failure = attempt(call, results);
        if (results.getFirst().isMissingNode() && failure.cause() != Cause.NO_BLOCK) {
            failure.pause(1);
            results = batch(List.of(call));
        }
        return results.getFirst().asOptional().filter(result -> !result.isNull());
    }

    /** Throws {@link UnknownMethodException} if the node lacks the call's method. The call itself may fail. */
    public void requireMethod(RpcCall call) throws InterruptedException {
        for (int tries = 1; ; tries++) {
            Failure failure = attempt(call, unanswered(1));
            if (failure.cause() != Cause.UNKNOWN_METHOD) {
                return;
            } else if (tries == failure.tries()) {
                throw failure.toException();
            }
            failure.pause(tries);
        }
    }

    /**
     * The results, in the order of the calls. Nodes refuse a batch as too large in a dozen ways, and some take none, so
     * any that fails twice is halved. It may have failed for another reason, so the size doubles again after each
     * success. Only if the node then refuses it once more is the smaller size remembered.
     */
    public List<JsonNode> batch(List<RpcCall> calls) throws InterruptedException {
        return batch(calls, Set.of());
    }

    private List<JsonNode> batch(List<RpcCall> calls, Set<String> unread) throws InterruptedException {
        List<JsonNode> results = unanswered(calls.size());
        BatchLimit known = learnt;
        int ceiling = System.nanoTime() < known.untilNanos() ? known.calls() : maxBatch;
        int size = ceiling;
        int worked = ceiling;
        int fruitlessTries = 0;
        int timeouts = 0;
        for (int first = 0; first < calls.size(); first = firstMissing(results, first)) {
            ceiling = Math.min(ceiling, patience.mostCalls(calls.get(first)));
            size = Math.min(size, ceiling);
            List<Integer> places = IntStream.range(first, calls.size())
                    .filter(place -> results.get(place).isMissingNode())
                    .limit(size)
                    .boxed()
                    .toList();
            Failure failure = attempt(calls, places, results, unread);
            long failed = places.stream()
                    .filter(place -> results.get(place).isMissingNode())
                    .count();
            if (failed < places.size()) {
                worked = size;
                size += Math.min(size, ceiling - size);
                fruitlessTries = 0;
            } else if (failure.cause() == Cause.TIMEOUT && ++timeouts >= MAX_TIMEOUTS) {
                throw failure.toException();
            } else if (failure.cause() == Cause.TOO_LARGE && places.size() > 1) {
                ceiling = places.size() / 2;
            } else if (failure.mayBeForSize() && places.size() > worked) {
                ceiling = worked;
                learnt = new BatchLimit(worked, System.nanoTime() + SMALL_BATCHES_LAST.toNanos());
            } else if (fruitlessTries > 0 && places.size() > 1) {
                size = places.size() / 2;
            } else if (++fruitlessTries >= failure.tries()) {
                throw failure.toException();
            }
            if (failed > 0) {
                failure.pause(fruitlessTries);
            }
        }
        return results;
    }

    @Override
    public void close() {
        endpoint.close();
    }

    @Override
    public String toString() {
        return endpoint.toString();
    }

    private Failure attempt(RpcCall call, List<JsonNode> result) throws InterruptedException {
        return attempt(List.of(call), List.of(0), result, Set.of());
    }

    /** Sends the calls at those places, and fills in the results that come. Returns why any did not. */
    private Failure attempt(List<RpcCall> calls, List<Integer> places, List<JsonNode> results, Set<String> unread)
            throws InterruptedException {
        List<RpcCall> request = places.stream().map(calls::get).toList();
        String method = request.getFirst().method();
        Duration allowed = patience.allowed(request);
        long startNanos = System.nanoTime();
        RpcResponse response;
        try {
            response = endpoint.send(request, allowed, unread);
        } catch (HttpTimeoutException e) {
            LOG.warn("{} has not answered {} in {} ms; asking again", this, method, allowed.toMillis());
            return noAnswer(patience.timedOut(request, allowed) ? Cause.TIMEOUT : Cause.LAST_TIMEOUT, e);
        } catch (IOException e) {
            return noAnswer(e instanceof AnswerTooLargeException ? Cause.TOO_LARGE : Cause.OTHER, e);
        }
        patience.answered(request, Duration.ofNanos(System.nanoTime() - startNanos));
        for (var reply : response.replies().entrySet()) {
            int place = places.get(reply.getKey());
            if (reply.getValue().hasNonNull("error")) {
                method = calls.get(place).method();
            } else {
                results.set(place, reply.getValue().path("result"));
            }
        }
        return failure(response, method);
    }

    private Failure failure(RpcResponse response, String method) {
        List<Integer> codes = response.errors().stream()
                .map(error -> error.path("code").intValue(0))
                .toList();
        if (says(response, NO_METHOD_CODES, NO_METHOD_WORDS)) {
            return new Failure(
                    Cause.UNKNOWN_METHOD, response.status(), this + " does not offer " + method, response.retryAfter());
        }
        boolean limited = response.status() == TOO_MANY_REQUESTS
                || codes.contains(LIMIT_EXCEEDED)
                || codes.contains(TOO_MANY_REQUESTS);
        // The error stays JSON, so that the node's text cannot forge a line of the log.
        String problem = codes.isEmpty()
                ? "gave HTTP " + response.status() + " with no result for " + method
                : "failed %s: %.300s".formatted(method, response.errors().getFirst());
        Cause cause = says(response, NO_BLOCK_CODES, NO_BLOCK_WORDS) ? Cause.NO_BLOCK : Cause.OTHER;
        return new Failure(
                limited ? Cause.RATE_LIMIT : cause, response.status(), this + " " + problem, response.retryAfter());
    }

    private Failure noAnswer(Cause cause, IOException why) {
        return new Failure(cause, 0, this + " gave no answer: " + why.getMessage(), Duration.ZERO);
    }

    private static boolean says(RpcResponse response, Set<Integer> codes, Pattern words) {
        return response.errors().stream()
                .anyMatch(error -> codes.contains(error.path("code").intValue(0))
                        || words.matcher(error.path("message").stringValue("")).find());
    }

    private static List<JsonNode> unanswered(int count) {
        return new ArrayList<>(Collections.nCopies(count, MissingNode.getInstance()));
    }

    private static int firstMissing(List<JsonNode> results, int from) {
        int place = from;
        while (place < results.size() && !results.get(place).isMissingNode()) {
            place++;
        }
        return place;
    }
}
