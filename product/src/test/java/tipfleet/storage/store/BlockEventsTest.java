package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.storage.blockfile.BlockEvents;
import tipfleet.storage.blockfile.BlockEventsWriter;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.index.EntrySink;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.IndexPass;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.ParsedEvents;
import tipfleet.storage.index.ScannedTransaction;

/** A block's index of its logs and transfers, as format 3 stores it and as it is parsed from format 2. */
class BlockEventsTest {
    private final List<Integer> reads = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.TWO, FeatureLevel.THREE})
    void everyKeyFindsExactlyItsTransactions(int level) throws IOException {
        TokenLedger ledger = new TokenLedger();
        // The third block has no member.
        for (int size : List.of(0, 1, 300, 2_000)) {
            Block block = ledger.next(size);
            Map<EventKey, BitSet> expected = new HashMap<>();
            for (int i = 0; i < size; i++) {
                int index = i;
                Transaction each = block.transactions().get(i);
                EventKey.forEach(
                        block.ethereum().isEmpty() ? each.withoutEthereum() : each,
                        key -> expected.computeIfAbsent(key, _ -> new BitSet()).set(index));
            }
            BlockEvents events = ParsedEvents.of(file(block, level), () -> {});

            Map<EventKey, BitSet> listed = new HashMap<>();
            for (boolean bare : List.of(false, true)) {
                events.forEachKey(bare, (key, indexes) -> {
                    assertThat(events.candidates(key).stream())
                            .containsAll(IntStream.of(indexes.get()).boxed().toList());
                    assertThat(key.isBareTopic()).isEqualTo(bare);
                    assertThat(listed.put(key, events.transactions(List.of(key))))
                            .isNull();
                    assertThat(IntStream.of(indexes.get()).distinct().toArray())
                            .isEqualTo(listed.get(key).stream().toArray());
                });
            }

            assertThat(listed).isEqualTo(expected);
            assertThat(events.transactions(List.of(EventKey.transfers(new Address(9, 9, 9))))
                            .isEmpty())
                    .isTrue();
        }
    }

    /** Replicas of two releases cut the parts of one run, and a scan may go on in a copy that the other made. The digests are those of release 0.8.0. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.TWO, FeatureLevel.THREE})
    void theEntriesOfRunsAreThoseOfEarlierReleases(int level) throws IOException {
        BlockFile file = file(new TokenLedger().next(2_000), level);

        assertThat(List.of(entries(Indexes.EVENTS, file), entries(Indexes.ASSETS, file), entries(Indexes.TOTALS, file)))
                .containsExactly("0x7ea49050", "0x4dd21a57", "0x59ee5a3f");
    }

    @Test
    void theBytesOfVersionThreeNeverChange() {
        assertThat(EncodedBlock.of(new TokenLedger().next(300), FeatureLevel.THREE)
                        .info()
                        .digest())
                .hasToString("0x491d5d0fcf961d57166042e3edbd00907870d97d4e3858fc40dba33155ef088f");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40, 60, 300})
    void termsThatAreEachInSoManyTransactionsFitTheRoomThatIsSetAsideForThem(int each) throws IOException {
        Block block = new TokenLedger().next(1);
        BlockEventsWriter writer =
                new BlockEventsWriter(new BlockHeader(5, block.hash(), block.parent(), 0, 30_000), true);
        for (int i = 0; i < 30_000; i++) {
            String log = "{'address':'%s','topics':['%s']}"
                    .formatted(new Address(i % each, 0, 0), new Hash(i / each + 1, 0, 0, 0));
            writer.add(i, withLog(i, log));
        }

        assertThat(writer.inMemory()
                        .transactions(List.of(EventKey.logs(null, 0, new Hash(7, 0, 0, 0))))
                        .cardinality())
                .isEqualTo(each);
    }

    @Test
    void aTopicOfABusyBlockIsFoundInOneSmallRead() throws IOException {
        BlockEvents events = busyBlock(i -> "{'topics':['%s']}".formatted(new Hash(i, 0, 0, 0)));

        BitSet found = events.transactions(List.of(EventKey.logs(null, 0, new Hash(12_345, 0, 0, 0))));

        assertThat(found.stream()).containsExactly(12_345);
        assertThat(reads).singleElement().matches(bytes -> bytes < 2_000);
    }

    @Test
    void aCommonEventOfARareContractIsFoundWithoutReadingAllOfThatEvent() throws IOException {
        BlockEvents events = busyBlock(
                i -> "{'address':'%s','topics':['%s']}".formatted(new Address(i, 0, 0), TokenLedger.TRANSFER));

        BitSet found = events.candidates(EventKey.logs(new Address(12_345, 0, 0), 0, Hash.parse(TokenLedger.TRANSFER)));

        assertThat(found.stream()).containsExactly(12_345);
        assertThat(reads).allMatch(bytes -> bytes < 2_000);
    }

    /** Each of its transactions has one log. Only later reads are noted. */
    private BlockEvents busyBlock(IntFunction<String> log) throws IOException {
        Block block = new TokenLedger().next(0);
        List<Transaction> all = IntStream.range(0, 20_000)
                .mapToObj(i -> withLog(i, log.apply(i)))
                .toList();
        Block busy = new Block(5, block.hash(), block.parent(), 0, all, List.of(), block.ethereum());
        BlockEvents events = file(busy, FeatureLevel.THREE).loadEvents(ByteBuffer::allocate);
        reads.clear();
        return events;
    }

    private static Transaction withLog(int number, String log) {
        return new Transaction(
                new Hash(1, 1, 1, number),
                new Address(1, 1, 1),
                null,
                Amount.ZERO,
                Amount.ZERO,
                0,
                false,
                Bytes.EMPTY,
                RpcFixture.bytes("{'logs':[" + log + "]}"),
                List.of());
    }

    private static String entries(Index kind, BlockFile file) throws IOException {
        List<String> all = new ArrayList<>();
        IndexPass pass = new IndexPass(() -> {});
        kind.extract(pass, new EntrySink() {
            @Override
            public void add(byte[] key, int keyAt, int index, byte[] value, int valueAt, int valueLength) {
                all.add(Hex.format(Arrays.copyOfRange(key, keyAt, keyAt + kind.keyBytes())) + " " + index + " "
                        + Hex.format(Arrays.copyOfRange(value, valueAt, valueAt + valueLength)));
            }

            @Override
            public void addTransaction(byte[] key, int keyAt, ScannedTransaction transaction, int copies) {
                throw new AssertionError("these indexes point to no transaction");
            }
        });
        pass.run(file);
        return Hash.sha256(all.stream()
                        .sorted()
                        .map(line -> RpcFixture.bytes(line).array())
                        .toList())
                .abbreviated();
    }

    @Test
    void oldBlocksThatWouldNotFitTheHeapTogetherAreParsedInTurn() throws Exception {
        EncodedBlock small = EncodedBlock.of(new TokenLedger().next(1), FeatureLevel.TWO);
        BlockInfo asIfLarge = new BlockInfo(
                small.info().header(),
                Runtime.getRuntime().maxMemory() / 4,
                small.info().digest());
        BlockFile file = new BlockFile(
                asIfLarge,
                (position, into) -> small.bytes().get((int) position, into, 0, (int)
                        Math.min(into.length, small.info().sizeBytes() - position)));
        FutureTask<BlockEvents> second = new FutureTask<>(() -> ParsedEvents.of(file, () -> {}));

        ParsedEvents.of(file, () -> {
            Thread thread = Thread.ofPlatform().start(second);
            while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
                LockSupport.parkNanos(1_000_000);
            }
            assertThat(second).isNotDone();
        });

        assertThat(second.get().hasMembers()).isTrue();
    }

    private BlockFile file(Block block, int level) {
        EncodedBlock encoded = EncodedBlock.of(block, level);
        return new BlockFile(encoded.info(), (position, into) -> {
            reads.add(into.length);
            encoded.bytes().get((int) position, into);
        });
    }
}
