package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.follow.NodeClient.Call;
import tipfleet.ingest.follow.NodeClient.UnknownMethodException;
import tipfleet.ingest.follow.ScriptedServer.RpcError;
import tools.jackson.databind.JsonNode;

class NodeClientTest {
    @AutoClose
    private final ScriptedServer server = new ScriptedServer((method, params) -> params.get(0));

    @AutoClose
    private final NodeClient client =
            new NodeClient(URI.create("http://user:secret@" + server.url().getAuthority() + "/v3/key"), 20);

    NodeClientTest() throws Exception {}

    @Test
    void aLongBatchGetsThroughANodeThatAllowsOneCallInThree() throws Exception {
        AtomicInteger calls = new AtomicInteger();
        server.script = (method, params) -> {
            if (calls.getAndIncrement() % 3 != 0) {
                throw new RpcError(-32005, "slow down");
            }
            return params.get(0);
        };
        List<Integer> numbers = IntStream.range(0, 50).boxed().toList();

        List<JsonNode> results =
                client.batch(numbers.stream().map(i -> new Call("echo", i)).toList());

        assertThat(results).map(JsonNode::intValue).isEqualTo(numbers);
    }

    @Test
    void aRateLimitIsWaitedOutForLongerThanAnError() throws Exception {
        AtomicInteger requests = new AtomicInteger();
        server.status = () -> requests.getAndIncrement() < 6 ? 429 : 200;
        assertThat(client.call("echo", 7).intValue()).isEqualTo(7);

        requests.set(0);
        server.status = () -> requests.getAndIncrement() < 6 ? 502 : 200;
        assertThatThrownBy(() -> client.call("echo", 7))
                .isInstanceOf(NodeException.class)
                .hasMessageContaining("HTTP 502");
    }

    @Test
    void theUrlsSecretsReachTheNodeButNoMessage() {
        server.script = (method, params) -> {
            throw new RpcError(-32000, "first line\nforged line");
        };

        assertThatThrownBy(() -> client.call("echo"))
                .hasMessageContaining("forged line")
                .hasMessageNotContainingAny("secret", "key", "\n");
        assertThat(server.lastAuthorization).isEqualTo("Basic dXNlcjpzZWNyZXQ=");
    }

    @Test
    void aMissingMethodIsNamedAtOnce() {
        server.script = (method, params) -> {
            throw new RpcError(-32601, "no");
        };

        assertThatThrownBy(() -> client.call("debug_traceBlockByHash"))
                .isInstanceOf(UnknownMethodException.class)
                .hasMessageEndingWith("does not offer debug_traceBlockByHash");
    }
}
