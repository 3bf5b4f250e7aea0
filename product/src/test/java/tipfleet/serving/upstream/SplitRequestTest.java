package tipfleet.serving.upstream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.serving.api.Sample.A9;

import java.io.IOException;
import java.net.InetAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.protocol.ledger.Hex;
import tipfleet.runtime.net.FairBudget;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.answer.RequestTrace;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Sample;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.Request;
import tipfleet.storage.ethereum.Keccak;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Requests for an upstream node that is slow, behind, or answers at length. */
class SplitRequestTest {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final JsonNode RESULT = JSON.valueToTree("0x1");
    private static final TipName TIP = new TipName(1, BlockName.of(A9.header()));

    private final AtomicInteger calls = new AtomicInteger();
    private final FairBudget budget = new FairBudget(6 << 20);
    private final UpstreamMethods methods = new UpstreamMethods(List.of("eth_simulateV1", "eth_sendBundle"));
    private TipName named;
    private ReplicaReplies fromReplicas;

    @AutoClose
    private final ScriptedServer server = new ScriptedServer((_, _) -> RESULT);

    @AutoClose
    private final UpstreamNode node = new UpstreamNode(server.url());

    SplitRequestTest() throws IOException {}

    @Test
    void eachLookUpOfABatchHasItsOwnTime() throws InterruptedException {
        answer(1, "eth_gasPrice", "");
        server.script = (_, _) -> after(100, JSON.createObjectNode().put("nonce", "0x1"));

        assertThat(answer(120, "eth_getTransactionByHash", "'0x1'"))
                .hasSize(120)
                .allMatch(reply -> reply.get("result").isObject());
    }

    @Test
    void aSilentNodeCostsABatchOneWait() throws InterruptedException {
        server.script = (_, _) -> after(3000, RESULT);

        assertThat(answer(100, "eth_getTransactionByHash", "'0x1'"))
                .allMatch(reply -> reply.get("result").isNull());
        assertThat(calls.get()).isLessThanOrEqualTo(8);
    }

    @Test
    void oneSlowLookUpHidesNoPooledTransactionFromTheNext() throws InterruptedException {
        server.script = (_, _) -> after(1500, JSON.createObjectNode());
        assertThat(answer(1, UpstreamMethods.BY_HASH, "'0x1'").at("/0/result").isNull())
                .isTrue();

        server.script = (_, _) -> JSON.createObjectNode();

        assertThat(answer(1, UpstreamMethods.BY_HASH, "'0x1'").at("/0/result").isObject())
                .isTrue();
    }

    @Test
    void aSendThatTheNodeTurnedAwayIsNotSaidToBeInDoubt() throws InterruptedException {
        server.status = () -> 429;

        assertThat(answer(1, UpstreamMethods.SEND, "'0x00'").at("/0/error/code").intValue())
                .isEqualTo(-32005);
    }

    @Test
    void anErrorFromBeforeTheNodeHadTheBlockIsNotPassedOn() throws InterruptedException {
        server.script = (_, _) -> {
            if (calls.getAndIncrement() == 0) {
                throw new RpcError(-32001, "Resource not found");
            }
            return RESULT;
        };

        assertThat(answer(1, "eth_call", "{}").at("/0/result")).isEqualTo(RESULT);
    }

    @ParameterizedTest
    @CsvSource({
        "-32001,no such thing,true",
        "-32000,header for hash not found,true",
        "-32000,out of gas,false",
        "-32000,execution reverted: block not found,false"
    })
    void behindABalancerALaggingNodesErrorIsNotPassedOn(int code, String message, boolean lags)
            throws InterruptedException {
        failCalls(code, message);
        BiFunction<String, JsonNode, JsonNode> atTheBlock = server.script;
        server.script = (method, params) -> params.get(1).isObject() ? atTheBlock.apply(method, params) : RESULT;

        if (lags) {
            assertThatThrownBy(() -> answer(1, "eth_call", "{}")).isInstanceOf(RefusalException.class);
        } else {
            assertThat(answer(1, "eth_call", "{}").at("/0/error/message").stringValue())
                    .isEqualTo(message);
        }
    }

    @Test
    void norIsOneInUnfamiliarWords() {
        server.script = (method, params) -> {
            if (method.equals("eth_call") && params.get(1).isObject()) {
                throw new RpcError(-32000, params.at("/1/blockHash") + " has not been imported yet");
            }
            return RESULT;
        };

        assertThatThrownBy(() -> answer(1, "eth_call", "{}")).isInstanceOf(RefusalException.class);
    }

