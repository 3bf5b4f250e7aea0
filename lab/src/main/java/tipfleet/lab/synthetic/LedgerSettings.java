package tipfleet.lab.synthetic;

import java.time.Duration;

/**
 * Everything that determines a synthetic ledger.
 *
 * @param blockBytes the mean size of a block file; single blocks differ by up to a fifth
 * @param interval the mean time between blocks, in whole milliseconds; single gaps differ by up to a quarter
 * @param forkPercent the chance that a fork comes in place of the next block
 * @param pastBlocks how many blocks of a {@link ComputedPast} lie below the first generated one
 * @param tokens whether some payments also move a {@link TokenMove token}
 * @param deepForks whether some forks replace up to 1,000 blocks, so that the fleet must rewind
 */
public record LedgerSettings(
        long seed,
        int blockBytes,
        Duration interval,
        int forkPercent,
        int accounts,
        int pastBlocks,
        boolean tokens,
        boolean deepForks) {
    public static final int DEFAULT_FORK_PERCENT = 5;

    static final int MAX_BLOCK_BYTES = 100_000_000;
    static final int MAX_PAST_BLOCKS = (1 << PastPoints.HEIGHT_BITS) - 1;
    static final int MIN_ACCOUNTS = 100;
    static final int MAX_ACCOUNTS = 500_000_000;
    private static final int CUSTOMER_ACCOUNTS = 50_000_000;
    private static final int FILE_BYTES_PER_PAYMENT = 417;
    private static final int TOKEN_BYTES_PER_PAYMENT = 165;

    public LedgerSettings {
        requireRange("the block size in bytes", blockBytes, 1, MAX_BLOCK_BYTES);
        requireRange(
                "the block interval in ms",
                interval.toMillis(),
                1,
                Duration.ofDays(1).toMillis());
        requireRange("the fork percentage", forkPercent, 0, 100);
        requireRange("the number of accounts", accounts, MIN_ACCOUNTS, MAX_ACCOUNTS);
        requireRange("the number of past blocks", pastBlocks, 0, MAX_PAST_BLOCKS);
        interval = Duration.ofMillis(interval.toMillis());
    }

    /** Accounts grow with the block size, to 50 million at 25 MB, so that a small ledger needs little memory. */
    public static LedgerSettings of(long seed, long blockBytes, Duration interval) {
        requireRange("the block size in bytes", blockBytes, 1, MAX_BLOCK_BYTES);
        int accounts = Math.clamp(2 * blockBytes, MIN_ACCOUNTS, CUSTOMER_ACCOUNTS);
        return new LedgerSettings(seed, (int) blockBytes, interval, DEFAULT_FORK_PERCENT, accounts, 0, false, false);
    }

    public LedgerSettings withForkPercent(int percent) {
        return new LedgerSettings(seed, blockBytes, interval, percent, accounts, pastBlocks, tokens, deepForks);
    }

    public LedgerSettings withAccounts(int count) {
        return new LedgerSettings(seed, blockBytes, interval, forkPercent, count, pastBlocks, tokens, deepForks);
    }

    public LedgerSettings withPastBlocks(int count) {
        return new LedgerSettings(seed, blockBytes, interval, forkPercent, accounts, count, tokens, deepForks);
    }

    /** The height of the block with that sequence, which is at most 0. */
    public long pastHeight(int sequence) {
        return SyntheticLedger.FIRST_HEIGHT + pastBlocks + sequence;
    }

    public LedgerSettings withTokens(boolean moved) {
        return new LedgerSettings(seed, blockBytes, interval, forkPercent, accounts, pastBlocks, moved, deepForks);
    }

    public LedgerSettings withDeepForks(boolean deep) {
        return new LedgerSettings(seed, blockBytes, interval, forkPercent, accounts, pastBlocks, tokens, deep);
    }

    public int meanPayments() {
        return Math.max(1, blockBytes / (FILE_BYTES_PER_PAYMENT + (tokens ? TOKEN_BYTES_PER_PAYMENT : 0)));
    }

    public int maxPayments() {
        return meanPayments() + meanPayments() / 5;
    }

    /** About how many blocks come in that time. A fork brings nearly three in the place of one. */
    public long blocksIn(Duration time) {
        return 1 + time.dividedBy(interval) * (100 + 2 * forkPercent) / 100;
    }

    @Override
    public String toString() {
        return "seed %d, blocks of %,d bytes every %d ms, %d%% forks, %,d accounts"
                        .formatted(seed, blockBytes, interval.toMillis(), forkPercent, accounts)
                + (pastBlocks == 0 ? "" : ", %,d past blocks".formatted(pastBlocks));
    }

    private static void requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s must be from %,d to %,d, not %,d".formatted(name, min, max, value));
        }
    }
}
