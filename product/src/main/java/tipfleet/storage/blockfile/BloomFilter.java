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
        return (bits(fingerprint) & ~word(fingerprint)) == 0;
    }

    /** The word in which a key's {@link #bits} are all set. */
    long word(long fingerprint) {
        return words.getLong(wordPosition(fingerprint));
    }

    /** The bits of all the words for a range of unsigned fingerprints, with both of its ends. */
    long union(long first, long last) {
        long union = 0;
        for (int at = wordPosition(first), end = wordPosition(last); at <= end; at += Long.BYTES) {
            union |= words.getLong(at);
        }
        return union;
    }

    void prefetch(long fingerprint, Prefetcher ahead) {
        ahead.touch(memory, wordPosition(fingerprint), 1);
    }

    private int wordPosition(long fingerprint) {
        return (int) (((fingerprint >>> 32) * (words.capacity() / Long.BYTES)) >>> 32) * Long.BYTES;
    }

    /** A shift uses only the low six bits of its distance. */
    static long bits(long fingerprint) {
        long bits = 0;
        for (int i = 0; i < BITS_SET; i++) {
            bits |= 1L << (fingerprint >>> (6 * i));
        }
        return bits;
    }
}
