package tipfleet.lab.synthetic;

/** The SplitMix64 finalizer and its inverse: names look random, yet can be read back without an index. */
final class Mix {
    private static final long GAMMA = 0x9e3779b97f4a7c15L;

    private Mix() {}

    static long scramble(long value) {
        long z = value + GAMMA;
        z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }

    static long unscramble(long value) {
        long z = (value ^ (value >>> 31) ^ (value >>> 62)) * 0x319642b2d24d8ec3L;
        z = (z ^ (z >>> 27) ^ (z >>> 54)) * 0x96de1b173f119089L;
        return (z ^ (z >>> 30) ^ (z >>> 60)) - GAMMA;
    }

    static long of(long first, long second) {
        return scramble(scramble(first) ^ second);
    }
}
