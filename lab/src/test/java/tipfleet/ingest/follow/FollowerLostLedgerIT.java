package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.lab.fleet.Child;

/** The node leaves the head for a block that the fleet cannot make its tip. */
@Tag("tools")
class FollowerLostLedgerIT extends FollowerFixture {
    @BeforeEach
    void start() throws Exception {
        startWithFinalizedBlocks();
    }

    @Test
    void whileTheNodeIsBelowAnAbandonedTipQueriesAreRefusedAndTheFollowerIsUnready() throws Exception {
        Child follower = follow(monitored());
        Anvil below = twin();
        anvil.mine(1, random);
        answers().awaitTip();
        anvil.fork(2, 2, random);
        answers().awaitTip();

        proxy.script = below::answer;
        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        awaitHealth(503);

        proxy.script = anvil::answer;
        await().atMost(Child.PATIENCE).until(() -> !answers().ledgerLost());
        awaitHealth(200);

        proxy.script = below::answer;
        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        follower.close();
        followAt(second.url());
        await().atMost(Child.PATIENCE).until(() -> !answers().ledgerLost());
    }

    @Test
    void aReturnToABlockThatSettledAsAbandonedRaisesTheAlarm() throws Exception {
        follow();
        answers().awaitTip();
        Anvil left = twin();
        anvil.fork(1, 20, random);
        answers().awaitTip();

        proxy.script = left::answer;

        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        proxy.script = anvil::answer;
        await().atMost(Child.PATIENCE).until(() -> !answers().ledgerLost());
    }

    @Test
    void afterARollbackWithNoNewBlockAnswersSaySoUntilThereIsOne() throws Exception {
        follow(monitored());
        anvil.mine(3, random);
        answers().awaitTip();

        anvil.call("anvil_rollback", 2);

        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        awaitHealth(503);
        anvil.mine(1, random);
        answers().assertCatchesUp();
        await().atMost(Child.PATIENCE).until(() -> !answers().ledgerLost());
    }

    @Test
    void aDeepForkThatCannotBeReadRaisesTheFleetsAlarmThoughTheNodeHasDroppedItsFirstBlocks() throws Exception {
        Child follower = follow();
        for (int i = 0; i < 3; i++) {
            anvil.mine(10, random);
            answers().awaitTip();
        }
        String served = anvil.headHash();
        proxy.script = (method, params) -> {
            if (method.equals("eth_getBlockByNumber")
                    && params.get(0).stringValue().equals("0x0")) {
                throw new RpcError(4444, "pruned history unavailable");
            } else if (method.equals("eth_getBalance")) {
                throw new RpcError(-32000, "missing trie node");
            }
            return anvil.answer(method, params);
        };

        anvil.call("anvil_reorg", 20, List.of());

        await().atMost(Child.PATIENCE).until(() -> alarms().contains("forks below the final height"));
        await().atMost(Child.PATIENCE).until(() -> follower.output().contains("missing trie node"));
        assertThat(feed.ledger().head().hash()).hasToString(served);
        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        follower.close();
        followAt(second.url());
        answers().awaitTip();
    }
}
