package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tipfleet.lab.fleet.Child;
import tools.jackson.databind.JsonNode;

/** Forks that the fleet follows. */
@Tag("tools")
class FollowerForksIT extends FollowerFixture {
    @BeforeEach
    void start() throws Exception {
        startWithFinalizedBlocks();
    }

    @Test
    void aForkIsCrossedInOneStepWithTheNodesMarks() throws Exception {
        follow();
        anvil.mine(5, random);
        answers().awaitTip();
        long epoch = epoch();

        proxy.status = () -> 503;
        anvil.fork(5, 6, random);
        proxy.status = () -> 200;
        answers().assertCatchesUp();

        assertThat(epoch()).isEqualTo(epoch + 1);
        for (String tag : List.of("safe", "finalized")) {
            JsonNode marked = JSON.readTree(
                    get(answers().url().resolve("/v1/blocks/" + tag)).body());
            assertThat(marked.at("/data/hash"))
                    .isEqualTo(anvil.call("eth_getBlockByNumber", tag, false).get("hash"));
        }
    }

    @Test
    void aForkToAHeadSevenLowerIsFollowed() throws Exception {
        follow();
        anvil.mine(8, random);
        answers().awaitTip();

        anvil.fork(8, 1, random);

        answers().assertCatchesUp();
    }

    @Test
    void theTipGoesBackAndForthBetweenTwoRivalsWithTheNode() throws Exception {
        Anvil rival = twin();
        follow();
        answers().awaitTip();
        anvil.fork(1, 1, random);
        answers().awaitTip();

        for (Anvil node : List.of(rival, anvil, rival)) {
            proxy.script = node::answer;

            new FleetAnswers(answers().url(), node, random).assertCatchesUp();
        }
    }

    @Test
    void aLongGapIsClosedInStridesThoughTheNodeForksMeanwhile() throws Exception {
        anvil.mine(90, random);
        AtomicInteger traces = new AtomicInteger();
        proxy.script = (method, params) -> {
            if (method.equals("debug_traceBlockByHash") && traces.incrementAndGet() == 40) {
                anvil.fork(5, 6, random);
            }
            return anvil.answer(method, params);
        };

        follow();
        await().atMost(Child.PATIENCE).until(() -> traces.get() > 40);

        answers().assertCatchesUp();
    }

    @Test
    void aForkDuringAReadCostsOnlyTheBlocksNearIt() throws Exception {
        Child first = follow();
        answers().awaitTip();
        first.close();
        anvil.mine(1, random);
        String oldest = anvil.headHash();
        anvil.mine(10, random);
        anvil.create(Evm.CREATE_CHILD);
        anvil.mine();
        String newest = anvil.headHash();
        AtomicInteger readsOfOldest = new AtomicInteger();
        AtomicBoolean forked = new AtomicBoolean();
        proxy.script = (method, params) -> {
            String block = params == null ? "" : params.path(0).stringValue("");
            if (method.equals("eth_getBlockReceipts") && block.equals(oldest) && forked.get()) {
                readsOfOldest.incrementAndGet();
            } else if (method.equals("debug_traceBlockByHash") && block.equals(newest) && !forked.getAndSet(true)) {
                anvil.fork(1, 2, random);
            }
            return anvil.answer(method, params);
        };

        follow();

        await().atMost(Child.PATIENCE).untilTrue(forked);
        answers().assertCatchesUp();
        assertThat(readsOfOldest).hasValue(0);
    }

    @Test
    void aFollowerWhoseLogNobodyReadsGoesOn() throws Exception {
        Process follower = EthereumPrograms.followerWithFullLog(fleet, proxy.url());
        try {
            for (int i = 0; i < 2; i++) {
                anvil.mine(1, random);
                answers().awaitTip();
            }
        } finally {
            follower.destroyForcibly().waitFor();
        }
    }

    private long epoch() throws Exception {
        return get(answers().url().resolve("/v1/tip"))
                .headers()
                .firstValueAsLong("Ledger-Epoch")
                .orElseThrow();
    }
}
