package tipfleet.serving.upstream;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.RequestTrace;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.Request;
import tipfleet.serving.rpc.Request.Call;
import tipfleet.serving.rpc.Request.Entry;
import tipfleet.serving.rpc.Request.Malformed;
import tipfleet.serving.upstream.NodeCalls.CallOutcome;
import tipfleet.serving.upstream.UpstreamMethods.Destination;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A JSON-RPC request that needs the upstream node. The replicas are asked first, in one batch that has their own calls
 * and finds the block of each pinned call. So one tip stands behind all of them, and it was the tip while the client
 * waited (P2):
 *
 * <pre>
 * the client    [eth_getBalance(A), eth_call(C, "latest"), eth_getCode(D, "safe")]
 * the replicas  [eth_getBalance(A), eth_blockNumber,       eth_getBlockByNumber("safe")]     at tip T; S is safe
 * the node                          eth_call(C, hash of T) eth_getCode(D, hash of S)
 * </pre>
 */
final class SplitRequest {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final int MAX_NODE_BYTES = 2 * UpstreamNode.MAX_REPLY_BYTES;
    private static final int INVALID_PARAMS = -32602;
    private static final int NOT_FOUND = -32001;
    private static final int REFUSED = -32005;
    private static final String LATEST = "eth_blockNumber";

    /** Posts a batch to the replicas, or throws {@link RefusalException}. */
    interface Replicas {
        ReplicaReplies post(byte[] batch, String position) throws InterruptedException;
    }

    /** The body is empty if all the calls were notifications. The tip is null if any reply depends on more. */
    @SuppressWarnings("ArrayRecordComponent") // It is only written out.
    record Merged(@Nullable TipName tip, byte[] body) {}

    /** An entry, and the place in the replicas' batch of what they are asked about it, if anything. */
    private record Step(
            Entry entry, Destination destination, @Nullable Integer place) {
        boolean callsNode() {
            return destination == Destination.PINNED || destination == Destination.PASSED;
        }
    }

    /**
     * @param rendered the reply; null if the replicas' stands
     * @param keptBytes how much of it is counted in the request's memory
     */
    @SuppressWarnings("ArrayRecordComponent") // It is only written out.
    private record Done(Step step, byte @Nullable [] rendered, int keptBytes, boolean ofTip) {}

    private final UpstreamMethods methods;
    private final boolean batch;
    private final List<Step> steps = new ArrayList<>();
    private final ArrayNode forReplicas = JSON.createArrayNode();
    private final Map<JsonNode, Integer> blockLookUps = new HashMap<>();

    SplitRequest(Request request, UpstreamMethods methods) {
        this.methods = methods;
        batch = request.batch();
        request.entries().forEach(this::plan);
        // Only a lone call's result may be of any size, so the client's batch must not shrink to one (P1).
        boolean shrank = forReplicas.size() == 1
                && blockLookUps.isEmpty()
                && request.entries().stream()
                                .filter(entry -> !entry.isNotification())
                                .count()
                        > 1;
        if (shrank) {
            ask(envelope(JSON.valueToTree(0)).put("method", LATEST));
        }
    }

    boolean has(Destination destination) {
        return steps.stream().anyMatch(step -> step.destination() == destination);
    }

    Merged answer(Replicas replicas, NodeCalls calls, RequestMemory memory, RequestTrace trace)
            throws InterruptedException {
        trace.plansNodeCalls((int) steps.stream().filter(Step::callsNode).count());
        ReplicaReplies local =
                forReplicas.isEmpty() ? null : replicas.post(JSON.writeValueAsBytes(forReplicas), position());
        if (local != null && local.replies().size() < forReplicas.size()) {
            throw new RefusalException(Refusals.NO_REPLICA);
        }
        boolean sends = steps.stream().anyMatch(SplitRequest::isSend);
        ResponseBody body = new ResponseBody(local, memory);
        // A sender's transactions must reach the node in the order of their nonces.
        steps.stream()
                .peek(step -> {
                    if (step.callsNode()) {
                        trace.callsNode();
                    }
                })
                .gather(Gatherers.mapConcurrent(
                        sends ? 1 : NodeCalls.AT_ONCE,
                        step -> keep(step, run(step, local, calls, !sends), memory, !sends)))
                .forEachOrdered(body::add);
        return body.finish();
    }

    /** A full block's hashes are 7 MB, and would be read for nothing. */
    private String position() {
        BigInteger places =
                blockLookUps.values().stream().map(BigInteger.ZERO::setBit).reduce(BigInteger.ZERO, BigInteger::or);
        return blockLookUps.isEmpty() ? "" : RpcHandler.NAMES_ONLY + places.toString(16);
    }

    private static Done keep(Step step, @Nullable CallOutcome outcome, RequestMemory memory, boolean mayRefuse) {
        if (outcome == null || step.entry().isNotification()) {
            return new Done(step, null, 0, true);
        }
        byte[] rendered = render(step.entry().id(), outcome);
        if (memory.tryKeep(rendered.length)) {
            return new Done(step, rendered, rendered.length, outcome.ofTip());
        }
        if (mayRefuse) {
            throw new RefusalException(Upstream.BUSY);
        }
        // A send's reply is short, and its client must hear it.
        return new Done(step, isSend(step) ? rendered : render(step.entry().id(), refusal(Upstream.BUSY)), 0, false);
    }

    private static boolean isSend(Step step) {
        return step.destination() == Destination.PASSED
                && step.entry() instanceof Call call
                && UpstreamMethods.sends(call.method());
    }

    private static CallOutcome refusal(Refused refused) {
        return CallOutcome.error(REFUSED, refused.message(), false);
    }

    private static byte[] render(JsonNode id, CallOutcome outcome) {
        return JSON.writeValueAsBytes(envelope(id).set(outcome.member(), outcome.value()));
    }

