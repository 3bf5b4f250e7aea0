package tipfleet.serving.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.rpc.RpcFixture.ALICE;
import static tipfleet.serving.rpc.RpcFixture.JSON;
import static tipfleet.serving.rpc.RpcFixture.blockHash;
import static tipfleet.serving.rpc.RpcFixture.payment;
import static tipfleet.serving.rpc.RpcFixture.request;
import static tipfleet.serving.rpc.RpcFixture.transactionHash;

import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import tipfleet.serving.api.RpcHandler.Reply;
import tools.jackson.databind.JsonNode;

/** Whatever a client sends or a publisher puts in an {@code ethereum} member, the reply is well-formed JSON-RPC. */
class RpcFuzzTest {
    private static final List<String> CALLS = List.of(
            request("eth_chainId", ""),
            request("eth_getBalance", "'" + ALICE + "',{'blockNumber':'0x64'}"),
            request("eth_getBlockByNumber", "'latest',true"),
            request("eth_getBlockReceipts", "'latest'"),
            request("eth_getLogs", "{'address':['" + ALICE + "'],'topics':[null]}"),
            request("eth_getLogs", "{}"));

    private final RpcFixture rpc = new RpcFixture().add("{}", List.of(payment(1, "{'logs':[{'topics':[]}]}")));

    @Property(seed = "1", tries = 10_000)
    void anyArgumentsGetAResultOrAnError(@ForAll("calls") Object call) {
        assertWellFormed(rpc, JSON.writeValueAsBytes(call));
    }

    @Property(seed = "2", tries = 20_000)
    void damagedBytesGetAResultOrAnError(@ForAll("damagedBodies") byte[] body) {
        assertWellFormed(rpc, body);
    }

    @Property(seed = "3", tries = 5_000)
    void anyPublishedMembersCanBeShown(@ForAll("members") String block, @ForAll("members") String transaction) {
        RpcFixture published = new RpcFixture().add(block, List.of(payment(1, transaction)));

        assertWellFormed(published, RpcFixture.bytes(CALLS.toString()).array());
    }

    @Provide
    Arbitrary<Object> calls() {
        Arbitrary<String> methods = Arbitraries.of(
                "eth_chainId",
                "net_version",
                "eth_blockNumber",
                "eth_getBalance",
                "eth_getTransactionCount",
                "eth_getBlockByNumber",
                "eth_getBlockByHash",
                "eth_getTransactionByHash",
                "eth_getTransactionReceipt",
                "eth_getBlockReceipts",
                "eth_getLogs",
                "eth_getBlockTransactionCountByNumber",
                "eth_getBlockTransactionCountByHash",
                "eth_getTransactionByBlockNumberAndIndex",
                "eth_getTransactionByBlockHashAndIndex",
                "\ud800\"\n");
        Arbitrary<Object> values =
                values("blockHash", "blockNumber", "fromBlock", "toBlock", "address", "topics", "requireCanonical");
        return Combinators.combine(
                        methods,
                        Arbitraries.oneOf(Arbitraries.just(1), values),
                        values.list().ofMaxSize(2))
                .as((method, id, params) -> Map.of("jsonrpc", "2.0", "id", id, "method", method, "params", params));
    }

    @Provide
    Arbitrary<byte[]> damagedBodies() {
        Arbitrary<Map<Integer, Byte>> damage = Arbitraries.maps(
                        Arbitraries.integers().between(0, 999), Arbitraries.bytes())
                .ofMaxSize(4);
        return Combinators.combine(Arbitraries.of(CALLS), Arbitraries.of("%s", "[%s]"), damage)
                .as((call, form, changes) -> {
                    byte[] body = RpcFixture.bytes(form.replace("%s", call)).array();
                    changes.forEach((place, value) -> body[place % body.length] = value);
                    return body;
                });
    }

    @Provide
    Arbitrary<String> members() {
        Arbitrary<Object> values = values("logsBloom", "hash", "status", "root", "address", "topics", "uncles", "logs");
        return Arbitraries.maps(Arbitraries.of("chainId", "header", "transaction", "receipt", "logs"), values)
                .ofMaxSize(4)
                .map(JSON::writeValueAsString);
    }

    private static Arbitrary<Object> values(String... names) {
        Arbitrary<Object> leaves = Arbitraries.of(
                JSON.nullNode(),
                true,
                -1,
                1.5,
                "",
                "0x",
                "0x0",
                "0x64",
                "0x7fffffffffffffff",
                "latest",
                "earliest",
                "finalized",
                "pending",
                ALICE.toString(),
                blockHash(100).toString(),
                transactionHash(1).toString());
        return Arbitraries.recursive(
                () -> leaves,
                inner -> Arbitraries.<Object>oneOf(
                        leaves,
                        inner.list().ofMaxSize(3),
                        Arbitraries.maps(Arbitraries.of(names), inner).ofMaxSize(3)),
                3);
    }

    private static void assertWellFormed(RpcFixture rpc, byte[] body) {
        Reply reply = rpc.post(body);

        assertThat(rpc.post(body).body()).isEqualTo(reply.body());
        assertThat(replies(reply.body())).allSatisfy(one -> {
            assertThat(one.has("id")).isTrue();
            assertThat(one.has("result")).isNotEqualTo(one.at("/error/message").isString());
            assertThat(one.propertyNames()).isSubsetOf("jsonrpc", "id", "result", "error");
        });
        assertThat(replies(new JsonRpc().refuse(body, "busy")))
                .hasSameSizeAs(replies(reply.body()))
                .allMatch(one -> one.at("/error/code").intValue() == -32005 && !one.has("block"));
    }

    private static Iterable<JsonNode> replies(byte[] body) {
        JsonNode json = JSON.readTree(body);
        return json.isObject() ? List.of(json) : json;
    }
}
