package tipfleet.lab.synthetic;

import java.time.Duration;
import java.util.Optional;
import tipfleet.protocol.ledger.Hash;

/**
 * What a synthetic block's hash spells out. A client or publisher that sees any tip can regenerate the whole ledger
 * from it, so nobody has to pass settings around, and nobody can pass the wrong ones.
 *
 * @param sequence the block's place in the order of publishing, from 0, counting every branch. It is negative in a {@link ComputedPast}
 */
public record SyntheticName(LedgerSettings settings, int sequence) {
    /** Raise this with any change to the generator, so that ledgers of other versions are not taken for ours. */
    private static final long GENERATOR_VERSION = 1;

    private static final int FORK_BITS = 7;
    private static final int ACCOUNT_BITS = 29;
    private static final long DEEP_FORKS = 1L << 62;

    /** The first word is a checksum of the other three plus the number of past blocks, and masks them. */
    public Hash hash() {
        long shape = ((long) settings.blockBytes() << ACCOUNT_BITS | settings.accounts()) << FORK_BITS
                | settings.forkPercent();
        long place = settings.interval().toMillis() << Integer.SIZE
                | Integer.toUnsignedLong(sequence)
                | (settings.tokens() ? Long.MIN_VALUE : 0)
                | (settings.deepForks() ? DEEP_FORKS : 0);
        long sum = checksum(settings.seed(), shape, place) + settings.pastBlocks();
        return new Hash(sum, settings.seed() ^ Mix.of(sum, 1), shape ^ Mix.of(sum, 2), place ^ Mix.of(sum, 3));
    }

    /** Empty unless the hash is that of a synthetic block. */
    public static Optional<SyntheticName> of(Hash hash) {
        long seed = hash.w1() ^ Mix.of(hash.w0(), 1);
        long shape = hash.w2() ^ Mix.of(hash.w0(), 2);
        long place = hash.w3() ^ Mix.of(hash.w0(), 3);
        long pastBlocks = hash.w0() - checksum(seed, shape, place);
        if (pastBlocks < 0 || pastBlocks > LedgerSettings.MAX_PAST_BLOCKS) {
            return Optional.empty();
        }
        var settings = new LedgerSettings(
                seed,
                (int) (shape >>> (ACCOUNT_BITS + FORK_BITS)),
                Duration.ofMillis((place & (DEEP_FORKS - 1)) >>> Integer.SIZE),
                (int) (shape & ((1 << FORK_BITS) - 1)),
                (int) ((shape >>> FORK_BITS) & ((1 << ACCOUNT_BITS) - 1)),
                (int) pastBlocks,
                place < 0,
                (place & DEEP_FORKS) != 0);
        return Optional.of(new SyntheticName(settings, (int) place));
    }

    private static long checksum(long seed, long shape, long place) {
        return Mix.of(Mix.of(Mix.of(GENERATOR_VERSION, seed), shape), place);
    }
}
