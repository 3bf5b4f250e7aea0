package tipfleet.lab.aged;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.PastPoints;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.CurrentClient;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.RangeRead;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartBytes;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;

/**
 * What a ranged read costs its client and {@code bench/aged --days 365 --serve}, for the reads that the standard mix makes of the archive.
 * Its arguments are a file for those reads, which the first run makes; the server's URL and process id; reads a second; and the number of
 * periods of ten seconds. It takes any keys from the environment.
 */
final class ServedReadsBenchmark {
    private static final int READS = 100_000;
    private static final int PERIOD_SECONDS = 10;
    private static final int BLOCK_READ_BYTES = 8192;
    private static final Duration PATIENCE = Duration.ofMillis(850);

    private record Range(String key, long offset, int length) {}

    private ServedReadsBenchmark() {}

    public static void main(String[] args) throws Exception {
        Path file = Path.of(args[0]);
        if (!Files.exists(file)) {
            Files.write(file, new Mix().reads());
        }
        List<Range> ranges = Files.readAllLines(file).stream()
                .map(line -> line.split(" ", 3))
                .map(fields -> new Range(fields[0], Long.parseLong(fields[1]), Integer.parseInt(fields[2])))
                .toList();
        ProcessHandle server = ProcessHandle.of(Long.parseLong(args[2])).orElseThrow();
        try (ObjectStore store = ArchiveLocation.s3("s3://aged", URI.create(args[1]), "us-east-1", null)
                .open()) {
            int count = PERIOD_SECONDS * Integer.parseInt(args[3]);
            for (int period = 0; period < Integer.parseInt(args[4]); period++) {
                measure(store, server, ranges, period * count, count);
            }
        }
    }

    /** Reads are asked for once in each millisecond, as they come in a gateway's frames. */
    private static void measure(ObjectStore store, ProcessHandle server, List<Range> ranges, int first, int count)
            throws InterruptedException {
        long clientNanos = cpuNanos(ProcessHandle.current());
        long serverNanos = cpuNanos(server);
        long[] waits = new long[count];
        LongAdder failed = new LongAdder();
        CountDownLatch ended = new CountDownLatch(count);
        long startNanos = System.nanoTime();
        for (int i = 0; i < count; i++) {
            int number = i;
            long dueNanos = startNanos + 1000L * PERIOD_SECONDS * i / count * 1_000_000;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            Range range = ranges.get((first + i) % ranges.size());
            long deadline = Deadline.after(PATIENCE).nanos();
            var _ = store.read(
                            new RangeRead(range.key(), range.offset(), range.length(), CurrentClient.get(), deadline))
                    .whenComplete((bytes, failure) -> {
                        waits[number] = System.nanoTime() - dueNanos;
                        failed.add(failure == null && bytes.isPresent() ? 0 : 1);
                        ended.countDown();
                    });
        }
        ended.await();
        Arrays.sort(waits);
        System.out.printf(
                "%d reads, %d failed; p50 %d ms, p99 %d, p99.9 %d; us for each: client %d, server %d%n",
                count,
                failed.sum(),
                waits[count / 2] / 1_000_000,
                waits[count - count / 100] / 1_000_000,
                waits[count - count / 1000] / 1_000_000,
                (cpuNanos(ProcessHandle.current()) - clientNanos) / 1000 / count,
                (cpuNanos(server) - serverNanos) / 1000 / count);
    }

    private static long cpuNanos(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** For each old transaction, an absent hash and half a first page of history, whose directory is not cached. */
    private static final class Mix {
        private final LedgerSettings settings =
                LedgerSettings.of(1, 25_000_000, Duration.ofSeconds(2)).withPastBlocks(365 * 43_200);
        private final ComputedHistory history = new ComputedHistory(settings, RunPolicy.DEFAULT, 0, Integer.MAX_VALUE);
        private final Shards shards = new PastPoints(settings).shards();
        private final Derived derived = new Derived(settings);
        private final SplittableRandom random = new SplittableRandom(1);
        private final List<String> reads = new ArrayList<>();

        List<String> reads() throws IOException {
            while (reads.size() < READS) {
                for (int i = 0; i < 4; i++) {
                    search(
                            Indexes.TRANSACTIONS,
                            RunKey.of(shards, new Hash(random.nextLong(), random.nextLong(), 0, 0)));
                }
                for (int i = 0; i < 2; i++) {
                    BlockInfo block = history.blocks
                            .settled(SyntheticLedger.FIRST_HEIGHT + random.nextInt(settings.pastBlocks()))
                            .block();
                    int position = history.blocks.position(random.nextInt(settings.meanPayments()));
                    add(ArchiveKeys.block(block.hash(), block.digest()), position, BLOCK_READ_BYTES);
                }
                search(Indexes.HISTORY, RunKey.of(shards, derived.address(random.nextInt(settings.accounts()))));
            }
            return reads;
        }

        private void search(Index index, RunKey key) throws IOException {
            Part part = history.catalog.runs(index.base()).getFirst().run().partOf(key.point());
            String name = ArchivedRuns.key(part);
            ComputedFile file = history.file(name).orElseThrow();
            if (!part.run().format().isHashed()) {
                add(name, 0, part.run().format().frontBytes());
            }
            PartBytes noted = new PartBytes() {
                @Override
                public long word(long position) {
                    return ByteBuffer.wrap(file.read(position, Long.BYTES)).getLong();
                }

                @Override
                public void read(long position, byte[] into) {
                    add(name, position, into.length);
                    System.arraycopy(file.read(position, into.length), 0, into, 0, into.length);
                }
            };
            var _ = PartReader.open(part, shards, noted)
                    .findHead(new Search(index, key, ScanRange.down(part.run().last(), 0, 26)));
        }

        private void add(String key, long offset, int length) {
            reads.add(key + " " + offset + " " + length);
        }
    }
}
