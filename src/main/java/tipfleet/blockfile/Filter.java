package tipfleet.blockfile;

import java.nio.ByteBuffer;

/**
 * A Bloom filter that keeps all of a key's bits in one word, so asking a block costs one cache miss. At 16 bits a key
 * it passes about one absent key in 200.
 */
final class Filter {
    private static final int KEYS_PER_WORD = 4;
    private static final int BITS_SET = 5;

    private final long[] words;

    private Filter(int wordCount) {
        words = new long[wordCount];
    }

    static Filter forKeys(int count) {
        return new Filter(count / KEYS_PER_WORD + 1);
    }

    static Filter read(ByteBuffer in) {
        Filter filter = new Filter(in.remaining() / Long.BYTES);
        in.asLongBuffer().get(filter.words);
        return filter;
    }

    void write(ByteBuffer out) {
        for (long word : words) {
            out.putLong(word);
        }
    }

    void add(long fingerprint) {
        words[slot(fingerprint)] |= bits(fingerprint);
    }

    boolean mayContain(long fingerprint) {
        long bits = bits(fingerprint);
        return (words[slot(fingerprint)] & bits) == bits;
    }

    private int slot(long fingerprint) {
        return (int) (((fingerprint >>> 32) * words.length) >>> 32);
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
