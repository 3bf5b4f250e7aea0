package tipfleet.ingest.nodeclient;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;

/**
 * How long to wait for a request: four times as long as requests of its kind have lately taken. One that got no answer
 * is given twice the time for half the calls when it is sent again, in the same round or a later one. That is kept for
 * the request alone, so quick ones cannot wear it down, and a node that hung leaves no long waits behind. Safe for any
 * thread.
 */
public final class CallPatience {
    private static final long SHORTEST_MILLIS = 2_000;
    private static final long LONGEST_MILLIS = 120_000;

    /** The poll of the head is all that is sent to a node that hangs, so this is how soon its return is noticed. */
    private static final long LONGEST_POLL_MILLIS = 8_000;

    /** The script is the last way to trace a transaction, and sees each of its steps. Only the gas bounds those. */
    private static final long LONGEST_SCRIPT_MILLIS = 3_600_000;

    /** The script's {@code timeout} option, by which its calls are known. */
    public static final String SCRIPT_TIMEOUT = LONGEST_SCRIPT_MILLIS + "ms";

    private static final int REMEMBERED = 256;

    private record Overdue(long millis, int calls) {}

    /** By a request's methods, since a head takes a millisecond and a trace may take a minute. */
    private final Map<List<String>, Long> usualMillis = new HashMap<>();

    /** By a request's first call. */
    private final SequencedMap<RpcCall, Overdue> overdue = new LinkedHashMap<>();

    /** The most calls to send in a request that begins with this one. */
    synchronized int mostCalls(RpcCall first) {
        Overdue known = overdue.get(first);
        return known == null ? Integer.MAX_VALUE : known.calls();
    }

    synchronized Duration allowed(List<RpcCall> request) {
        Overdue known = overdue.get(request.getFirst());
        return Duration.ofMillis(Math.max(usual(request), known == null ? 0 : known.millis()));
    }

    synchronized void answered(List<RpcCall> request, Duration took) {
        long millis = Math.min(4 * took.toMillis(), Math.max(LONGEST_MILLIS, longestMillis(request.getFirst())));
        usualMillis.put(
                kind(request), Math.clamp(Math.max(millis, usual(request) * 9 / 10), SHORTEST_MILLIS, LONGEST_MILLIS));
        // The round may yet fail, and the next will then send this request again.
        overdue.computeIfPresent(
                request.getFirst(),
                (_, known) -> millis <= SHORTEST_MILLIS ? null : new Overdue(millis, known.calls()));
    }

    /** Returns whether another try will be given more time, or fewer calls. */
    synchronized boolean timedOut(List<RpcCall> request, Duration waited) {
        RpcCall first = request.getFirst();
        long longest = longestMillis(first);
        overdue.putLast(first, new Overdue(Math.min(2 * waited.toMillis(), longest), Math.ceilDiv(request.size(), 2)));
        if (overdue.size() > REMEMBERED) {
            overdue.pollFirstEntry();
        }
        return request.size() > 1 || waited.toMillis() < longest;
    }

    private long usual(List<RpcCall> request) {
        return usualMillis.getOrDefault(kind(request), SHORTEST_MILLIS);
    }

    private static long longestMillis(RpcCall call) {
        if (NodeClient.POLL.contains(call)) {
            return LONGEST_POLL_MILLIS;
        }
        return runsScript(call) ? LONGEST_SCRIPT_MILLIS : LONGEST_MILLIS;
    }

    private static boolean runsScript(RpcCall call) {
        return call.params() instanceof List<?> params
                && params.stream()
                        .anyMatch(param ->
                                param instanceof Map<?, ?> options && SCRIPT_TIMEOUT.equals(options.get("timeout")));
    }

    private static List<String> kind(List<RpcCall> request) {
        return request.stream().map(RpcCall::method).distinct().sorted().toList();
    }
}
