package tipfleet.storage.needs;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedMembers;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunFormat;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SettledRecord;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.run.WrittenParts;
import tipfleet.storage.run.WrittenParts.Keyed;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.search.Supply;
import tipfleet.storage.search.Supply.Failure;

/** A gateway's meeter over an archive with one old transaction. Needs and supplies go through their encoding, as on a link. */
class NeedMeeterTest {
    private static final Shards SHARDS = new Shards(1);
    private static final long HEIGHT = 5;
    private static final int BRANCH = 3;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final InetAddress CLIENT = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress OTHER_CLIENT = InetAddress.ofLiteral("192.0.2.2");
    private static final long BUDGET_BYTES = 1 << 20;

    private final FakeObjectStore bucket = new FakeObjectStore();
    private final LongAdder reads = new LongAdder();
    private final FakeKeepers keepers = new FakeKeepers();
    private RangeReader archive = bucket::read;
    private final NeedMeeter meeter =
            new NeedMeeter(new ArchiveReads(range -> archive.read(range), null, 1 << 20, reads), true, BUDGET_BYTES);

    @TempDir
    private Path folder;

    private final ArchivedRuns runs = new ArchivedRuns(bucket);
    private final NeedSource replicasOwn =
            NeedMeeter.ofReplica(PeerSearch.NONE, () -> Duties.UNKNOWN, runs, bucket, reads);

    private History history;

    @BeforeEach
    void archiveAHistory() throws IOException {
        history = new History(1);
    }

    @Test
    void oneNeedBringsABasesEntryItsHeaderAndNoMoreThanTheTransactionsBytes() throws IOException {
        Supply.BaseHead supply = (Supply.BaseHead) meet(history.inBase());

        assertThat(supply.head().newest()).extracting(RunEntry::height).containsExactly(HEIGHT);
        assertThat(supply.extras().headers()).containsExactly(history.header);
        Supply.Span span = supply.extras().spans().getFirst();
        assertThat(span.bytes().length()).isLessThan(Need.SHORTEST_RANGE_BYTES / 2);
        var file = new BlockFile(
                history.info, (_, into) -> System.arraycopy(span.bytes().array(), 0, into, 0, into.length));
        assertThat(file.transaction((int) span.position()).hash()).isEqualTo(history.transaction);
    }

    @Test
    void anOldHeaderComesFromItsOwnerOnTheAskersBranchAndThenFromTheCache() {
        keepers.owners = List.of("owner");
        keepers.answer = (_, _) -> new Findings(List.of(history.record()), -1);

        meet(history.inBase());
        Supply.BaseHead again = (Supply.BaseHead) meet(history.inBase());

        assertThat(again.extras().headers()).containsExactly(history.header);
        assertThat(keepers.asked).extracting(Search::branch).containsExactly(BRANCH);
        assertThat(reads.sum()).as("the base of hashes and the block, twice").isEqualTo(4);
    }

    @Test
    void afterARestoreTheSameHeightGetsTheHeaderOfTheNewHistory() throws IOException {
        meet(history.inBase());
        History restored = new History(2);

        assertThat(((Supply.BaseHead) meet(restored.inBase())).extras().headers())
                .containsExactly(restored.header)
                .doesNotContain(history.header);
    }

    @Test
    void aSequelThatFailsIsLeftOutAndTheEntriesStillCome() {
        bucket.refuse(key -> key.contains("BLOCKS"));

        Supply.BaseHead supply = (Supply.BaseHead) meet(history.inBase());

        assertThat(supply.head().newest()).hasSize(1);
        assertThat(supply.extras()).isEqualTo(Supply.Extras.NONE);
    }

    @Test
    void aPartsDirectoryIsReadOnlyOnce() {
        meet(history.headerInBase());
        reads.reset();

        assertThat(((Supply.BaseHead) meet(history.headerInBase())).head().newest())
                .containsExactly(history.record());
        assertThat(reads.sum()).isEqualTo(1);
    }

    @Test
    void aDamagedPartGoesBackToTheReplicaAndNothingOfItStaysCachedOnceItIsMended() throws IOException {
        bucket.setDamaging(true);
        assertThat(meet(history.headerInBase())).isEqualTo(Failure.DECLINED);
        assertThat(atReplica(history.headerInBase())).containsOnly(Failure.SUSPECT);

        bucket.setDamaging(false);
        assertThat(((Supply.BaseHead) meet(history.headerInBase())).head().newest())
                .containsExactly(history.record());
    }

    @Test
    void aMissingPartOrBlockGoesBackToTheReplicaAndIsNeverAnEmptyResult() {
        bucket.wipe();

        assertThat(meet(List.of(history.inBase(), history.range(false)))).containsOnly(Failure.DECLINED);
        assertThat(atReplica(history.inBase(), history.range(false))).containsOnly(Failure.MISSING);
    }

