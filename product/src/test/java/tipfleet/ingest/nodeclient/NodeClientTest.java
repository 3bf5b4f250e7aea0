package tipfleet.ingest.nodeclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.ingest.nodeclient.ScriptedServer.json;

import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.nodeclient.ScriptedServer.Refusal;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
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

        assertEchoes();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            7 | 413 | 'too large'
            7 | 200 | [{'id':0,'error':{'code':-32600,'message':'batch too large'}}]
            3 | 200 | {'id':null,'error':{'code':-32005,'message':'batch size limit exceeded'}}
            0 | 400 | {'id':null,'error':{'code':-32600,'message':'invalid request'}}
            0 | 200 | {'id':null,'error':{'code':-32601,'message':'method not found'}}
            """)
    void aBatchThatIsTooLargeIsSplitAndTheSizeRemembered(int limit, int status, String body) throws Exception {
        AtomicInteger refusals = new AtomicInteger();
        server.refusal = request -> request.isArray() && request.size() > limit && refusals.incrementAndGet() > 0
                ? new Refusal(status, json(body))
                : null;

        assertEchoes();
        refusals.set(0);
        assertEchoes();

        assertThat(refusals).hasValue(0);
    }

    @Test
    void callsThatFailAtAnySizeDoNotShrinkLaterBatches() throws Exception {
        server.status = () -> 502;
        assertThatThrownBy(this::assertEchoes).isInstanceOf(NodeException.class);
        AtomicInteger requests = new AtomicInteger();
        server.status = () -> requests.incrementAndGet() > 0 ? 200 : 0;

        assertEchoes();

        assertThat(requests).hasValue(3);
    }

    @ParameterizedTest
    @CsvSource({"502, 2, 2", "429, 2, 2", "502, 50, 4", "400, 2, 2", "400, 50, 4"})
    void aShortOutageShrinksNoLaterBatch(int status, int calls, int failures) throws Exception {
        AtomicInteger requests = new AtomicInteger();
        server.status = () -> requests.incrementAndGet() <= failures ? status : 200;
        client.batch(Collections.nCopies(calls, RpcCall.of("echo", 7)));
        int before = requests.get();

        assertEchoes();

        assertThat(before).isLessThan(failures + 8);
        assertThat(requests).hasValue(before + 3);
    }

    @Test
    void gzipAndIdsThatComeBackAsStringsAreUnderstood() throws Exception {
        server.gzip = true;
        server.idsAsStrings = true;

        assertEchoes();
    }

    @ParameterizedTest
    @ValueSource(ints = {301, 302, 307, 308})
    void aRedirectIsFollowedWithTheCallsButThePasswordGoesToNoOtherServer(int status) throws Exception {
        server.redirectStatus = status;
        server.redirect = URI.create("/moved");
        assertEchoes();
        assertThat(server.lastAuthorization).isNotNull();

        try (ScriptedServer other = new ScriptedServer(server.script)) {
            server.redirect = other.url().resolve("/elsewhere");
            assertEchoes();
            assertThat(other.lastAuthorization).isNull();
        }
    }

    @Test
    void aCallThatGetsNoAnswerIsAskedAgainLongBeforeAMinute() throws Exception {
        CompletableFuture<JsonNode> never = new CompletableFuture<>();
        AtomicInteger calls = new AtomicInteger();
        server.script = (method, params) -> calls.getAndIncrement() == 0 ? never.join() : params.get(0);
        long startNanos = System.nanoTime();

        assertThat(client.call("echo", 7).intValue()).isEqualTo(7);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(15));
        never.cancel(true);
    }

    @Test
    void oneStrayUnknownMethodIsAnOrdinaryError() throws Exception {
        AtomicInteger calls = new AtomicInteger();
        server.script = (method, params) -> {
            if (calls.getAndIncrement() == 0) {
                throw new RpcError(-32601, "no");
            }
            return params.get(0);
        };

        assertEchoes();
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
    void aMissingMethodIsNamed() {
        server.script = (method, params) -> {
            throw new RpcError(-32601, "no");
        };

        assertThatThrownBy(() -> client.call("debug_traceBlockByHash"))
                .isInstanceOf(UnknownMethodException.class)
                .hasMessageEndingWith("does not offer debug_traceBlockByHash");
    }

    @ParameterizedTest
    @CsvSource({"-32004, no", "-32600, Unsupported method: debug_x", "-32000, method debug_x is not whitelisted"})
    void aMissingMethodIsKnownUnderOtherCodes(int code, String message) {
        server.script = (method, params) -> {
            throw new RpcError(code, message);
        };

        assertThatThrownBy(() -> client.requireMethod(RpcCall.of("debug_x")))
                .isInstanceOf(UnknownMethodException.class);
    }

    @Test
    void aMissingBlockIsNoMissingMethod() {
        server.script = (method, params) -> {
            throw new RpcError(-32000, "method debug_x: block not found");
        };

        assertThatCode(() -> client.requireMethod(RpcCall.of("debug_x"))).doesNotThrowAnyException();
    }

    @Test
    void aBatchThatGetsNoAnswerIsHalved() throws Exception {
        CompletableFuture<Refusal> never = new CompletableFuture<>();
        server.refusal = request -> request.isArray() && request.size() > 10 ? never.join() : null;

        assertEchoes();
        never.cancel(true);
    }

    @Test
    void membersThatAreNotReadDoNotCountAgainstTheLimitAndAllOthersDo() throws Exception {
        String call = "{'input':'" + "0".repeat(90_000) + "','error':null,'calls':[{}],'logs':[],'depth':1}";
        server.script = (method, params) -> json("[" + (call + ",").repeat(29) + call + "]");

        try (NodeClient small = new NodeClient(server.url(), 1, 100_000)) {
            assertThat(small.callWithout(Set.of("input"), RpcCall.of("trace")))
                    .hasSize(30)
                    .containsOnly(json("{'error':null,'calls':[{}],'logs':[],'depth':1}"));
            assertThatThrownBy(() -> small.callWithout(Set.of("output"), RpcCall.of("trace")))
                    .hasMessageContaining("over 100000 bytes");
        }
    }

    private void assertEchoes() throws InterruptedException {
        List<Integer> numbers = IntStream.range(0, 50).boxed().toList();

        List<JsonNode> results =
                client.batch(numbers.stream().map(i -> RpcCall.of("echo", i)).toList());

        assertThat(results).map(JsonNode::intValue).isEqualTo(numbers);
    }
}
