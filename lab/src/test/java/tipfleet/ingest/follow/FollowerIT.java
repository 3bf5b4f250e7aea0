package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.ingest.follow.ScriptedServer.JSON;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.follow.NodeClient.Call;
import tipfleet.ingest.follow.ScriptedServer.RpcError;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A real follower and fleet behind a real node. The fleet's answers must be the node's own. */
@Tag("tools")
class FollowerIT {
    private static final String[] FIXED_GENESIS = {"--timestamp", "1900000000"};

    private final Random random = new Random(1);
    private final List<AutoCloseable> started = new ArrayList<>();

    @TempDir
    private Path folder;

    private Anvil anvil;
    private LocalFleet fleet;
    private NodeClient replica;
    private FeedClient feed;

    /** Stands between the follower and the node. */
    private ScriptedServer proxy;

    @BeforeEach
    void start() throws Exception {
        anvil = closeLater(new Anvil(folder, FIXED_GENESIS));
        proxy = closeLater(new ScriptedServer(anvil::answer));
        fleet = closeLater(LocalFleet.start(FleetSettings.onFreePorts(folder.resolve("fleet"), 2, 1)
                .with(Role.REPLICA, "--warm-up", "0s", "--drain-time", "0s")));
        replica = closeLater(new NodeClient(fleet.node("replica-0").url().resolve("/rpc"), 500));
        feed = new FeedClient(
                closeLater(new ApiClient(fleet.credentials())), fleet.feed().url());
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable resource : started.reversed()) {
            resource.close();
        }
    }

    @Test
    void theFleetAnswersAsTheNodeDoesThroughForksErrorsAndRestarts() throws Exception {
        Random faults = new Random(2);
        proxy.status = () -> faults.nextInt(20) != 0 ? 200 : faults.nextBoolean() ? 429 : 502;
        proxy.script = (method, params) -> {
            if (faults.nextInt(50) == 0) {
                throw new RpcError(faults.nextBoolean() ? -32005 : -32603, "not now");
            }
            JsonNode result = anvil.answer(method, params);
            if (method.equals("eth_getBlockReceipts") && faults.nextInt(4) == 0) {
                result.forEach(receipt -> receipt.asObject().putArray("logs"));
            }
            return result;
        };
        anvil.mine(20, random);
        Child follower = follow();
        assertFleetCatchesUp();

        for (int round = 0; round < 12; round++) {
            boolean restart = round % 4 == 3;
            if (restart) {
                follower.close();
            }
            int depth = 1 + round % 6;
            anvil.fork(depth, 1 + random.nextInt(depth + 1), random);
            if (restart) {
                follower = follow();
            }
            assertFleetCatchesUp();
            anvil.mine(4, random);
            assertFleetCatchesUp();
        }
    }

    @Test
    void aForkBetweenAnyTwoCallsStoresNoMixOfBlocks() throws Exception {
        anvil.mine(3, random);
        follow();
        assertFleetCatchesUp();

        for (String call : List.of("eth_getBlockReceipts", "debug_traceBlockByHash", "eth_getTransactionCount")) {
            AtomicInteger seen = new AtomicInteger();
            // A careless node: it takes a hash for the height that it had, whatever block is there now.
            Map<String, String> heights = new ConcurrentHashMap<>();
            proxy.script = (method, params) -> {
                if (method.equals(call) && seen.getAndIncrement() == 0) {
                    anvil.fork(3, 3, random);
                }
                if (params.at("/1/blockHash").isString()) {
                    return anvil.call(
                            method,
                            params.get(0),
                            heights.get(params.at("/1/blockHash").stringValue()));
                }
                JsonNode result = anvil.answer(method, params);
                if (method.startsWith("eth_getBlockBy") && result.isObject()) {
                    heights.put(
                            result.get("hash").stringValue(),
                            result.get("number").stringValue());
                }
                return result;
            };
            while (seen.get() == 0) {
                anvil.mine(1, random);
                awaitTip();
            }
            assertFleetCatchesUp();
        }
    }

    @Test
    void aNodeThatIsFarBehindOrOnAnotherChainMovesNothing() throws Exception {
        anvil.mine(10, random);
        Child follower = follow();
        assertFleetCatchesUp();
        Hash head = feed.ledger().head().hash();
        Anvil behind = closeLater(new Anvil(folder, FIXED_GENESIS));
        behind.mine(2, random);
        Anvil otherId = closeLater(new Anvil(folder, FIXED_GENESIS[0], FIXED_GENESIS[1], "--chain-id", "7"));
        otherId.mine(12, random);
        Anvil otherGenesis = closeLater(new Anvil(folder));
        otherGenesis.mine(12, random);

        for (var wrong : List.of(
                Map.entry(behind, "is far behind"),
                Map.entry(otherId, "is on chain 7, but the fleet holds chain 31337"),
                Map.entry(otherGenesis, "none of the fleet's recent blocks"))) {
            proxy.script = wrong.getKey()::answer;
            await().atMost(Child.PATIENCE).until(() -> follower.output().contains(wrong.getValue()));
        }
        assertThat(closeLater(Programs.follower(fleet, otherId.url)).awaitExit(2))
                .contains("is on chain 7");
        assertThat(feed.ledger().head().hash()).isEqualTo(head);

        proxy.script = anvil::answer;
        anvil.mine(1, random);
        assertFleetCatchesUp();
    }

    @Test
    void anotherKindOfNodeIsFollowedOnlyFromAWholeState() throws Exception {
        proxy.script = (method, params) ->
                method.equals("web3_clientVersion") ? JSON.valueToTree("Geth") : anvil.answer(method, params);
        anvil.mine(30, random);
        ObjectNode dump = anvil.dumpState();
        Path whole = Files.writeString(folder.resolve("whole.json"), dump.toString());
        dump.withObject("/accounts").remove(anvil.call("eth_accounts").get(9).stringValue());
        Path partial = Files.writeString(folder.resolve("partial.json"), dump.toString());
        anvil.mine(20, random);

        assertThat(follow().awaitExit(2)).contains("Give --state");
        assertThat(follow("--state", partial.toString(), "--start-block", "30").awaitExit(2))
                .contains("the file is incomplete");
        assertThat(feed.ledger().head()).isNull();

        follow("--state", whole.toString(), "--start-block", "30");
        awaitTip();
        assertSameAnswers(stateCalls("latest"));
    }

    @Test
    void aChainWhoseRulesAreUnknownIsFollowedOnlyOnTheOperatorsWord() throws Exception {
        anvil = closeLater(new Anvil(folder, "--chain-id", "137"));
        proxy.script = anvil::answer;
        anvil.mine(3, random);

        assertThat(follow().awaitExit(2)).contains("the rules of chain 137 are unknown");
        assertThat(feed.ledger().head()).isNull();

        follow("--rules", "ethereum");
        assertFleetCatchesUp();
    }

    @Test
    void blocksThatOnlyAWipedFeedHeldArePostedAgain() throws Exception {
        follow();
        awaitTip();
        fleet.nodes(Role.REPLICA).forEach(LocalNode::kill);
        anvil.mine(5, random);
        await().atMost(Child.PATIENCE).until(() -> feed.ledger().head().height() == 5);

        fleet.feed().kill();
        Files.move(fleet.feed().data(), folder.resolve("lost-disk"));
        fleet.feed().start();
        fleet.nodes(Role.REPLICA).forEach(LocalNode::start);

        assertFleetCatchesUp();
    }

    private void assertFleetCatchesUp() throws Exception {
        awaitTip();
        long head = anvil.height();
        List<Call> calls = new ArrayList<>(stateCalls("latest"));
        calls.addAll(stateCalls(Quantity.format(Math.max(0, head - random.nextInt(7)))));
        calls.add(new Call("eth_chainId"));
        calls.add(new Call("net_version"));
        for (long height = Math.max(0, head - 7); height <= head + 1; height++) {
            calls.add(new Call("eth_getBlockByNumber", Quantity.format(height), true));
            calls.add(new Call("eth_getBlockReceipts", Quantity.format(height)));
        }
        calls.add(new Call("eth_getLogs", Map.of("fromBlock", "0x0")));
        for (String address : anvil.addresses) {
            String topic = "0x" + "0".repeat(24) + address.substring(2);
            calls.add(new Call("eth_getLogs", Map.of("fromBlock", "earliest", "topics", List.of(topic))));
        }
        for (String hash : anvil.transactions.reversed().stream().limit(30).toList()) {
            calls.add(new Call("eth_getTransactionByHash", hash));
            calls.add(new Call("eth_getTransactionReceipt", hash));
        }
        assertSameAnswers(calls);
    }

    /** Asks about every account that the node has or had, also those that only contracts know of. */
    private List<Call> stateCalls(String block) throws IOException {
        anvil.addresses.addAll(anvil.dumpState().get("accounts").propertyNames());
        List<Call> calls = new ArrayList<>();
        for (String address : anvil.addresses) {
            calls.add(new Call("eth_getBalance", address, block));
            calls.add(new Call("eth_getTransactionCount", address, block));
        }
        return calls;
    }

    private void assertSameAnswers(List<Call> calls) throws InterruptedException {
        List<JsonNode> ours = replica.batch(calls);
        try (NodeClient node = new NodeClient(anvil.url, 500)) {
            List<JsonNode> theirs = node.batch(calls);
            for (int i = 0; i < calls.size(); i++) {
                assertThat(sizeless(ours.get(i))).as("%s", calls.get(i)).isEqualTo(sizeless(standard(theirs.get(i))));
            }
        }
    }

    /** Drops what anvil adds to the specification: two fields, and a price of blobs where there are none. */
    private static JsonNode standard(JsonNode answer) {
        answer.findParents("totalDifficulty").forEach(block -> block.asObject().remove("totalDifficulty"));
        answer.findParents("cumulativeGasUsed")
                .forEach(receipt -> receipt.asObject().remove(List.of("blockTimestamp", "blobGasPrice")));
        return answer;
    }

    /** Anvil's size of a block is a few bytes less than its encoding. EthereumNodeTest checks ours. */
    private static JsonNode sizeless(JsonNode answer) {
        return answer.isObject() ? answer.asObject().without("size") : answer;
    }

    private void awaitTip() {
        await().atMost(Child.PATIENCE)
                .ignoreExceptionsInstanceOf(NodeException.class)
                .until(() -> replica.call("eth_getBlockByNumber", "latest", false)
                        .get("hash")
                        .stringValue()
                        .equals(anvil.headHash()));
    }

    private Child follow(String... options) throws IOException {
        return closeLater(Programs.follower(fleet, proxy.url(), options));
    }

    private <T extends AutoCloseable> T closeLater(T resource) {
        started.add(resource);
        return resource;
    }
}
