package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.testing.CrashableDisk;
import tipfleet.testing.Mutant;
import tipfleet.testing.Mutant.Edit;

/** The store against {@link ListLedger}, over random fork trees, sealing, restarts and power cuts at any step of a write. */
class StoreModelTest {
    private static final int STEPS = 110;

    @Property(tries = 12, seed = "20270105", shrinking = ShrinkingMode.OFF)
    void everySnapshotEqualsTheModelWhateverHappensToTheStore(@ForAll long seed) {
        new Story().accept(seed);
    }

    @Example
    void readingRunsThatAreNewerThanTheSnapshotIsCaught() {
        assertCaught(new Edit(
                "storage.store.ChainSnapshot",
                "Math.min(finalHeight, QueryReads.sealedHeight(sealed.catalog().topHeight()))",
                "QueryReads.sealedHeight(sealed.catalog().topHeight())"));
    }

    @Example
    void aBalanceFromAboveTheHeightThatWasAskedIsCaught() {
        assertCaught(new Edit("storage.store.SealedHistory", "state.height() > height", "false"));
    }

    private static void assertCaught(Edit bug) {
        LongConsumer story = new Mutant(List.of(bug)).instantiate(Story.class);

        assertThatThrownBy(() -> LongStream.range(0, 12).forEach(story))
                .isInstanceOf(AssertionError.class)
                .hasStackTraceContaining(ListLedger.class.getName());
    }

