package tipfleet.ingest.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.blockcheck.CheckedBlock;
import tipfleet.ingest.blockcheck.CheckedTransaction;
import tipfleet.ingest.nodeclient.CallPatience;
import tipfleet.ingest.nodeclient.NodeBusyException;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.nodeclient.UnknownMethodException;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tools.jackson.databind.JsonNode;

/**
 * Asks a node to trace blocks. The call tracer prints every call's input, which costs no gas, so a cheap transaction can
 * have a trace that no node can send. What fails is therefore asked for in smaller pieces: a block alone, then each of
 * its transactions, whose inputs are dropped as they arrive, and at last with a script that leaves them out. The script is slow, and not every node runs
 * scripts. Safe for any thread.
 */
public final class Tracers {
    private static final Logger LOG = LoggerFactory.getLogger("Follower");
    private static final int REMEMBERED = 256;

    /** Geth gives a transaction 5 s unless it is told otherwise. */
    private static final String TIMEOUT = "120s";

    private static final Map<String, Object> STATE_DIFFS = prestate(true);
    private static final Map<String, Object> READS = prestate(false);
    private static final Map<String, Object> CALLS = Map.of("tracer", "callTracer", "timeout", TIMEOUT);
    public static final Map<String, Object> PAYMENTS =
            Map.of("tracer", script(), "timeout", CallPatience.SCRIPT_TIMEOUT);

    private static final String BY_CALLS = "by the call tracer";

    /** Of a call in a trace. */
    private static final Set<String> UNREAD = Set.of("input", "output", "revertReason", "gas", "gasUsed");

    /** The results of both tracers, for each transaction of a block. */
    record Traced(CheckedBlock block, List<JsonNode> topCalls, List<JsonNode> diffs) {}

    private interface Way<T> {
        T ask() throws InterruptedException;
    }

    private final NodeClient client;

    /** The blocks and transactions at which the usual way has failed. It may have taken the node down. */
    private final SequencedSet<Hash> troublesome = new LinkedHashSet<>();

    Tracers(NodeClient client) {
        this.client = client;
    }

    void requireMethod(Hash anyBlock) throws InterruptedException {
        client.requireMethod(ofBlock(anyBlock, CALLS));
    }

    /** Leaves out the blocks whose traces do not fit them. */
    List<Traced> trace(List<CheckedBlock> blocks, List<NodeException> failedChecks) throws InterruptedException {
        Iterator<JsonNode> replies = together(blocks).iterator();
        List<Traced> traced = new ArrayList<>();
        for (CheckedBlock block : blocks) {
            if (block.transactions().isEmpty()) {
                traced.add(new Traced(block, List.of(), List.of()));
            } else if (!replies.hasNext()) {
                traced.add(alone(block));
            } else {
                JsonNode calls = replies.next();
                JsonNode diffs = replies.next();
                try {
                    List<JsonNode> differences = results(block, diffs);
                    traced.add(new Traced(block, completed(block, calls), differences));
                } catch (NodeException e) {
                    failedChecks.add(e);
                }
            }
        }
        return traced;
    }

    /** Traces the transactions at those places again, in a way that makes their SELFDESTRUCTs certain. */
    Traced withoutDoubts(Traced traced, List<Integer> places) throws InterruptedException {
        List<JsonNode> topCalls = new ArrayList<>(traced.topCalls());
        for (int place : places) {
            Hash hash = traced.block().transactions().get(place).hash();
            JsonNode doubtful = topCalls.get(place);
            topCalls.set(
                    place,
                    either(
                            hash,
                            "by a JavaScript tracer, since the call tracer may have made up SELFDESTRUCTs",
                            () -> ofTransaction(hash, PAYMENTS),
                            "by its steps",
                            () -> StepLog.confirmed(doubtful, hash, client, TIMEOUT)));
        }
        return new Traced(traced.block(), topCalls, traced.diffs());
    }

    /** Every account that the block's transactions looked at, changed or not. */
    List<Address> accountsRead(BlockHeader block) throws InterruptedException {
        return results(block, ask(ofBlock(block.hash(), READS))).stream()
                .flatMap(accounts -> accounts.propertyNames().stream())
                .map(name -> ReplyFields.parse(name, "address", Address::parse))
                .toList();
    }

    /** Two replies for each block that has transactions, or none at all if the blocks must be traced one by one. */
    private List<JsonNode> together(List<CheckedBlock> blocks) throws InterruptedException {
        List<Hash> hashes = blocks.stream()
                .filter(block -> !block.transactions().isEmpty())
                .map(block -> block.summary().hash())
                .toList();
        if (hashes.stream().anyMatch(this::isTroublesome)) {
            return List.of();
        }
        List<RpcCall> calls = new ArrayList<>();
        hashes.forEach(hash -> calls.addAll(List.of(ofBlock(hash, CALLS), ofBlock(hash, STATE_DIFFS))));
        try {
            return client.batch(calls);
        } catch (NodeBusyException | UnknownMethodException e) {
            throw e;
        } catch (NodeException e) {
            if (hashes.size() == 1) {
                remember(hashes.getFirst(), e);
            }
            return List.of();
        }
    }