    @Test
    void aSequelLeavesOutATransactionThatFailsItsCheck() {
        keepers.hosts = List.of("host");
        keepers.answer = (_, _) ->
                new Findings(List.of(new RunEntry(HEIGHT, 0, Bytes.wrap(new byte[Need.SHORTEST_RANGE_BYTES]))), -1);

        assertThat(((Supply.BaseHead) meet(history.inBase())).extras())
                .isEqualTo(new Supply.Extras(List.of(history.header), List.of()));
    }

    @Test
    void aGatewayLeavesToTheReplicaWhatTheArchiveWillNotGiveIt() {
        bucket.setAway(true);

        assertThat(meet(List.of(history.inBase(), history.range(false), new Need.Bundle(31))))
                .containsOnly(Failure.DECLINED);
    }

    @Test
    void anOutageMakesAReplicaSuspectNoPart() {
        bucket.setAway(true);

        assertThat(atReplica(history.inBase())).containsExactly(Failure.UNAVAILABLE);
        assertThat(runs.takeSuspects()).isEmpty();
    }

    @Test
    void aReadThatRunsOutOfTimeIsUnavailableAndIsNotPassedToTheReplica() {
        bucket.setDelay(PATIENCE);

        assertThat(meeter.meet(
                                List.of(history.inBase()),
                                keepers,
                                CLIENT,
                                Deadline.after(Duration.ofMillis(50)).nanos())
                        .join())
                .containsExactly(Failure.UNAVAILABLE);
    }

    @Test
    void ownersThatAreSilentOrAbsentProveNothing() {
        Supply.Entries supply = (Supply.Entries) meet(new Need.AtOwners(history.search, true, null, null));

        assertThat(supply.findings().complete(history.search)).isFalse();
    }

    @Test
    void theBaseBelowTheOwnersRunsComesWithTheirFindingsUnlessItCannotBeRead() {
        Need need = new Need.AtOwners(history.search, false, null, history.inBase());

        assertThat(((Supply.WithHead) meet(need)).ahead().extras().spans()).hasSize(1);
        bucket.setAway(true);
        assertThat(meet(need)).isInstanceOf(Supply.Entries.class);
    }

    @Test
    void aSearchThatTheOwnersSettleDoesNotWaitForTheBase() {
        var hanging = new CompletableFuture<Optional<byte[]>>();
        archive = _ -> hanging;
        keepers.owners = List.of("owner");
        keepers.answer = (_, _) -> new Findings(List.of(history.record()), -1);

        assertThat(start(List.of(new Need.AtOwners(history.search, false, null, history.inBase())), CLIENT))
                .isCompletedWithValueMatching(met -> met.getFirst() instanceof Supply.Entries);
        assertThat(hanging).isCancelled();
    }

    @Test
    void aMissingBundleIsEmpty() throws IOException {
        bucket.put(ArchivedMembers.key(31), new byte[] {7}, PATIENCE);

        assertThat(meet(new Need.Bundle(31))).isEqualTo(new Supply.Content(Bytes.wrap(new byte[] {7})));
        assertThat(meet(new Need.Bundle(63))).isEqualTo(new Supply.Content(Bytes.EMPTY));
    }

    @Test
    void afterDamageEachHostIsToldOnceAndTheBlockIsReadInTheArchive() {
        Bytes damaged = Bytes.wrap(new byte[100]);
        keepers.hosts = List.of("first", "second");
        keepers.answer = (_, _) -> new Findings(List.of(new RunEntry(HEIGHT, 0, damaged)), -1);
        assertThat(meet(history.range(false))).isEqualTo(new Supply.Content(damaged));
        keepers.asked.clear();

        assertThat(List.of(meet(history.range(true)), meet(history.range(true))))
                .containsOnly(Failure.DECLINED);
        Supply sound = new Supply.Content(Bytes.wrap(Arrays.copyOf(history.bytes, 100)));
        assertThat(atReplica(history.range(true))).containsExactly(sound);
        assertThat(meet(history.range(false))).as("for another replica").isEqualTo(sound);
        assertThat(keepers.asked).hasSize(2);
    }

    @Test
    void aClientThatFillsTheMemoryForReadsLeavesRoomForAnotherAndForOwners() {
        List<CompletableFuture<Optional<byte[]>>> held = holdReads();
        List<Need> many =
                Collections.nCopies(NeedSource.MOST_NEEDS, new Need.BlockRange(history.info, 0, 16 << 10, false));
        CompletableFuture<List<Supply>> greedy = start(many, CLIENT);
        assertThat(held).hasSize((int) (BUDGET_BYTES / (16 << 10)));
        archive = bucket::read;

        assertThat(meet(history.range(false))).isEqualTo(Failure.UNAVAILABLE);
        assertThat(meet(new Need.AtOwners(history.search, false, null, null))).isInstanceOf(Supply.Entries.class);
        assertThat(start(List.of(history.range(false)), OTHER_CLIENT).join())
                .hasOnlyElementsOfType(Supply.Content.class);

        greedy.cancel(false);
        assertThat(held).allMatch(CompletableFuture::isCancelled);
        assertThat(meet(history.range(false))).isInstanceOf(Supply.Content.class);
    }

