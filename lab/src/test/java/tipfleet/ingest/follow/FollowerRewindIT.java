package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.lab.fleet.Child;
import tipfleet.serving.http.Wire;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.node.NullNode;

/** Forks below the fleet's final height. */
@Tag("tools")
class FollowerRewindIT extends FollowerFixture {
    /** Give {@code -Dforks=17,40,400,1000} for deeper ones, which take minutes. */
    private static final String DEPTHS = System.getProperty("forks", "17,40");

    @Test
    void deepForksAreFollowedWithNoOperatorAndAStreamReportsEach() throws Exception {
        start(10_000);
        for (int depth : Stream.of(DEPTHS.split(",", -1)).map(Integer::valueOf).toList()) {
            String base = head();
            replace(0, depth);
            answers().awaitTip();
            String left = head();

            replace(depth, depth % 2 == 0 ? depth + 2 : depth - 2);

            answers().assertCatchesUp();
            assertThat(firstEventAfter(left)).containsEntry("event", "fork").containsEntry("id", base);
        }
        anvil.mine(2, random);
        answers().assertCatchesUp();
    }

    @Test
    void aForkWhileADeepBranchIsSentIsFollowedToo() throws Exception {
        start(10_000);
        replace(0, 20);
        answers().awaitTip();
        String end = Quantity.format(anvil.height() + 25);
        AtomicBoolean forked = new AtomicBoolean();
        proxy.script = (method, params) -> {
            // The follower asks for that height when it has sent all below it.
            if (method.equals("eth_getBlockByNumber")
                    && params.get(0).stringValue().equals(end)
                    && !forked.getAndSet(true)) {
                anvil.fork(5, 7, random);
            }
            return anvil.answer(method, params);
        };

        replace(20, 45);

        await().atMost(Child.PATIENCE).untilTrue(forked);
        answers().assertCatchesUp();
    }

    @Test
    void aForkPastFinalizedWaitsForAnOperatorAndAStreamOfTheOldBranchIsLost() throws Exception {
        start(2);
        String base = anvil.headHash();
        anvil.mine(20, random);
        answers().awaitTip();
        String left = head();

        anvil.fork(20, 21, random);
        await().atMost(Child.PATIENCE).until(answers()::ledgerLost);
        try (Child rewind = EthereumPrograms.rewind(fleet, "--to", base, "--past-finalized")) {
            rewind.awaitExit(0);
        }

        answers().assertCatchesUp();
        assertThat(firstEventAfter(left)).containsEntry("event", "lost");
        assertThat(firstEventAfter(head())).containsEntry("event", "tip");
    }

    @Test
    void aGapInAnvilsBranchIsNamedAndTheBranchIsFollowedOnceItIsWhole() throws Exception {
        start(10_000);
        replace(0, 20);
        answers().awaitTip();
        String gap = Quantity.format(anvil.height() - 18);
        proxy.script = (method, params) -> method.equals("eth_getBlockByNumber")
                        && params.get(0).stringValue().equals(gap)
                ? NullNode.getInstance()
                : anvil.answer(method, params);

        replace(20, 22);

        await().atMost(Child.PATIENCE)
                .pollInterval(Duration.ofSeconds(1))
                .until(this::alarms, said -> said.contains("roll it back below the gap"));
        proxy.script = anvil::answer;
        answers().assertCatchesUp();
    }

    @Test
    void aRestartedFollowerCrossesADeepForkWhileNoReplicaAnswers() throws Exception {
        anvil = startAnvil("--slots-in-an-epoch", "10000");
        startFleet(1);
        anvil.mine(23, random);
        try (Child _ = follow()) {
            answers().awaitTip();
        }
        fleet.node("replica-0").kill();
        replace(20, 21);

        follow();

        await().atMost(Child.PATIENCE)
                .until(() -> feed.ledger().head().hash().toString().equals(anvil.headHash()));
    }

