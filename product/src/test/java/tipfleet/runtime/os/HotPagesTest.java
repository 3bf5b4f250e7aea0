package tipfleet.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tipfleet.runtime.os.HotPages.PAGE_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotPagesTest {
    private static final int SLOTS = 4;
    private static final int FILE_BYTES = 10 * PAGE_BYTES + 100;

    private final HotPages hot = new HotPages(SLOTS);
    private final PageCache cache = new PageCache(() -> hot);

    @AutoClose
    private final Resources open = new Resources();

    @TempDir
    private Path folder;

    @Test
    void everyRangeIsReadRightWhileTwoFilesCompeteForFewSlots() throws IOException {
        List<byte[]> contents = List.of(content(1), content(2));
        List<CachedPages> files = List.of(write("a", contents.get(0)), write("b", contents.get(1)));
        Random random = new Random(3);

        for (int i = 0; i < 20_000; i++) {
            int file = random.nextInt(files.size());
            int from = random.nextInt(FILE_BYTES);
            int to = Math.min(FILE_BYTES, from + random.nextInt(3 * PAGE_BYTES));
            byte[] expected = Arrays.copyOfRange(contents.get(file), from, to);
            for (int again = random.nextInt(4); again >= 0; again--) {
                assertThat(Arrays.mismatch(read(files.get(file), from, to - from), expected))
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void onlyAPageThatWasReadTwiceOutlivesTheCuttingOfItsFile() throws IOException {
        byte[] content = content(1);
        CachedPages file = write("a", content);
        read(file, 0, 10);
        read(file, 20, 10);
        read(file, PAGE_BYTES, 10);

        Files.write(folder.resolve("a"), new byte[0]);

        assertThat(read(file, 100, 10)).isEqualTo(Arrays.copyOfRange(content, 100, 110));
        assertThatThrownBy(() -> read(file, PAGE_BYTES, 10)).isInstanceOf(ColdReadException.class);
        assertThatThrownBy(() -> read(file, PAGE_BYTES - 5, 10)).isInstanceOf(ColdReadException.class);
    }

    @Test
    void aMendedFileSharesNothingWithTheDamagedOne() throws IOException {
        CachedPages damaged = write("a", new byte[FILE_BYTES]);
        read(damaged, 0, 10);
        read(damaged, 0, 10);

        CachedPages mended = write("a", content(1));

        assertThat(read(mended, 0, 10)).isEqualTo(Arrays.copyOf(content(1), 10));
    }

    @Test
    void aKeptLastPageGivesNothingBeyondTheFilesEnd() throws IOException {
        CachedPages file = write("a", content(1));
        read(file, FILE_BYTES - 10, 10);
        read(file, FILE_BYTES - 10, 10);

        assertThatThrownBy(() -> read(file, FILE_BYTES - 10, 11)).isInstanceOf(ColdReadException.class);
    }

    @Test
    void aReaderNeverGetsBytesOfAPageThatTookItsSlotMeanwhile() throws Exception {
        List<Callable<Integer>> threads = IntStream.rangeClosed(1, 4)
                .<Callable<Integer>>mapToObj(number -> () -> wrongReadsOfOwnPage(number))
                .toList();

        try (var pool = Executors.newCachedThreadPool()) {
            for (Future<Integer> wrong : pool.invokeAll(threads)) {
                assertThat(wrong.get()).isZero();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"3900, 0", "4096, 0", "7900, 256", "31000, 1024", "500000, 2048"})
    void aSmallMachineKeepsNoneAndALargeOneAboutAThirtySecondOfItsMemory(long machineMib, long expectedMib) {
        assertThat(HotPagesSource.bytesFor(machineMib << 20)).isEqualTo(expectedMib << 20);
    }

    /** All threads' pages have one slot. */
    private int wrongReadsOfOwnPage(int number) {
        long address = (long) number * SLOTS * PAGE_BYTES;
        byte[] own = new byte[PAGE_BYTES];
        Arrays.fill(own, (byte) number);
        byte[] read = new byte[PAGE_BYTES];
        int wrong = 0;
        for (int hits = 0; hits < 200_000; ) {
            hot.keep(address, MemorySegment.ofArray(own));
            if (hot.read(address, read)) {
                hits++;
                wrong += Arrays.equals(read, own) ? 0 : 1;
            }
        }
        return wrong;
    }

    private static byte[] content(int seed) {
        byte[] bytes = new byte[FILE_BYTES];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    private CachedPages write(String name, byte[] content) throws IOException {
        assumeTrue(Set.of("ext4", "xfs", "btrfs")
                .contains(Files.getFileStore(folder).type()));
        return open.add(new CachedPages(Files.write(folder.resolve(name), content), content.length));
    }

    /** The kernel may drop pages at any time, and then fetches them. */
    private byte[] read(CachedPages file, int position, int length) {
        byte[] bytes = new byte[length];
        if (!tryRead(file, position, bytes)) {
            await().pollInSameThread().until(() -> tryRead(file, position, bytes));
        }
        return bytes;
    }

    private boolean tryRead(CachedPages file, int position, byte[] into) {
        try {
            cache.scope().run(() -> file.read(position, into));
            return true;
        } catch (ColdReadException e) {
            if (!e.isFetching()) {
                throw e;
            }
            return false;
        }
    }
}