    @Test
    void theQueryThatAsksIsNotChargedForThePagesThatASearchSkims() {
        meet(history.headerInBase());
        LongAdder charged = new LongAdder();

        Supply supply = new ReadMeter() {
            @Override
            protected void charged(long bytes) {
                charged.add(bytes);
            }
        }.measure(() -> meet(history.headerInBase()));

        assertThat(supply).isInstanceOf(Supply.BaseHead.class);
        assertThat(charged.sum()).isZero();
    }

    private List<CompletableFuture<Optional<byte[]>>> holdReads() {
        List<CompletableFuture<Optional<byte[]>>> held = new ArrayList<>();
        archive = _ -> {
            held.add(new CompletableFuture<>());
            return held.getLast();
        };
        return held;
    }

    private List<Supply> atReplica(Need... needs) {
        return replicasOwn
                .meet(List.of(needs), CLIENT, Deadline.after(PATIENCE).nanos())
                .join();
    }

    private Supply meet(Need need) {
        return meet(List.of(need)).getFirst();
    }

    private List<Supply> meet(List<Need> needs) {
        ByteBuf link = Unpooled.buffer();
        NeedFrames.writeNeeds(link, needs);
        List<Need> arrived = NeedFrames.readNeeds(link);
        assertThat(arrived).isEqualTo(needs);
        NeedFrames.writeSupplies(link, start(arrived, CLIENT).join());
        return NeedFrames.readSupplies(link);
    }

    private CompletableFuture<List<Supply>> start(List<Need> needs, InetAddress client) {
        return meeter.meet(needs, keepers, client, Deadline.after(PATIENCE).nanos());
    }

    private static final class FakeKeepers implements Keepers {
        final List<Search> asked = new CopyOnWriteArrayList<>();
        List<String> owners = List.of();
        List<String> hosts = List.of();
        BiFunction<List<String>, Search, Findings> answer = (_, search) -> Findings.none(search);

        @Override
        public List<String> holders(Index kind, long point) {
            return owners;
        }

        @Override
        public List<String> hosts(int slot) {
            return hosts;
        }

        @Override
        public CompletableFuture<Findings> ask(List<String> replicas, Search search) {
            asked.add(search);
            return CompletableFuture.completedFuture(answer.apply(replicas, search));
        }
    }

    /** One block in the archive, with bases of its header and of its first transaction. */
    private final class History {
        final BlockInfo info;
        final byte[] bytes;
        final Settled header;
        final Hash transaction;
        final Search search;
        final SortedRun hashes;
        final SortedRun headers;

        History(int seed) throws IOException {
            Block block = new RandomBlocks(seed, 50, 500).block(HEIGHT, new Hash(0, 0, 0, seed), 200);
            EncodedBlock encoded = EncodedBlock.of(block);
            info = encoded.info();
            bytes = new byte[encoded.bytes().remaining()];
            encoded.bytes().get(bytes);
            header = new Settled(HEIGHT, info, false);
            transaction = block.transactions().getFirst().hash();
            search = new Search(Indexes.TRANSACTIONS, RunKey.of(SHARDS, transaction), ScanRange.down(9, 0, 1), BRANCH);
            hashes = new SortedRun(Indexes.TRANSACTIONS.base(), 0, 9, seed, 0, RunFormat.hashed(1, 25));
            headers = new SortedRun(Indexes.BLOCKS.base(), 0, 9, seed, 0, RunFormat.unfiltered(1000));

            int position = new BlockFile(info, (at, into) -> System.arraycopy(bytes, (int) at, into, 0, into.length))
                    .position(0);
            byte[] pointer = ByteBuffer.allocate(Integer.BYTES).putInt(position).array();
            upload(hashes, new Keyed(search.key(), new RunEntry(HEIGHT, 0, Bytes.wrap(pointer))));
            upload(headers, new Keyed(RunKey.ofHeight(SHARDS, HEIGHT), record()));
            bucket.put(ArchiveKeys.block(info.hash(), info.digest()), bytes, PATIENCE);
        }

        RunEntry record() {
            return new RunEntry(HEIGHT, 0, Bytes.wrap(SettledRecord.encode(header)));
        }

        Need.InRun inBase() {
            return new Need.InRun(search, hashes, SHARDS, new Need.Sequel(headers, SHARDS, HEIGHT + 1));
        }

        Need headerInBase() {
            var byHeight =
                    new Search(Indexes.BLOCKS, RunKey.ofHeight(SHARDS, HEIGHT), ScanRange.down(HEIGHT, HEIGHT, 1));
            return new Need.InRun(byHeight, headers, SHARDS, null);
        }

        Need range(boolean afterDamage) {
            return new Need.BlockRange(info, 0, 100, afterDamage);
        }

        private void upload(SortedRun run, Keyed entry) throws IOException {
            bucket.put(
                    ArchivedRuns.key(new Part(run, 0)), WrittenParts.of(run, SHARDS, List.of(entry), folder), PATIENCE);
        }
    }
}
