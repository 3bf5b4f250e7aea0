package tipfleet.lab.synthetic;

import java.util.random.RandomGenerator;

/**
 * Draws accounts by a Zipf law, for payments and for queries alike. The first ranks are the huge accounts, for ever.
 * The next ranks are the hot set, which moves: each passes to another account every 64 blocks, at its own moment.
 */
public final class Popularity {
    public static final double STANDARD_EXPONENT = 0.99;

    static final int HUGE_ACCOUNTS = 4;
    private static final int HOT_BLOCKS = 64;
    private static final int ACCOUNTS_PER_HOT_RANK = 500;

    private final long seed;
    private final int accounts;
    private final int hotRanks;
    private final double power;
    private final double low;
    private final double span;

    /** An exponent of 0 draws uniformly. It must be below 1. */
    public Popularity(LedgerSettings settings, double exponent) {
        seed = settings.seed();
        accounts = settings.accounts();
        hotRanks = Math.max(4 * HUGE_ACCOUNTS, accounts / ACCOUNTS_PER_HOT_RANK);
        power = 1 / (1 - exponent);
        low = StrictMath.pow(0.5, 1 - exponent);
        span = StrictMath.pow(accounts + 0.5, 1 - exponent) - low;
    }

    /** An account as popular at the time of the given block. */
    public int draw(RandomGenerator random, int sequence) {
        // Inverts the continuous law over [0.5, accounts + 0.5). StrictMath gives the same bits on every host.
        int rank = Math.clamp((long) (StrictMath.pow(low + span * random.nextDouble(), power) - 0.5), 0, accounts - 1);
        if (rank < HUGE_ACCOUNTS || rank >= hotRanks) {
            return rank;
        }
        long era = ((long) sequence + rank) / HOT_BLOCKS;
        return Math.floorMod(Mix.of(seed + era, rank), accounts);
    }
}
