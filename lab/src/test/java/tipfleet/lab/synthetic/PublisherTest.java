package tipfleet.lab.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tipfleet.lab.load.Progress;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;

@Timeout(60)
class PublisherTest {
    private static final LedgerSettings SETTINGS =
            LedgerSettings.of(3, 2000, Duration.ofMillis(1)).withForkPercent(30);
    private static final Publisher.Listener NOBODY = new Publisher.Listener() {};

    private final FakeFeed feed = new FakeFeed();

    @Test
    void aSecondPublisherCarriesOnWhereTheFirstStopped() throws Exception {
        publish(SETTINGS, 20);
        publish(SETTINGS, 30);

        assertThat(feed.registered()).isEqualTo(firstBlocks(50));
    }

    @Test
    void itOutlastsAFeedThatIsBusyOrAway() throws Exception {
        feed.failuresLeft = 4;

        publish(SETTINGS, 10);

        assertThat(feed.registered()).isEqualTo(firstBlocks(10));
    }

    @Test
    void blocksThatTheFeedLostBeforeTheyWereTheTipArePostedAgain() throws Exception {
        feed.holdTip();
        try (var publisher = Publisher.start(SETTINGS, feed, 10, NOBODY)) {
            await().until(() -> feed.registered().size() == 10);
            assertThat(publisher.finished()).isNotDone();

            feed.wipeAndReleaseTip();
            publisher.await();
        }

        assertThat(feed.progress().missing()).isEmpty();
        assertThat(feed.registered()).isEqualTo(firstBlocks(10));
    }

    @Test
    void servedBlocksThatTheFleetLostArePostedAgainHoweverOld() throws Exception {
        try (var _ = Publisher.start(SETTINGS, feed, Publisher.ENDLESS, NOBODY)) {
            await().until(() -> feed.registered().size() > 400);

            feed.lose(2, 5);

            await().until(() -> feed.progress().missing().isEmpty());
        }
    }

    @Test
    void onlyTheLastBlockOfAForkBecomesTheHead() throws Exception {
        publish(SETTINGS, 50);

        List<SyntheticBlock> ledger =
                Stream.generate(new SyntheticLedger(SETTINGS)::next).limit(50).toList();
        List<BlockHeader> lastOfEachBurst = IntStream.range(0, 50)
                .filter(i -> i == 49 || !ledger.get(i + 1).delay().isZero())
                .mapToObj(i -> ledger.get(i).header())
                .toList();
        assertThat(feed.heads).isEqualTo(lastOfEachBurst).hasSizeLessThan(45);
    }

    @Test
    void blocksThatTheCoordinatorsForgotArePostedAgain() throws Exception {
        feed.holdTip();
        try (var publisher = Publisher.start(SETTINGS, feed, 10, NOBODY)) {
            await().until(() -> feed.registered().size() == 10);

            feed.forgetAllBut(4);
            publisher.await();
        }

        assertThat(feed.registered()).isEqualTo(firstBlocks(10));
    }

    @Test
    void aLimitOnTheWholeLedgerCountsTheBlocksOfEarlierRuns() throws Exception {
        publish(SETTINGS, 4);

        for (int run = 0; run < 2; run++) {
            try (var publisher = Publisher.startUpTo(SETTINGS, feed, 10, NOBODY)) {
                publisher.await();
            }
        }

        assertThat(feed.registered()).isEqualTo(firstBlocks(10));
    }

    @Test
    void anotherLedgerIsNeverAddedToAFleet() throws Exception {
        publish(SETTINGS, 3);

        assertThatThrownBy(() -> publish(SETTINGS.withAccounts(999), 3))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining(SETTINGS.toString());
        assertThat(feed.registered()).hasSize(3);
    }

    private void publish(LedgerSettings settings, int blocks) throws InterruptedException {
        try (var publisher = Publisher.start(settings, feed, blocks, NOBODY)) {
            publisher.await();
        }
    }

    private static List<Block> firstBlocks(int count) {
        return Stream.generate(new SyntheticLedger(SETTINGS)::next)
                .limit(count)
                .map(SyntheticBlock::toBlock)
                .toList();
    }

    /** Its head is the tip at once, unless the tip is held or bytes are missing. */
    private static final class FakeFeed implements Destination {
        private final List<Block> blocks = new ArrayList<>();
        private final List<Hash> missing = new ArrayList<>();
        private final List<BlockHeader> heads = new ArrayList<>();
        private boolean held;
        private int failuresLeft;

        synchronized List<Block> registered() {
            return List.copyOf(blocks);
        }

        synchronized void forgetAllBut(int count) {
            blocks.subList(count, blocks.size()).clear();
            heads.retainAll(blocks.stream().map(Block::header).toList());
            held = false;
        }

        synchronized void lose(int... sequences) {
            IntStream.of(sequences).forEach(i -> missing.add(blocks.get(i).hash()));
        }

        synchronized void holdTip() {
            held = true;
        }

        synchronized void wipeAndReleaseTip() {
            blocks.forEach(block -> missing.add(block.hash()));
            held = false;
        }

        @Override
        public void postDeep(List<Block> branch) {
            throw new AssertionError("this ledger has no deep forks");
        }

        @Override
        public synchronized Progress progress() {
            Optional<BlockHeader> head = heads.reversed().stream().findFirst();
            return new Progress(head, held || !missing.isEmpty() ? Optional.empty() : head, List.copyOf(missing));
        }

        @Override
        public synchronized Duration post(Block block, PostTerms placement) throws IOException {
            if (blocks.size() == 5 && failuresLeft-- > 0) {
                throw new IOException("the fleet is too far behind");
            }
            missing.remove(block.hash());
            if (!blocks.contains(block)) {
                if (!blocks.isEmpty() && blocks.stream().map(Block::hash).noneMatch(block.parent()::equals)) {
                    throw new IOException("the parent is unknown");
                }
                if (placement.after() != null
                        && !placement.after().equals(heads.getLast().hash())) {
                    throw new IOException("the head has moved");
                }
                blocks.add(block);
                if (!placement.staged()) {
                    heads.add(block.header());
                }
            }
            return Duration.ZERO;
        }
    }
}