    private static final class Story implements LongConsumer {
        @Override
        public void accept(long seed) {
            try {
                tell(seed);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static void tell(long seed) throws IOException {
            Path scratch = Files.createTempDirectory("store-model");
            try (Trial run = new Trial(seed, scratch)) {
                for (int step = 0; step < STEPS; step++) {
                    run.step();
                }
                run.checkEveryStoredBlockDecodes();
            } finally {
                Folders.delete(scratch);
            }
        }
    }

    private record Pin(Snapshot snapshot, ListLedger model) {}

    private static final class Trial implements AutoCloseable {
        private final Random random;
        private final RandomBlocks names;
        private final CrashableDisk disk;
        private final Archive archive = Archives.inMemory();
        private final long firstHeight;
        private final Map<Hash, Block> known = new LinkedHashMap<>();
        private final List<Block> open = new ArrayList<>();
        private final Set<Hash> stored = new HashSet<>();
        private final Set<Hash> discarded = new HashSet<>();
        private final List<Settled> log = new ArrayList<>();
        private final List<Pin> pins = new ArrayList<>();
        private Hash top = Stores.ORIGIN;

        private BlockStore store;

        Trial(long seed, Path scratch) throws IOException {
            this.random = new Random(seed);
            this.names = new RandomBlocks(seed, 12, 200).withTransfers();
            this.disk = new CrashableDisk(scratch);
            this.firstHeight = pick(List.of(0L, 1L, 19_000_000L, Long.MAX_VALUE - 1000));
            this.store = open();
        }

        void step() throws IOException {
            int choice = random.nextInt(23);
            if (choice < 8 || open.isEmpty()) {
                publish();
            } else if (choice < 10) {
                add(pick(open));
            } else if (choice < 15) {
                finalizeOneHeight();
            } else if (choice < 18) {
                pin();
            } else if (choice < 19) {
                close();
                store = open();
            } else if (choice < 21) {
                Stores.work(store);
            } else if (choice < 22) {
                crash(() -> Stores.work(store), 60);
            } else if (!pins.isEmpty()) {
                Pin pin = pins.remove(random.nextInt(pins.size()));
                check(pin);
                pin.snapshot().close();
            }
            checkHoldings();
        }

        private void publish() throws IOException {
            int size = random.nextInt(4) == 0 ? 60 + random.nextInt(120) : random.nextInt(8);
            Block block = open.isEmpty() || random.nextInt(8) == 0
                    ? names.block(topHeight() + 1, top, size)
                    : names.child(random.nextInt(4) == 0 ? pick(open) : open.getLast(), size);
            known.put(block.hash(), block);
            open.add(block);
            if (random.nextInt(5) > 0) {
                add(block);
            }
        }

        private void add(Block block) throws IOException {
            if (random.nextInt(12) > 0) {
                Stores.add(store, block);
                stored.add(block.hash());
                return;
            }
            crash(() -> Stores.add(store, block), 10);
            if (store.has(block.hash())) {
                stored.add(block.hash());
            }
        }

        /** One child of the top becomes final. Each block of the other branches is archived or forgotten. */
        private void finalizeOneHeight() throws IOException {
            Block winner = chainTo(pick(open)).stream()
                    .filter(block -> block.parent().equals(top))
                    .findFirst()
                    .orElseThrow();
            settle(winner, false);
            top = winner.hash();
            for (Block block : List.copyOf(open)) {
                if (!chainTo(block).contains(winner)) {
                    if (isPinned(block) || random.nextBoolean()) {
                        settle(block, true);
                    } else {
                        store.discard(block.hash());
                        stored.remove(block.hash());
                        discarded.add(block.hash());
                        open.remove(block);
                    }
                }
            }
        }

        private void settle(Block block, boolean abandoned) throws IOException {
            while (!stored.contains(block.hash())) {
                add(block);
            }
            Settled entry = new Settled(log.size(), EncodedBlock.of(block).info(), abandoned);
            if (random.nextInt(6) == 0) {
                crash(() -> store.settle(entry), 6);
            }
            if (store.settledCount() == entry.sequence()) {
                store.settle(entry);
            }
            log.add(entry);
            open.remove(block);
        }

        /** Restarts after a power cut at one of the write's first changes, or just after it. */
        private void crash(Stores.Action write, int changes) throws IOException {
            releasePins();
            disk.losePowerAfter(random.nextInt(changes));
            try {
                write.run();
            } catch (IOException e) {
                assertThat(disk.hasLostPower()).isTrue();
            }
            store.close();
            disk.crash(random);
            store = open();
            // Deletions are not synced, so discarded blocks may be back.
            for (Hash hash : discarded) {
                store.discard(hash);
            }
        }

        private BlockStore open() throws IOException {
            return Stores.open(disk.root(), Stores.TINY, archive, () -> {});
        }

        private void pin() {
            Block block = random.nextInt(8) == 0 && known.containsKey(top) ? known.get(top) : pick(open);

            Snapshot snapshot = store.pin(block.hash());
            assertThat(snapshot != null).isEqualTo(isHeld(block));
            if (snapshot != null) {
                pins.add(new Pin(snapshot, new ListLedger(chainTo(block))));
                check(pins.getLast());
            }
        }

        private void check(Pin pin) {
            pin.model()
                    .checks(pin.snapshot(), names, known.values(), random)
                    .forEach(check -> Stores.waiting(check).run());
        }

        private void checkHoldings() throws IOException {
            assertThat(store.settledCount()).isEqualTo(log.size());
            int sealed = (int) store.inventory().sealedCount();
            assertThat(store.settled(sealed, Integer.MAX_VALUE)).isEqualTo(log.subList(sealed, log.size()));
            assertThat(store.inventory().damaged()).isEmpty();
            log.forEach(entry -> Stores.waiting(() ->
                            assertThat(store.settled(entry.block().hash())).isEqualTo(entry))
                    .run());
            assertThat(store.inventory().unsettled().stream().map(BlockInfo::hash))
                    .containsExactlyInAnyOrderElementsOf(open.stream()
                            .map(Block::hash)
                            .filter(stored::contains)
                            .toList());
            for (Block block : known.values()) {
                if (log.subList(0, sealed).stream()
                        .noneMatch(entry -> entry.block().hash().equals(block.hash()))) {
                    assertThat(store.has(block.hash())).isEqualTo(stored.contains(block.hash()));
                }
                assertThat(Stores.holds(store, block.hash())).isEqualTo(isHeld(block));
            }
        }

        void checkEveryStoredBlockDecodes() throws IOException {
            for (Hash hash : stored) {
                assertThat(BlockExport.from(disk.root(), archive).block(hash)).isEqualTo(known.get(hash));
            }
        }

        private boolean isHeld(Block block) {
            return block.hash().equals(top)
                    || (open.contains(block) && chainTo(block).stream().allMatch(each -> stored.contains(each.hash())));
        }

        private boolean isPinned(Block block) {
            return pins.stream().anyMatch(pin -> pin.model().chain().contains(block));
        }

        private List<Block> chainTo(Block tip) {
            List<Block> chain = new ArrayList<>();
            for (Block block = tip; block != null; block = known.get(block.parent())) {
                chain.addFirst(block);
            }
            return chain;
        }

        private long topHeight() {
            return known.containsKey(top) ? known.get(top).height() : firstHeight - 1;
        }

        private <T> T pick(List<T> items) {
            return items.get(random.nextInt(items.size()));
        }

        /** Old pins must still show what they showed, whatever has settled since. */
        @Override
        public void close() {
            try {
                releasePins();
            } finally {
                store.close();
            }
        }

        private void releasePins() {
            while (!pins.isEmpty()) {
                Pin pin = pins.removeLast();
                check(pin);
                pin.snapshot().close();
            }
        }
    }
}
