package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.lab.fleet.Child;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.databind.JsonNode;

/** Forks that must wait, or cannot be read yet. */
@Tag("tools")
class FollowerWaitingForkIT extends FollowerFixture {
    @BeforeEach
    void start() throws Exception {
        startWithFinalizedBlocks();
    }

    @Test
    void aFollowerThatStartsWithOnlyAStuckNodeKeepsTheFleetServingAndSaysThatItHasStalled() throws Exception {
        Anvil stuck = twin();
        anvil.fork(1, 2, random);
        Child healthy = follow();
        answers().awaitTip();
        healthy.close();
        proxy.script = Anvil.callingItselfGeth(stuck::answer);

        follow();

        awaitStall("waiting to see which");
        answers().awaitTip();
        proxy.script = anvil::answer;
        anvil.mine();
        await().atMost(Child.PATIENCE).until(() -> !alarms().contains("waiting to see which"));
    }

    /** Anvil forgets a block that it has left, where geth keeps it. */
    @Test
    void aForkFromBeforeTheStartIsFollowedWithNoFurtherBlockIfTheNodeStillStoresTheOldHead() throws Exception {
        anvil.mine(2, random);
        Child first = follow();
        answers().awaitTip();
        first.close();
        String left = anvil.headHash();
        JsonNode kept = anvil.answer("eth_getBlockByHash", JSON.valueToTree(List.of(left, false)));
        anvil.answer("anvil_rollback", JSON.valueToTree(List.of(1)));
        long later = Long.decode(kept.get("timestamp").stringValue()) + 1;
        anvil.answer("evm_setNextBlockTimestamp", JSON.valueToTree(List.of(later)));
        anvil.mine();

        proxy.script = Anvil.callingItselfGeth((method, params) -> method.equals("eth_getBlockByHash")
                        && params.get(0).stringValue().equals(left)
                ? kept
                : anvil.answer(method, params));
        follow();

        answers().awaitTip();
    }

    @Test
    void aForkThatCannotBeReadLosesTheLedgerAndOneThatMustWaitStallsTheFollower() throws Exception {
        anvil.mine(2, random);
        Child follower = follow(monitored());
        answers().awaitTip();
        Hash dead = Hash.parse(anvil.headHash());

        proxy.script = (method, params) ->
                method.equals("eth_getBlockReceipts") ? JSON.nullNode() : anvil.answerBetweenForks(method, params);
        anvil.fork(2, 1, random);
        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        awaitHealth(503);

        follower.close();
        feed.reportHead(dead, false);
        await().atMost(Child.PATIENCE).until(() -> !answers().ledgerLost());
        proxy.script = anvil::answer;
        second.status = () -> 503;
        followAt(proxy.url() + "," + second.url(), monitored());
        awaitStall("waiting to see which");
        awaitHealth(503);

        second.status = () -> 200;
        answers().assertCatchesUp();
        await().atMost(Child.PATIENCE).until(() -> !answers().ledgerLost());
    }

    /** A node that limits its rate holds the round for 41 s. A round that fails would raise the alarm in any case. */
    @Test
    void whileTheReadOfAForkLastsAnswersSaySo() throws Exception {
        anvil.mine(2, random);
        Child follower = follow();
        answers().awaitTip();
        proxy.script = (method, params) -> {
            if (method.equals("eth_getBlockReceipts")) {
                throw new RpcError(-32005, "rate limit reached");
            }
            return anvil.answerBetweenForks(method, params);
        };

        anvil.fork(2, 3, random);

        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        assertThat(feed.ledger().head().hash()).isNotEqualTo(Hash.parse(anvil.headHash()));
        assertThat(follower.output()).doesNotContainPattern("rate limit reached.*trying again");
        proxy.script = anvil::answer;
        answers().awaitTip();
        await().atMost(Child.PATIENCE).until(() -> !answers().ledgerLost());
    }

    @Test
    void whileAForksHeadersCannotBeReadAnswersSaySo() throws Exception {
        anvil.mine(2, random);
        Child follower = follow();
        answers().awaitTip();
        proxy.script = (method, params) -> {
            if (method.equals("eth_getBlockByHash")) {
                throw new RpcError(-32000, "no headers today");
            }
            return anvil.answerBetweenForks(method, params);
        };

        anvil.fork(2, 3, random);
        await().atMost(Child.PATIENCE).until(() -> follower.output().contains("no headers today"));

        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        proxy.script = anvil::answer;
        answers().awaitTip();
    }
}