    private Traced alone(CheckedBlock block) throws InterruptedException {
        Hash hash = block.summary().hash();
        List<JsonNode> diffs = results(block, ask(ofBlock(hash, STATE_DIFFS)));
        List<JsonNode> topCalls = either(
                hash, BY_CALLS, () -> completed(block, ask(ofBlock(hash, CALLS))), "for each transaction", () -> {
                    List<JsonNode> each = new ArrayList<>();
                    for (CheckedTransaction transaction : block.transactions()) {
                        each.add(topCall(transaction.hash()));
                    }
                    return each;
                });
        return new Traced(block, topCalls, diffs);
    }

    /** Geth puts an error in the place of a transaction that took too long. */
    private List<JsonNode> completed(CheckedBlock block, JsonNode traces) throws InterruptedException {
        List<JsonNode> topCalls = new ArrayList<>();
        for (JsonNode trace : block.oneForEach(traces)) {
            JsonNode result = trace.path("result");
            topCalls.add(result.isObject() ? result : topCall(ReplyFields.hash(trace, "txHash")));
        }
        return topCalls;
    }

    private JsonNode topCall(Hash transaction) throws InterruptedException {
        return either(
                transaction,
                BY_CALLS,
                () -> ofTransaction(transaction, CALLS),
                "by a JavaScript tracer",
                () -> ofTransaction(transaction, PAYMENTS));
    }

    /** Tries both ways, beginning with the usual one unless that has failed before. */
    private <T> T either(Hash subject, String usualName, Way<T> usual, String otherName, Way<T> other)
            throws InterruptedException {
        Map<Way<T>, String> failures = new HashMap<>();
        for (Way<T> way : isTroublesome(subject) ? List.of(other, usual) : List.of(usual, other)) {
            try {
                return way.ask();
            } catch (NodeBusyException e) {
                throw e;
            } catch (NodeException e) {
                if (!isTroublesome(subject)) {
                    remember(subject, e);
                }
                failures.put(way, String.valueOf(e.getMessage()));
            }
        }
        throw new NodeException("the node gives the payments of %s neither %s (%s), nor %s (%s)"
                .formatted(subject, usualName, failures.get(usual), otherName, failures.get(other)));
    }

    private JsonNode ofTransaction(Hash hash, Map<String, Object> tracer) throws InterruptedException {
        JsonNode result = client.callWithout(UNREAD, RpcCall.of("debug_traceTransaction", hash.toString(), tracer));
        if (!result.has("from")) {
            throw couldNotTrace(hash, result);
        }
        return result;
    }

    private JsonNode ask(RpcCall call) throws InterruptedException {
        return client.batch(List.of(call)).getFirst();
    }

    private synchronized boolean isTroublesome(Hash subject) {
        return troublesome.contains(subject);
    }

    private synchronized void remember(Hash subject, NodeException failure) {
        LOG.warn("Tracing {} in smaller pieces, since {}", subject, failure.getMessage());
        troublesome.addLast(subject);
        if (troublesome.size() > REMEMBERED) {
            troublesome.removeFirst();
        }
    }

    private static List<JsonNode> results(CheckedBlock block, JsonNode traces) {
        return results(block.summary(), block.oneForEach(traces));
    }

    private static List<JsonNode> results(BlockHeader block, Iterable<JsonNode> traces) {
        List<JsonNode> results = new ArrayList<>();
        for (JsonNode trace : traces) {
            if (!trace.path("result").isObject()) {
                throw couldNotTrace(block, trace);
            }
            results.add(trace.path("result"));
        }
        return results;
    }

    private static NodeException couldNotTrace(Object subject, JsonNode reply) {
        return new NodeException("the node could not trace %s: %.300s".formatted(subject, reply));
    }

    private static RpcCall ofBlock(Hash block, Map<String, Object> tracer) {
        return RpcCall.of("debug_traceBlockByHash", block.toString(), tracer);
    }

    private static Map<String, Object> prestate(boolean diffMode) {
        var config = Map.of("diffMode", diffMode, "disableCode", true, "disableStorage", true);
        return Map.of("tracer", "prestateTracer", "timeout", TIMEOUT, "tracerConfig", config);
    }

    /** Nodes wrap a script in brackets of their own, so it must begin and end with its object. */
    private static String script() {
        try (InputStream in = requireNonNull(Tracers.class.getResourceAsStream("payments-tracer.js"))) {
            String text = new String(in.readAllBytes(), UTF_8);
            return text.substring(text.indexOf('{'), text.lastIndexOf('}') + 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