    @Test
    void aNodeThatReturnsWhileItsForkIsSoughtLosesNoLedger() throws Exception {
        Anvil twin = startWithShortRival(20);
        Child follower = follow();
        answers().awaitTip();
        AtomicBoolean returned = new AtomicBoolean();

        // The search for the fork ends at the last shared block.
        proxy.script = (method, params) -> {
            boolean atBase = method.equals("eth_getBlockByNumber")
                    && params.get(0).stringValue().equals("0x3");
            returned.compareAndSet(false, atBase);
            return (returned.get() ? anvil : twin).answer(method, params);
        };
        await().atMost(Child.PATIENCE).untilTrue(returned);
        anvil.mine(1, random);

        answers().assertCatchesUp();
        assertThat(follower.output()).doesNotContain("The fleet rewinds");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReturnToALongBranchThatWasServedIsFollowed(int newBlocks) throws Exception {
        Anvil twin = startWithShortRival(45);
        follow();
        answers().awaitTip();
        proxy.script = twin::answer;
        new FleetAnswers(answers().url(), twin, random).awaitTip();

        anvil.mine(newBlocks, random);
        proxy.script = anvil::answer;

        answers().assertCatchesUp();
    }

    /** The slow node needs 7 s for the whole branch. */
    @ParameterizedTest
    @ValueSource(ints = {0, 350})
    void aReturnThatForksAtTheFinalHeightIsFollowedWithNoWarning(int millisForABlock) throws Exception {
        Anvil twin = startWithShortRival(20);
        follow();
        answers().awaitTip();
        proxy.script = twin::answer;
        new FleetAnswers(answers().url(), twin, random).awaitTip();

        anvil.mine(1, random);
        Set<String> read = ConcurrentHashMap.newKeySet();
        proxy.script = (method, params) -> {
            boolean whole = method.equals("eth_getBlockByHash") && params.get(1).asBoolean();
            if (whole && read.add(params.get(0).stringValue())) {
                synchronized (read) {
                    LockSupport.parkNanos(Duration.ofMillis(millisForABlock).toNanos());
                }
            }
            return anvil.answer(method, params);
        };

        await().atMost(Child.PATIENCE)
                .pollInterval(Duration.ofMillis(5))
                .failFast(
                        "the fleet warned that it had lost the ledger",
                        () -> answers().ledgerLost())
                .until(() -> feed.ledger().rewinding());
        answers().assertCatchesUp();
    }

    /** Returns a node with two blocks in place of that many. */
    private Anvil startWithShortRival(int depth) throws Exception {
        String[] options = {FIXED_GENESIS[0], FIXED_GENESIS[1], "--slots-in-an-epoch", "10000"};
        anvil = startAnvil(options);
        Anvil twin = startAnvil(options);
        Stream.of(anvil, twin).forEach(node -> node.mine(3, new Random(2)));
        startFleet(1);
        replace(0, depth);
        twin.mine(2, random);
        return twin;
    }

    private void start(int slotsInAnEpoch) throws Exception {
        anvil = startAnvil("--slots-in-an-epoch", Integer.toString(slotsInAnEpoch));
        startFleet(2);
        anvil.mine(3, random);
        follow();
    }

    /** Anvil's proofs get slower with each new account, so only every twentieth block of a long branch's middle has transactions. */
    private void replace(int depth, int blocks) {
        proxy.status = () -> 503;
        if (depth > 0) {
            anvil.fork(depth, 0, random);
        }
        for (int i = 0; i < blocks; i++) {
            if (i < 25 || i >= blocks - 25 || i % 20 == 0) {
                anvil.mine(1, random);
            } else {
                anvil.mine();
            }
        }
        proxy.status = () -> 200;
    }

    private String head() {
        return anvil.height() + ":" + anvil.headHash();
    }

    private Map<String, String> firstEventAfter(String block) {
        return await().atMost(Child.PATIENCE)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(
                        () -> {
                            try (Wire stream = new Wire(answers().url().getPort())) {
                                stream.send(Wire.request(
                                                "GET", "/v1/stream?after=" + block, "Accept: text/event-stream"))
                                        .readHead();
                                return stream.event();
                            }
                        },
                        event -> !event.get("event").equals("unavailable"));
    }
}
