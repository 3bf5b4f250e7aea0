package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.lab.fleet.Child;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.databind.JsonNode;

/** Which nodes and chains a follower accepts. */
@Tag("tools")
class FollowerSetupIT extends FollowerFixture {
    @BeforeEach
    void start() throws Exception {
        startAtGenesis();
    }

    @Test
    void aNodeThatIsFarBehindOrOnAnotherChainMovesNothing() throws Exception {
        JsonNode early = anvil.call("eth_getBlockByNumber", "latest", false);
        anvil.mine(20, random);
        Child follower = follow();
        answers().assertCatchesUp();
        Hash head = feed.ledger().head().hash();
        Anvil otherId = startAnvil(FIXED_GENESIS[0], FIXED_GENESIS[1], "--chain-id", "7");
        otherId.mine(12, random);
        Anvil otherGenesis = startAnvil();
        otherGenesis.mine(22, random);

        proxy.script = (method, params) ->
                params.path(0).stringValue("").equals("latest") ? early : anvil.answer(method, params);
        await().atMost(Child.PATIENCE).until(() -> follower.output().contains("is far behind"));
        for (var wrong : List.of(
                Map.entry(otherId, "is on chain 7, but the fleet holds chain 31337"),
                Map.entry(otherGenesis, "none of the fleet's recent blocks"))) {
            proxy.script = wrong.getKey()::answer;
            await().atMost(Child.PATIENCE).until(() -> follower.output().contains(wrong.getValue()));
        }
        assertThat(running.add(EthereumPrograms.follower(fleet, otherId.url)).awaitExit(2))
                .contains("is on chain 7");
        otherGenesis.call("anvil_rollback", 20);
        assertThat(running.add(EthereumPrograms.follower(fleet, otherGenesis.url))
                        .awaitExit(2))
                .contains("Another chain needs an empty fleet");
        assertThat(feed.ledger().head().hash()).isEqualTo(head);

        proxy.script = anvil::answer;
        anvil.mine(1, random);
        answers().assertCatchesUp();
    }

    @Test
    void aBlockOfAnUnknownForkRaisesAnAlarmUntilTheFollowerGoesOn() throws Exception {
        follow();
        answers().awaitTip();
        proxy.script = (method, params) -> {
            JsonNode result = anvil.answer(method, params);
            result.findParents("requestsHash")
                    .forEach(header -> header.asObject()
                            .set("laterForksRoot", header.asObject().remove("requestsHash")));
            return result;
        };

        anvil.mine();

        awaitStall("rules, that this release does not know");
        proxy.script = anvil::answer;
        answers().awaitTip();
        await().atMost(Child.PATIENCE).until(() -> !alarms().contains("the follower of"));
    }

    @Test
    void aNodeWithoutTheDebugApiIsRefusedThoughItsBlocksAreEmpty() throws Exception {
        proxy.script = (method, params) -> {
            if (method.startsWith("debug_")) {
                throw new RpcError(-32601, "no");
            }
            return anvil.answer(method, params);
        };

        assertThat(follow().awaitExit(2)).contains("does not offer debug_traceBlockByHash");
    }

    @Test
    void aFollowerStartsWithoutReadingAnOldBlock() throws Exception {
        Child first = follow();
        answers().awaitTip();
        first.close();
        try (ScriptedServer withoutArchive = new ScriptedServer((method, params) -> {
            if (!method.equals("eth_chainId")) {
                throw new RpcError(-32005, "the archive is away");
            }
            return anvil.answer(method, params);
        })) {
            follow("--replica", withoutArchive.url().toString());
            anvil.mine(1, random);

            answers().awaitTip();
        }
    }

    @Test
    void aChainWhoseRulesAreUnknownIsFollowedOnlyOnTheOperatorsWord() throws Exception {
        anvil = startAnvil("--chain-id", "137");
        proxy.script = anvil::answer;
        anvil.mine(3, random);

        assertThat(follow().awaitExit(2)).contains("the rules of chain 137 are unknown");
        assertThat(feed.ledger().head()).isNull();

        follow("--rules", "ethereum");
        answers().assertCatchesUp();
    }
}