    /** The bits say which of the requests go to the node that lags. */
    @ParameterizedTest
    @ValueSource(ints = {0b0001, 0b0011, 0b0101, 0b0111, 0b1101})
    void norIsOneFromANodeOfAnotherKindThanTheRest(int lagging) throws InterruptedException {
        server.status = () -> {
            calls.incrementAndGet();
            return 200;
        };
        server.script = (_, params) -> {
            if ((lagging >> (calls.get() - 1) & 1) == 1) {
                throw new RpcError(-32000, "still syncing");
            } else if (!params.toString().contains(TIP.block().hash().toString())) {
                throw new RpcError(-32000, "header for hash not found");
            }
            return RESULT;
        };

        if ((lagging & 0b10) == 0) {
            assertThat(answer(1, "eth_call", "{}").at("/0/result")).isEqualTo(RESULT);
        } else {
            assertThatThrownBy(() -> answer(1, "eth_call", "{}")).isInstanceOf(RefusalException.class);
        }
    }

    /** The node takes batches, or rejects them whole, or with an error for each call. */
    @ParameterizedTest
    @ValueSource(ints = {0, 400, 200})
    void aMethodThatTheNodeLacksGetsItsErrorAndNoAdviceToRetry(int statusOfBatch) throws InterruptedException {
        server.refusal = request -> {
            List<Map<String, Object>> errors = request.valueStream()
                    .map(call -> Map.of("id", call.path("id"), "error", Map.of("code", -32600, "message", "no batch")))
                    .toList();
            return request.isArray() && statusOfBatch > 0
                    ? new ScriptedServer.Refusal(statusOfBatch, statusOfBatch == 200 ? errors : "no")
                    : null;
        };
        server.script = (method, _) -> {
            if (method.equals("eth_call")) {
                throw new RpcError(-32601, "no such method, in request " + calls.incrementAndGet());
            }
            return RESULT;
        };

        assertThat(answer(1, "eth_call", "{}").at("/0/error/code").intValue()).isEqualTo(-32601);
        assertThat(named).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"eth_getTransactionByHash", "eth_call"})
    void theReplicasAdviceToAskForLessIsPassedOnInNoBlocksName(String method) throws InterruptedException {
        fromReplicas = ReplicaReplies.of(null, "[{\"error\":{\"code\":-32003}}]".getBytes(UTF_8));

        assertThat(answer(1, method, "{}").at("/0/error/code").intValue()).isEqualTo(-32003);
        assertThat(named).isNull();
    }

    @Test
    void aResultOfTheReplicasThatNamesNoBlockIsNot() {
        assertThatThrownBy(() -> ReplicaReplies.of(null, "[{\"error\":{}},{\"result\":1}]".getBytes(UTF_8)))
                .isInstanceOf(RefusalException.class);
    }

    /** They would let a lone call's result be of any size, in the name of a block at which the client's batch gets an error. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"%s|1", "[%s]|1", "[%s,5]|2", "[%1$s,%1$s]|2"})
    void theReplicasGetALoneCallOnlyIfTheClientSentOne(String form, int expected) throws InterruptedException {
        String call = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getTransactionByHash\",\"params\":[]}";
        SplitRequest request =
                new SplitRequest(Request.parse(form.formatted(call).getBytes(UTF_8)), methods);
        try (RequestMemory memory = new RequestMemory(budget, InetAddress.getLoopbackAddress())) {
            request.answer(
                    (batch, _) -> {
                        assertThat(JSON.readTree(batch)).hasSize(expected);
                        return new ReplicaReplies(TIP, Collections.nCopies(expected, "{\"result\":1}".getBytes(UTF_8)));
                    },
                    new NodeCalls(node, InetAddress.getLoopbackAddress(), () -> true),
                    memory,
                    RequestTrace.NONE);
        }
    }

    @Test
    void aCallThatIsTooDeepForTheReplicasBatchGetsTheirError() throws InterruptedException {
        fromReplicas = ReplicaReplies.of(null, "{\"id\":null,\"error\":{\"code\":-32700}}".getBytes(UTF_8));

        assertThat(answer(1, "eth_getTransactionByHash", "").at("/0/error/code").intValue())
                .isEqualTo(-32700);
    }

    @ParameterizedTest
    @ValueSource(strings = {"eth_estimateGas", "eth_call"})
    void soDoesOneThatTheNodeCannotRead(String method) throws InterruptedException {
        server.refusal = request -> request.toString().contains("unreadable")
                ? new ScriptedServer.Refusal(200, Map.of("error", Map.of("code", -32600, "message", "Invalid request")))
                : null;

        assertThat(answer(1, method, "'unreadable'").at("/0/error/code").intValue())
                .isEqualTo(-32600);
        assertThat(named).isNull();
    }

    /** By default reth proves only the state of its head, which may be past the tip. */
    @Test
    void aProofThatTheNodeIsTooFarAheadToGiveGetsItsErrorAndNoAdviceToRetry() throws InterruptedException {
        String tooOld = "distance to target block exceeds maximum proof window";
        server.script = (method, params) -> {
            if (!method.equals("eth_getProof") || !params.get(2).isObject()) {
                return RESULT;
            }
            String hash = params.at("/2/blockHash").stringValue();
            throw hash.equals(TIP.block().hash().toString())
                    ? new RpcError(-32602, tooOld)
                    : new RpcError(-32001, "block not found: hash " + hash);
        };

        JsonNode replies = answer(1, "eth_getProof", "'" + Sample.BOB + "',[]");

        assertThat(replies.at("/0/error/message").stringValue()).isEqualTo(tooOld);
        assertThat(named).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "-32003, 'EVM error OutOfGas', -32000, out of gas",
        "-32000, 'out of gas: not enough gas for reentrancy sentry', -32000, out of gas",
        "-32603, EVM error InvalidFEOpcode, -32000, invalid opcode",
        "-32000, 'invalid opcode: INVALID', -32000, invalid opcode",
        "-32000, 'failed with 5 gas: insufficient funds for gas * price + value: have 0', -32000, insufficient funds for gas * price + value",
        "-32603, EVM error CreateContractSizeLimit, -32000, max code size exceeded",
        "-32603, EVM error PrecompileError, -32000, execution halted",
        "-32000, execution reverted, 3, execution reverted"
    })
    void aCallThatFailsAtItsBlockNamesThatBlockInTheSameWordsFromAnyNode(
            int code, String message, int fixedCode, String fixedMessage) throws InterruptedException {
        failCalls(code, message);

        JsonNode error = answer(1, "eth_call", "{}").at("/0/error");

        assertThat(error.path("code").intValue()).isEqualTo(fixedCode);
        assertThat(error.path("message").stringValue()).isEqualTo(fixedMessage);
        assertThat(named).isEqualTo(TIP);
    }

    @ParameterizedTest
    @CsvSource({
        "3, 'execution reverted: sold out'",
        "-32000, 'execution reverted: sold out'",
        "-32000, Execution reverted (sold out)"
    })
    void aRevertsReasonWithoutItsDataNamesNoBlock(int code, String message) throws InterruptedException {
        failCalls(code, message);

        JsonNode error = answer(1, "eth_call", "{}").at("/0/error");

        assertThat(error.path("code").intValue()).isEqualTo(3);
        assertThat(error.path("message").stringValue()).isEqualTo(message);
        assertThat(named).isNull();
    }

    /** It may take the node as long as it allows, and may not come at any other block. */
    @Test
    void anUnfamiliarFailureIsPassedOnAfterTheCallHasRunTwice() throws InterruptedException {
        server.script = (_, params) -> {
            if (params.at("/0/data").isString()
                    && calls.incrementAndGet() > 0
                    && params.get(1).isObject()) {
                throw new RpcError(-32000, "execution aborted (timeout = 5s)");
            }
            return RESULT;
        };

        assertThat(answer(1, "eth_call", "{'data':'0x'}").at("/0/error/message").stringValue())
                .startsWith("execution aborted");
        assertThat(calls).hasValue(2);
    }

    @Test
    void aCallsOwnErrorComesFromANodeThatTakesNoBatches() throws InterruptedException {
        server.status = () -> calls.incrementAndGet() == 2 ? 400 : 200;
        failCalls(-32000, "too many storage keys");

        assertThat(answer(1, "eth_call", "{}").at("/0/error/message").stringValue())
                .isEqualTo("too many storage keys");
    }

    @Test
    void aNullFromANodeThatLacksTheBlockIsNoAnswer() {
        server.script = (_, _) -> JSON.nullNode();

        assertThatThrownBy(() -> answer(1, "eth_call", "{}")).isInstanceOf(RefusalException.class);
    }

    @Test
    void repliesThatHaveNoRoomAreRefusedAndTheirRoomComesBack() throws InterruptedException {
        server.script = (_, _) -> JSON.valueToTree("0".repeat(1_000_000));

        assertThatThrownBy(() -> answer(4, "eth_call", "{}")).isInstanceOf(RefusalException.class);
        assertThat(answer(1, "eth_call", "{}").get(0).has("result")).isTrue();
    }

    @Test
    void aResultThatIsTooLargeIsAnErrorAndNoReasonToRetry() throws InterruptedException {
        server.script = (method, _) -> method.equals("eth_call") ? JSON.valueToTree("0".repeat(3 << 20)) : RESULT;

        assertThat(answer(1, "eth_call", "{}").at("/0/error/code").intValue()).isEqualTo(-32003);
    }

    @Test
    void aResultFromAnvilNamesNoBlockThoughNothingShowsAnEdit() throws InterruptedException {
        server.script = (method, _) -> method.equals("web3_clientVersion") ? JSON.valueToTree("anvil/v1.7.1") : RESULT;

        assertThat(answer(1, "eth_call", "{}").at("/0/result")).isEqualTo(RESULT);
        assertThat(named).isNull();
    }

    @Test
    void aResultNamesNoBlockWhileTheNodeHasNeverSaidWhetherItIsAnvil() throws InterruptedException {
        server.status = () -> calls.getAndIncrement() == 0 ? 200 : 502;

        assertThat(answer(1, "eth_call", "{}").at("/0/result")).isEqualTo(RESULT);
        assertThat(named).isNull();
    }

    /** The contract returns its gas. Like geth, the node lowers a call's gas to its cap, and gives the cap to a call with none. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"{} | 0x2faf080", "{'gas':null} | 0x2faf080", "{'gas':'0x5208'} | 0x5208", "{'gas':'0x2faf081'} |"
            })
    void nodesWithDifferentCapsOnGasGiveOneResultInABlocksName(String call, String namedResult)
            throws InterruptedException {
        for (long cap : List.of(50_000_000L, 100_000_000L)) {
            server.script = (_, params) -> JSON.valueToTree(Quantity.format(
                    Math.min(cap, Quantity.parseLong(params.at("/0/gas").stringValue(Quantity.format(cap))))));

            String result = answer(1, "eth_call", call).at("/0/result").stringValue();

            assertThat(named == null ? null : result).isEqualTo(namedResult);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSendWhoseReplyIsLostHasAKnownFate(boolean arrived) throws InterruptedException {
        String hash = Hex.format(Keccak.hash(new byte[1]));
        server.status = () -> calls.getAndIncrement() == 0 ? 502 : 200;
        server.script = (method, params) -> {
            if (!method.equals(UpstreamMethods.SEND)) {
                return params.path(0).stringValue().equals(hash) ? JSON.createObjectNode() : JSON.nullNode();
            }
            if (arrived) {
                throw new RpcError(-32000, "nonce too low");
            }
            return JSON.valueToTree(hash);
        };

        assertThat(answer(1, UpstreamMethods.SEND, "'0x00'").at("/0/result").asString(""))
                .isEqualTo(hash);
    }

    @ParameterizedTest
    @CsvSource({
        "03f9013ff838%sb90102%s, true",
        "03f838%s, true",
        "03f9013ff8ff%s, false",
        "03f9013fff%s, false",
        "03f9, false"
    })
    void aSendWithBlobsIsLookedUpByTheHashOfItsOwnFields(String sent, boolean wellFormed) throws InterruptedException {
        String fields = "7f".repeat(0x38);
        String hash = Hex.format(Keccak.hash(Hex.parse("0x03f838" + fields)));
        server.status = () -> calls.getAndIncrement() == 0 ? 502 : 200;
        server.script = (method, params) -> {
            if (method.equals(UpstreamMethods.SEND)) {
                throw new RpcError(-32000, "already known");
            }
            return params.path(0).stringValue().equals(hash) ? JSON.createObjectNode() : JSON.nullNode();
        };

        JsonNode reply = answer(1, UpstreamMethods.SEND, "'0x" + sent.formatted(fields, "00".repeat(0x102)) + "'");

        assertThat(reply.toString()).contains(wellFormed ? hash : "may or may not");
    }

    @Test
    void aSendThatTheNodeCannotAccountForIsNotSaidToHaveFailed() throws InterruptedException {
        server.status = () -> calls.getAndIncrement() == 0 ? 502 : 200;
        server.script = (method, _) -> {
            if (method.equals(UpstreamMethods.SEND)) {
                throw new RpcError(-32000, "nonce too low");
            }
            return JSON.nullNode();
        };

        assertThat(answer(1, UpstreamMethods.SEND, "'0x00'").toString())
                .contains("-32603", "may or may not", "nonce too low");
    }

    @Test
    void aSendToANodeThatNeverAnswersAgainIsInDoubtAndNamesItsHash() throws InterruptedException {
        server.status = () -> 502;

        JsonNode reply = answer(1, UpstreamMethods.SEND, "'0x00'").get(0);

        assertThat(reply.toString()).contains("-32603", "may or may not");
        assertThat(reply.at("/error/data/transactionHash").stringValue(""))
                .isEqualTo("0xbc36789e7a1e281436464229828f817d6612f7b477d66591ff96a9e064bcc98a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0x1", "latest"})
    void whateverIsGivenAsABlockHashIsLookedUpAsOne(String name) {
        String call = "{'jsonrpc':'2.0','id':1,'method':'eth_call','params':[{},{'blockHash':'%s'}]}".formatted(name);
        SplitRequest request =
                new SplitRequest(Request.parse(call.replace('\'', '"').getBytes(UTF_8)), methods);
        SplitRequest.Replicas echo = (batch, position) -> {
            throw new IllegalStateException(position + new String(batch, UTF_8));
        };
        RequestMemory memory = new RequestMemory(budget, InetAddress.getLoopbackAddress());

        assertThatThrownBy(() -> request.answer(
                        echo,
                        new NodeCalls(node, InetAddress.getLoopbackAddress(), () -> true),
                        memory,
                        RequestTrace.NONE))
                .hasMessageContainingAll("names 1[", "eth_getBlockByHash");
    }

    @Test
    void aLookUpOfATransactionDoesNotCountAsWaitingForTheNode() {
        assertThat(methods.mayWaitForNode("eth_getTransactionByHash".getBytes(UTF_8)))
                .isFalse();
        assertThat(methods.mayWaitForNode("eth_gasPrice".getBytes(UTF_8))).isTrue();
    }

    @Test
    void onlyTheMethodsThatTheOperatorListsArePassedOn() throws InterruptedException {
        assertThat(answer(1, "eth_simulateV1", "{}").at("/0/result")).isEqualTo(RESULT);
        assertThat(named).isNull();
        assertThat(methods.mayNeedNode("eth_simulateV1".getBytes(UTF_8))).isTrue();
        assertThat(answer(1, "eth_simulateV1x", "{}").at("/0/result").isNull()).isTrue();
    }

    @Test
    void aListedMethodThatSendsIsNeverRefusedOnceTheNodeMayHaveIt() throws InterruptedException {
        server.status = () -> 502;

        assertThat(answer(1, "eth_sendBundle", "{}").at("/0/error/code").intValue())
                .isEqualTo(-32603);
        assertThatThrownBy(() -> answer(1, "eth_simulateV1", "{}")).isInstanceOf(RefusalException.class);
        assertThat(methods.maySend("eth_sendBundle".getBytes(UTF_8))).isTrue();
        assertThat(methods.maySend("eth_simulateV1".getBytes(UTF_8))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "debug_*", "eth_call", "eth_getLogs", "eth_blockNumber", "eth_subscribe"})
    void noListCanTakeAMethodFromTheTipOrNameSeveralAtOnce(String method) {
        assertThatThrownBy(() -> new UpstreamMethods(List.of(method))).isInstanceOf(IllegalArgumentException.class);
    }

    private void failCalls(int code, String message) {
        server.script = (method, params) -> {
            if (params.at("/1/blockHash").isString()
                    && !params.toString().contains(TIP.block().hash().toString())) {
                throw new RpcError(-32000, "header for hash not found");
            } else if (method.equals("eth_call")) {
                throw new RpcError(code, message);
            }
            return RESULT;
        };
    }

    private JsonNode after(long millis, JsonNode result) {
        calls.incrementAndGet();
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
        return result;
    }

    /** The replies to a batch of that call. The replicas find no transaction, and their tip for any other call. */
    private JsonNode answer(int count, String method, String params) throws InterruptedException {
        String call = "{'jsonrpc':'2.0','id':1,'method':'%s','params':[%s]}"
                .formatted(method, params)
                .replace('\'', '"');
        Request request =
                Request.parse(Collections.nCopies(count, call).toString().getBytes(UTF_8));
        boolean pinned = method.equals("eth_call") || method.equals("eth_getProof");
        byte[] local = (pinned ? "{\"result\":\"0x9\"}" : "{\"result\":null}").getBytes(UTF_8);
        try (RequestMemory memory = new RequestMemory(budget, InetAddress.getLoopbackAddress())) {
            SplitRequest.Merged merged = new SplitRequest(request, methods)
                    .answer(
                            (_, _) -> fromReplicas != null
                                    ? fromReplicas
                                    : new ReplicaReplies(TIP, Collections.nCopies(count, local)),
                            new NodeCalls(node, InetAddress.getLoopbackAddress(), () -> true),
                            memory,
                            RequestTrace.NONE);
            named = merged.tip();
            return JSON.readTree(merged.body());
        }
    }
}
