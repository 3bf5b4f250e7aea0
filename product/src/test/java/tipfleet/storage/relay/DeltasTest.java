package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Hash;

class DeltasTest implements RelayStorage {
    private static final Hash BASE = new Hash(1, 2, 3, 4);

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] base = new byte[4 * CHUNK_BYTES];
    private final byte[] file = new byte[3 * CHUNK_BYTES + 1000];
    private Optional<Path> stored;
    private final Deltas deltas = new Deltas();

    @BeforeEach
    void repeatMostOfTheFirstThreeChunks(@TempDir Path directory) throws IOException {
        random.nextBytes(base);
        random.nextBytes(file);
        stored = Optional.of(Files.write(directory.resolve("base"), base));
        List<RepeatedRange> repeats = new ArrayList<>();
        for (int at = 0; at < 3 * CHUNK_BYTES - 600; at += random.nextInt(20)) {
            // One of them is longer than a chunk.
            int length = repeats.size() == 50 ? CHUNK_BYTES + 5_000 : random.nextInt(1, 600);
            repeats.add(new RepeatedRange(at, length, BASE, random.nextInt(base.length - length)));
            System.arraycopy(base, repeats.getLast().atInBase(), file, at, length);
            at += length;
        }
        repeats.forEach(deltas::add);
    }

    @Test
    void aDeltaIsShortAndGivesItsChunk() {
        for (int chunk = 0; chunk < 3; chunk++) {
            byte[] delta = delta(chunk).orElseThrow();
            assertThat(delta).hasSizeLessThan(CHUNK_BYTES / 10);
            assertThat(expand(delta))
                    .hasValue(Arrays.copyOfRange(file, chunk * CHUNK_BYTES, (chunk + 1) * CHUNK_BYTES));
        }
        assertThat(delta(3)).isEmpty();
    }

    @Test
    void withoutItsBaseItGivesNothing() {
        stored = Optional.empty();

        assertThat(expand(delta(0).orElseThrow())).isEmpty();
    }

    @Test
    void aDamagedDeltaGivesSomeBytesOrNoneAndNeverThrows() {
        byte[] sound = delta(2).orElseThrow();
        int refused = 0;
        for (int trial = 0; trial < 2_000; trial++) {
            byte[] damaged = Arrays.copyOf(sound, trial % 2 == 0 ? sound.length : random.nextInt(1, sound.length));
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            refused += expand(damaged).isEmpty() ? 1 : 0;
        }
        assertThat(refused).isBetween(200, 1_900);
    }

    @Override
    public Optional<Path> find(Hash block) {
        return stored.filter(_ -> block.equals(BASE));
    }

    @Override
    public void damaged(Hash block) {
        throw new AssertionError("a delta says nothing about its base");
    }

    private Optional<byte[]> delta(int chunk) {
        int start = chunk * CHUNK_BYTES;
        return deltas.of(chunk, ByteBuffer.wrap(file).slice(start, Math.min(CHUNK_BYTES, file.length - start)));
    }

    private Optional<byte[]> expand(byte[] delta) {
        ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
        List<Runnable> closings = new ArrayList<>();
        boolean expanded = Deltas.expand(ByteBuffer.wrap(delta), new DeltaBases(this, closings::add), chunk);
        closings.forEach(Runnable::run);
        return expanded ? Optional.of(Arrays.copyOf(chunk.array(), chunk.limit())) : Optional.empty();
    }
}
