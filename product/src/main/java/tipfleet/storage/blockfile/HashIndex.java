package tipfleet.storage.blockfile;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a block's transactions by hash, from memory. It holds no hashes, since the transactions do: a hash picks a
 * bucket, and a 16-bit tag picks the positions in it that are worth reading. So a hit costs one read of the file, and a
 * miss almost never costs any.
 *
 * <pre>
 * bucket count | each bucket's first entry, and the end of the last | entries: tag (2), position (4) | filter
 * </pre>
 */
final class HashIndex implements KeyIndex {
    /** Entry, share of a bucket, and share of the filter. */
    static final int MOST_BYTES_PER_TRANSACTION = 9;

    private static final int MEAN_BUCKET = 8;
    private static final int ENTRY_BYTES = Short.BYTES + Integer.BYTES;

    private final FrameReader frames;
    private final ByteBuffer bytes;
    private final MemorySegment memory;
    private final int buckets;

    /** A look-up asks every recent block, and all but one say no. This says so with one cache miss and no branches. */
    private final BloomFilter filter;

    HashIndex(FrameReader frames, ByteBuffer bytes) {
        this.frames = frames;
        this.bytes = bytes;
        memory = MemorySegment.ofBuffer(bytes.clear());
        buckets = bytes.getInt(0);
        filter = new BloomFilter(bytes.position(entryAt(buckets, firstEntry(buckets))));
    }

    /** Writes it as one frame, and returns that frame's position. */
    static int write(FrameWriter frames, long[] fingerprints, int[] positions) {
        int count = fingerprints.length;
        int buckets = count / MEAN_BUCKET + 1;
        BloomFilter filter = BloomFilter.forKeys(count);
        long[] salted = new long[count];
        int[] next = new int[buckets + 1];
        for (int i = 0; i < count; i++) {
            filter.add(fingerprints[i]);
            salted[i] = salted(frames.salt(), fingerprints[i]);
            next[bucket(salted[i], buckets) + 1]++;
        }
        ByteBuffer out = frames.begin();
        int start = out.position();
        out.putInt(buckets).putInt(0);
        for (int bucket = 1; bucket <= buckets; bucket++) {
            next[bucket] += next[bucket - 1];
            out.putInt(next[bucket]);
        }
        for (int i = 0; i < count; i++) {
            int at = start + entryAt(buckets, next[bucket(salted[i], buckets)]++);
            out.putShort(at, (short) salted[i]).putInt(at + Short.BYTES, positions[i]);
        }
        filter.write(out.position(start + entryAt(buckets, count)));
        return frames.end();
    }

    @Override
    public BloomFilter filter() {
        return filter;
    }

    @Nullable
    EncodedTransaction find(Key hash) throws IOException {
        return filter.mayContain(hash.fingerprint()) ? search(hash) : null;
    }

    @Override
    public void prefetch(Key hash, Prefetcher ahead) {
        long salted = salted(frames.salt(), hash.fingerprint());
        int bucket = bucket(salted, buckets);
        ahead.touch(memory, (1L + bucket) * Integer.BYTES, 2 * Integer.BYTES);
        ahead.then(() -> {
            int start = entryAt(buckets, firstEntry(bucket));
            int end = entryAt(buckets, firstEntry(bucket + 1));
            ahead.touch(memory, start, end - start);
        });
    }

    private @Nullable EncodedTransaction search(Key hash) throws IOException {
        long salted = salted(frames.salt(), hash.fingerprint());
        int bucket = bucket(salted, buckets);
        int end = entryAt(buckets, firstEntry(bucket + 1));
        for (int at = nextTagged(entryAt(buckets, firstEntry(bucket)), end, salted);
                at < end;
                at = nextTagged(at + ENTRY_BYTES, end, salted)) {
            EncodedTransaction candidate = EncodedTransaction.read(frames, bytes.getInt(at + Short.BYTES));
            if (hash.is(candidate.hash())) {
                return candidate;
            }
        }
        return null;
    }

    /** The first entry from there on that has the hash's tag, or else the end. */
    private int nextTagged(int from, int end, long salted) {
        int at = from;
        while (at < end && bytes.getShort(at) != (short) salted) {
            at += ENTRY_BYTES;
        }
        return at;
    }

    private int firstEntry(int bucket) {
        return bytes.getInt((1 + bucket) * Integer.BYTES);
    }

    private static int entryAt(int buckets, int entry) {
        return (2 + buckets) * Integer.BYTES + entry * ENTRY_BYTES;
    }

    /** Whoever writes a transaction cannot know its block's hash, and so cannot aim many at one bucket. */
    private static long salted(long salt, long fingerprint) {
        return Murmur.fold(salt, fingerprint);
    }

    private static int bucket(long salted, int buckets) {
        return (int) (((salted >>> 32) * buckets) >>> 32);
    }
}