    private void plan(Entry entry) {
        if (!(entry instanceof Call call)) {
            steps.add(new Step(entry, Destination.LOCAL, null));
            return;
        }
        Destination destination = methods.of(call.method(), call.params());
        if (destination == Destination.PASSED) {
            steps.add(new Step(call, destination, null));
        } else if (call.isNotification()) {
            // A read whose answer nobody wants.
            return;
        } else if (destination == Destination.PINNED) {
            JsonNode lookUp = blockLookUp(call.params().path(UpstreamMethods.blockPlace(call.method())));
            steps.add(new Step(call, destination, blockLookUps.computeIfAbsent(lookUp, this::ask)));
        } else {
            ObjectNode own = envelope(call.id()).put("method", call.method());
            steps.add(new Step(
                    call, destination, ask(call.params().isMissingNode() ? own : own.set("params", call.params()))));
        }
    }

    private int ask(JsonNode call) {
        forReplicas.add(call);
        return forReplicas.size() - 1;
    }

    /** The call that finds a block named as EIP-1898 allows. Any call at all finds the tip. */
    private static JsonNode blockLookUp(JsonNode block) {
        ObjectNode call = envelope(JSON.valueToTree(0));
        JsonNode name = block.hasNonNull("blockHash")
                ? block.path("blockHash")
                : block.hasNonNull("blockNumber") ? block.path("blockNumber") : block;
        boolean isHash = block.hasNonNull("blockHash") || name.stringValue("").length() == 2 + 2 * Hash.BYTES;
        if (name.isMissingNode()
                || name.isNull()
                || (!isHash && name.stringValue("").equals("latest"))) {
            return call.put("method", LATEST);
        }
        call.put("method", isHash ? "eth_getBlockByHash" : "eth_getBlockByNumber");
        call.putArray("params").add(name).add(false);
        return call;
    }

    private static @Nullable CallOutcome run(
            Step step, @Nullable ReplicaReplies local, NodeCalls calls, boolean mayRefuse) {
        try {
            return switch (step.entry()) {
                case Malformed malformed -> CallOutcome.error(malformed.code(), malformed.message(), true);
                case Call call ->
                    switch (step.destination()) {
                        case LOCAL -> null;
                        case LOCAL_OR_POOL -> orPool(call, reply(step, local), requireNonNull(local), calls);
                        case PINNED -> pinned(call, reply(step, local), requireNonNull(local), calls);
                        case PASSED -> calls.passed(call, mayRefuse);
                    };
            };
        } catch (RefusalException e) {
            if (mayRefuse) {
                throw e;
            }
            return refusal(e.refused);
        } catch (InterruptedException e) {
            // Another call of the request has been refused, or the gateway is stopping.
            throw new CancellationException();
        }
    }

    private static @Nullable CallOutcome orPool(Call call, byte[] reply, ReplicaReplies local, NodeCalls calls)
            throws InterruptedException {
        boolean notFound = reply.length < UpstreamNode.MAX_REPLY_BYTES
                && JSON.readTree(reply).path("result").isNull();
        return notFound ? calls.pending(call, local.block()).orElse(null) : null;
    }

    private static CallOutcome pinned(Call call, byte[] lookUp, ReplicaReplies local, NodeCalls calls)
            throws InterruptedException {
        if (!call.params().isArray() || call.params().size() < UpstreamMethods.blockPlace(call.method())) {
            return CallOutcome.error(INVALID_PARAMS, "too few arguments", true);
        }
        JsonNode reply = JSON.readTree(lookUp);
        JsonNode found = reply.path("result");
        if (reply.has("error")) {
            return CallOutcome.of(reply, true);
        }
        if (found.isNull()) {
            return CallOutcome.error(NOT_FOUND, "that block is not on the tip's chain", true);
        }
        BlockName tip = local.block();
        BlockName block = found.isObject()
                ? new BlockName(
                        Quantity.parseLong(found.path("number").stringValue()),
                        Hash.parse(found.path("hash").stringValue()))
                : tip;
        return calls.pinned(call, block, tip);
    }

    private static byte[] reply(Step step, @Nullable ReplicaReplies local) {
        return requireNonNull(local).replies().get(requireNonNull(step.place()));
    }

    private static ObjectNode envelope(JsonNode id) {
        return JSON.createObjectNode().put("jsonrpc", "2.0").set("id", id);
    }

    /** Joins the replies, in the order of the calls. */
    private final class ResponseBody {
        private final ByteArrayOutputStream out = new ByteArrayOutputStream();
        private final @Nullable ReplicaReplies local;
        private final RequestMemory memory;
        private boolean ofTip = true;
        private long nodeBytes;

        ResponseBody(@Nullable ReplicaReplies local, RequestMemory memory) {
            this.memory = memory;
            this.local = local;
        }

        void add(Done done) {
            if (done.step().entry().isNotification()) {
                return;
            }
            if (batch) {
                out.write(out.size() == 0 ? '[' : ',');
            }
            byte[] rendered = done.rendered();
            if (rendered == null) {
                out.writeBytes(reply(done.step(), local));
                return;
            }
            ofTip &= done.ofTip();
            nodeBytes += rendered.length;
            if (nodeBytes <= MAX_NODE_BYTES || isSend(done.step())) {
                out.writeBytes(rendered);
            } else {
                memory.forget(done.keptBytes());
                out.writeBytes(render(
                        done.step().entry().id(),
                        CallOutcome.error(UpstreamNode.TOO_LARGE, "the batch's results are too large", true)));
            }
        }

        Merged finish() {
            if (batch && out.size() > 0) {
                out.write(']');
            }
            return new Merged(ofTip && local != null ? local.tip() : null, out.toByteArray());
        }
    }
}
