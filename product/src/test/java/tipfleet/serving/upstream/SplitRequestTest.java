package tipfleet.serving.upstream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.serving.api.Sample.A9;

import java.io.IOException;
import java.net.InetAddress;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.follow.ScriptedServer;
import tipfleet.ingest.follow.ScriptedServer.RpcError;
import tipfleet.serving.admission.FairBudget;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.BlockName;
import tipfleet.serving.rpc.Request;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Requests for an upstream node that is slow, behind, or answers at length. */
class SplitRequestTest {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final JsonNode RESULT = JSON.valueToTree("0x1");
    private static final TipName TIP = new TipName(1, BlockName.of(A9.header()));

    private final AtomicInteger calls = new AtomicInteger();
    private final FairBudget budget = new FairBudget(6 << 20);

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

    @Test
    void repliesThatHaveNoRoomAreRefusedAndTheirRoomComesBack() throws InterruptedException {
        server.script = (_, _) -> JSON.valueToTree("0".repeat(1_000_000));

        assertThatThrownBy(() -> answer(4, "eth_call", "{}")).isInstanceOf(RefusalException.class);
        assertThat(answer(1, "eth_call", "{}").get(0).has("result")).isTrue();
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
        byte[] local = (method.equals("eth_call") ? "{\"result\":\"0x9\"}" : "{\"result\":null}").getBytes(UTF_8);
        try (RequestMemory memory = new RequestMemory(budget, InetAddress.getLoopbackAddress())) {
            return JSON.readTree(new SplitRequest(request)
                    .answer(
                            _ -> new ReplicaReplies(TIP, Collections.nCopies(count, local)),
                            new NodeCalls(node, () -> true),
                            memory)
                    .body());
        }
    }
}
