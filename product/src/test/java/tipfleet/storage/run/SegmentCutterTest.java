package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.index.Indexes;

class SegmentCutterTest {
    private static final Shards SHARDS = Shards.ofFleet("test");

    @TempDir
    Path folder;

    @Test
    void aTransactionWithManyPayeesIsNotReadOnceForEachOfThem() throws IOException {
        EncodedBlock block = EncodedBlock.of(airdrop(2000));
        block.writeTo(folder.resolve("block"));
        Segment segment = new Segment(List.of(new Settled(0, block.info(), false)));
        Part part = new Part(new SortedRun(Indexes.HISTORY, 1, 1, 0, 0), 0);
        AtomicLong bytesRead = new AtomicLong();

        try (FileChannel in = FileChannel.open(folder.resolve("block"));
                FileChannel out =
                        FileChannel.open(folder.resolve("part"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            SegmentCutter.Blocks counted = new SegmentCutter.Blocks() {
                @Override
                public <T> T read(BlockInfo info, SegmentCutter.Reading<T> reading) throws IOException {
                    return reading.from(new BlockFile(info, (position, into) -> {
                        bytesRead.addAndGet(into.length);
                        ByteSource.of(in).read(position, into);
                    }));
                }
            };
            SegmentCutter cutter = new SegmentCutter(segment, SHARDS, true, counted, new DutyCycle(() -> false));
            cutter.cut(
                    List.of(part),
                    (_, entries) -> new CompactionFilter(RunPolicy.DEFAULT, cutter::body)
                            .write(Indexes.HISTORY, entries, PartWriter.open(part, SHARDS, out, _ -> {})));
            assertThat(out.size()).isGreaterThan(2000 * Address.BYTES);
        }

        assertThat(bytesRead.get()).isLessThan(3 * block.info().sizeBytes());
    }

    @Test
    void anOwnerOfAFifteenthOfAFullSizeSegmentScansItsTransactionsOnce() throws IOException {
        Segment segment = new Segment(IntStream.range(0, 32)
                .mapToObj(height -> {
                    Hash hash = new Hash(1, 0, 0, height);
                    BlockHeader header = new BlockHeader(height, hash, new Hash(1, 0, 0, height - 1), 0, 58_000);
                    return new Settled(height, new BlockInfo(header, 19_650_000, hash), false);
                })
                .toList());
        List<Part> owned = RunPolicy.DEFAULT.cut(segment, SHARDS, true, true).stream()
                .filter(each -> List.of(Indexes.TRANSACTIONS, Indexes.HISTORY, Indexes.TOTALS)
                        .contains(each.run().kind()))
                .flatMap(each -> each.run().parts())
                .filter(part -> part.slots().anyMatch(slot -> slot % 15 == 0))
                .toList();
        AtomicLong scans = new AtomicLong();
        SegmentCutter.Blocks counted = new SegmentCutter.Blocks() {
            @Override
            public <T> T read(BlockInfo info, SegmentCutter.Reading<T> reading) throws IOException {
                scans.incrementAndGet();
                EncodedBlock small = EncodedBlock.of(airdrop(1));
                return reading.from(
                        new BlockFile(small.info(), (at, into) -> small.bytes().get((int) at, into)));
            }
        };

        new SegmentCutter(segment, SHARDS, true, counted, new DutyCycle(() -> false)).cut(owned, (_, _) -> {});

        assertThat(scans).hasValue(32);
    }

    private static Block airdrop(int payees) {
        Block plain = new RandomBlocks(1, 2, 2).block(1, new Hash(0, 0, 0, 0), 1);
        Transaction sent = plain.transactions().getFirst();
        List<Transfer> transfers = IntStream.range(0, payees)
                .mapToObj(payee -> new Transfer(null, sent.from(), new Address(1, 1, payee), sent.value()))
                .toList();
        return new Block(
                plain.height(),
                plain.hash(),
                plain.parent(),
                plain.time(),
                List.of(sent.withTransfers(transfers)),
                plain.accounts(),
                plain.ethereum());
    }
}
