package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.runtime.control.Role;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/** The fleet's answers must be the node's own. */
@Tag("tools")
class FollowerIT extends FollowerFixture {
    @BeforeEach
    void start() throws Exception {
        startAtGenesis();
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
        answers().assertCatchesUp();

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
            answers().assertCatchesUp();
            anvil.mine(4, random);
            answers().assertCatchesUp();
        }
    }

    @Test
    void aForkBetweenAnyTwoCallsStoresNoMixOfBlocks() throws Exception {
        anvil.mine(3, random);
        follow();
        answers().assertCatchesUp();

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
                    heights.put(
                            result.get("parentHash").stringValue(),
                            Quantity.format(ReplyFields.number(result, "number") - 1));
                }
                return result;
            };
            while (seen.get() == 0) {
                anvil.mine(1, random);
                answers().awaitTip();
            }
            answers().assertCatchesUp();
        }
    }

    @Test
    void aNonceOfSixtyFourBitsIsServedAsTheNodeHasIt() throws Exception {
        anvil.mine();
        follow();
        answers().awaitTip();
        anvil.call("anvil_setNonce", Anvil.SENDER, "0xfffffffffffffff0");
        anvil.mine();
        anvil.create(Evm.DESTROY_SELF);
        anvil.mine();

        answers().assertCatchesUp();
        assertThat(answers().get("/v1/accounts/" + Anvil.SENDER).path("nonce")).hasToString("18446744073709551601");
        assertThat(answers()
                        .get("/v1/transactions/" + anvil.transactions.getLast())
                        .path("nonce"))
                .hasToString("18446744073709551600");
    }

    @Test
    void blocksThatOnlyAWipedFeedHeldArePostedAgain() throws Exception {
        follow();
        answers().awaitTip();
        fleet.nodes(Role.REPLICA).forEach(LocalNode::kill);
        anvil.mine(5, random);
        await().atMost(Child.PATIENCE).until(() -> feed.ledger().head().height() == 5);

        wipeFeedAndStartReplicas();

        answers().assertCatchesUp();
    }

    @Test
    void lostBlocksArePostedAgainWhileTheNodeIsAway() throws Exception {
        Child follower = follow();
        answers().awaitTip();
        fleet.nodes(Role.REPLICA).forEach(LocalNode::kill);
        anvil.mine(2, random);
        await().atMost(Child.PATIENCE).until(() -> follower.output().contains("Published up to 2:"));
        proxy.status = () -> 503;

        wipeFeedAndStartReplicas();

        answers().awaitTip();
    }

    private void wipeFeedAndStartReplicas() throws IOException {
        fleet.feed().kill();
        Files.move(fleet.feed().data(), folder.resolve("lost-disk"));
        fleet.feed().start();
        fleet.nodes(Role.REPLICA).forEach(LocalNode::start);
    }
}
