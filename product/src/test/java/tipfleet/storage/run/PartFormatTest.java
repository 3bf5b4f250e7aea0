package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.index.Indexes;

class PartFormatTest {
    private static final Shards SHARDS = Shards.ofFleet("a fleet");
    private static final Part PART = new Part(new SortedRun(Indexes.HISTORY, 100, 139, 7, 0), 0);
    private static final int ACCOUNTS = 40;

    @TempDir
    Path folder;

    @Test
    void aBusyAccountKeepsItsNewestWholeAndThenAFewPointersForEachBlock() throws IOException {
        byte[] file = write(new RunPolicy(32, 0, 8, 1 << 20, 2, 3));

        List<RunEntry> found = find(file, 4);

        assertThat(found.subList(0, 8))
                .extracting(
                        entry -> entry.height() + "." + entry.index() + (TransactionValue.isWhole(entry) ? "w" : ""))
                .containsExactly("104.4w", "104.3w", "104.2", "104.-1", "103.4", "103.3", "103.2", "103.-1");
    }

    @Test
    void noFlippedBitAndNoTruncationGivesAWrongAnswer() throws IOException {
        byte[] file = write(new RunPolicy(32, 0, 8, 1 << 20, 2, 1));
        List<List<RunEntry>> right = new ArrayList<>();
        for (int account = 0; account < 2 * ACCOUNTS; account++) {
            right.add(find(file, account));
        }
        assertThat(right.subList(0, ACCOUNTS)).noneMatch(List::isEmpty);
        Random random = new Random(1);

        for (int at = 0; at < file.length; at++) {
            byte[] damaged = random.nextInt(20) == 0 ? Arrays.copyOf(file, at) : file.clone();
            if (damaged.length > at) {
                damaged[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            }
            for (int account = 0; account < right.size(); account++) {
                try {
                    assertThat(find(damaged, account).equals(right.get(account)))
                            .isTrue();
                } catch (DamagedFileException e) {
                    // A refusal is right too.
                }
            }
        }
    }

    @Test
    void aRisingSearchOfABusyKeyIsRightOrRefusedWhateverBitIsFlipped() throws IOException {
        byte[] file = write(new RunPolicy(32, 0, 8, 1 << 20, 2, 8));
        Search rising =
                new Search(Indexes.HISTORY, RunKey.of(SHARDS, new Address(0, 0, 35)), ScanRange.up(103, 131, 250));
        List<RunEntry> right = find(file, 35).reversed().stream()
                .filter(entry -> entry.height() >= 103)
                .limit(250)
                .toList();
        assertThat(right).hasSize(250).isEqualTo(find(file, rising));

        for (int at = 0; at < file.length; at++) {
            file[at] ^= (byte) (1 << (at % 7));
            try {
                assertThat(find(file, rising).equals(right)).isTrue();
            } catch (DamagedFileException e) {
                // A refusal is right too.
            }
            file[at] ^= (byte) (1 << (at % 7));
        }
    }

    @Test
    void aPartUnderAnotherNameOrOfAnotherFleetIsDamaged() throws IOException {
        PartBytes file = bytes(write(RunPolicy.DEFAULT));
        Part renamed = new Part(new SortedRun(Indexes.HISTORY, 100, 139, 8, 0), 0);

        assertThatThrownBy(() -> PartReader.open(renamed, SHARDS, file)).isInstanceOf(DamagedFileException.class);
        assertThatThrownBy(() -> PartReader.open(PART, Shards.ofFleet("another"), file))
                .isInstanceOf(DamagedFileException.class);
    }

    @Test
    void aScanReadsItsRangeAtOnceAndLittleElse() throws IOException {
        byte[] file = write(RunPolicy.DEFAULT);
        List<Integer> reads = new ArrayList<>();
        PartReader reader = PartReader.open(PART, SHARDS, bytes(file, reads::add));
        int all = count(reader.scan(PART));
        reads.clear();

        int inQuarters = 0;
        for (Part quarter :
                new SortedRun(Indexes.HISTORY, 100, 139, 7, 2).parts().toList()) {
            inQuarters += count(reader.scan(quarter, file.length));
        }

        assertThat(inQuarters).isEqualTo(all).isPositive();
        assertThat(reads).hasSize(4);
        assertThat(reads.stream().mapToInt(Integer::intValue).sum()).isLessThan(file.length);
    }

    @Test
    void withItsIndexInMemoryAPartIsReadOnlyForKeysThatItHas() throws IOException {
        byte[] file = write(RunPolicy.DEFAULT);
        List<Integer> reads = new ArrayList<>();
        PartIndex index = PartIndex.of(PART, SHARDS, bytes(file));
        PartBytes resident = index.load(bytes(file, reads::add), MemorySegment.ofArray(new byte[index.sizeBytes()]));
        PartReader reader = PartReader.open(PART, SHARDS, resident);

        for (int account = 0; account < 2 * ACCOUNTS; account++) {
            List<RunEntry> found = new ArrayList<>();
            RunKey key = RunKey.of(SHARDS, new Address(0, 0, account));
            reads.clear();
            reader.find(new Search(Indexes.HISTORY, key, ScanRange.down(139, 100, 1000)), found);

            assertThat(found).isEqualTo(find(file, account));
            assertThat(reads.isEmpty()).isEqualTo(account >= ACCOUNTS);
        }
    }

    private static int count(RunCursor cursor) throws IOException {
        int count = 0;
        while (cursor.next()) {
            count++;
        }
        return count;
    }

    /** Account n is in n + 1 transactions of each of the first n + 1 blocks. */
    private byte[] write(RunPolicy policy) throws IOException {
        Path path = folder.resolve("part");
        try (SortBuffer buffer = new SortBuffer(List.of(PART), SHARDS);
                FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (int account = 0; account < ACCOUNTS; account++) {
                byte[] key = new Address(0, 0, account).toBytes();
                for (int block = 0; block <= account; block++) {
                    for (int index = 0; index <= account; index++) {
                        buffer.add(buffer.bucket(key, 0), key, 0, 100 + block, index, 5)
                                .putInt(index)
                                .put((byte) 1);
                    }
                }
            }
            new CompactionFilter(policy, null)
                    .write(Indexes.HISTORY, buffer.sorted(PART), PartWriter.open(PART, SHARDS, file, _ -> {}));
        }
        return Files.readAllBytes(path);
    }

    private static List<RunEntry> find(byte[] file, int account) throws IOException {
        RunKey key = RunKey.of(SHARDS, new Address(0, 0, account));
        return find(file, new Search(Indexes.HISTORY, key, ScanRange.down(139, 100, 1000)));
    }

    private static List<RunEntry> find(byte[] file, Search search) throws IOException {
        List<RunEntry> found = new ArrayList<>();
        PartReader.open(PART, SHARDS, bytes(file)).find(search, found);
        return found;
    }

    /** It tells the length of each read but those of words. */
    static PartBytes bytes(byte[] file, IntConsumer reads) {
        PartBytes whole = bytes(file);
        return new PartBytes() {
            @Override
            public long word(long position) throws IOException {
                return whole.word(position);
            }

            @Override
            public void read(long position, byte[] into) throws IOException {
                reads.accept(into.length);
                whole.read(position, into);
            }
        };
    }

    static PartBytes bytes(byte[] file) {
        return new PartBytes() {
            @Override
            public long word(long position) throws IOException {
                byte[] word = new byte[Long.BYTES];
                read(position, word);
                return ByteBuffer.wrap(word).getLong();
            }

            @Override
            public void read(long position, byte[] into) throws IOException {
                if (position + into.length > file.length) {
                    throw new DamagedFileException("the file ends early");
                }
                System.arraycopy(file, (int) position, into, 0, into.length);
            }
        };
    }
}
