package tipfleet.storage.blockfile;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * A Bloom filter that keeps all of a key's bits in one word, so asking a block costs one cache miss. At 16 bits a key
 * it passes about one absent key in 200.
 */
public final class BloomFilter {
    private static final int KEYS_PER_WORD = 4;
    private static final int BITS_SET = 5;

    private final ByteBuffer words;
    private final MemorySegment memory;

    /** Works on the buffer's remaining bytes, in place. */
    BloomFilter(ByteBuffer words) {
        this.words = words.slice();
        memory = MemorySegment.ofBuffer(words);
    }

    static BloomFilter forKeys(int count) {
        return new BloomFilter(ByteBuffer.allocate((count / KEYS_PER_WORD + 1) * Long.BYTES));
    }

    int sizeBytes() {
        return words.capacity();
    }

    void write(ByteBuffer out) {
        out.put(words.duplicate());
    }

    void add(long fingerprint) {
        int word = wordPosition(fingerprint);
        words.putLong(word, words.getLong(word) | bits(fingerprint));
    }

    boolean mayContain(long fingerprint) {
        return missing(fingerprint, bits(fingerprint)) == 0;
    }

    /** A bit for each of up to 32 filters that may contain the key, with the lowest for that at {@code from}. */
    static int askAll(BloomFilter[] filters, int from, int to, long fingerprint) {
        long bits = bits(fingerprint);
        int passed = 0;
        for (int i = from; i < to; i++) {
            // Only zero has 64 trailing zeros.
            passed |= Long.numberOfTrailingZeros(filters[i].missing(fingerprint, bits)) >>> 6 << (i - from);
        }
        return passed;
    }

    void prefetch(long fingerprint, Prefetcher ahead) {
        ahead.touch(memory, wordPosition(fingerprint), 1);
    }

    private long missing(long fingerprint, long bits) {
        return bits & ~words.getLong(wordPosition(fingerprint));
    }

    private int wordPosition(long fingerprint) {
        return (int) (((fingerprint >>> 32) * (words.capacity() / Long.BYTES)) >>> 32) * Long.BYTES;
    }

    /** A shift uses only the low six bits of its distance. */
    private static long bits(long fingerprint) {
        long bits = 0;
        for (int i = 0; i < BITS_SET; i++) {
            bits |= 1L << (fingerprint >>> (6 * i));
        }
        return bits;
    }
}
