package tipfleet.lab.load;

import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import tipfleet.lab.synthetic.Popularity;

/**
 * The traffic that one load client sends.
 *
 * @param rate requests a second, on average; arrivals are a Poisson process
 * @param duration the measured time, in whole seconds, which follows the warm-up
 * @param mix a weight for each kind of query
 */
public record Workload(
        double rate, Duration duration, Duration warmUp, Map<Kind, Double> mix, Keys keys, List<Burst> bursts) {
    public static final Map<Kind, Double> STANDARD_MIX = Map.of(
            Kind.TRANSACTION, 37.0,
            Kind.TIP, 22.0,
            Kind.BALANCE, 18.0,
            Kind.BALANCES, 2.0,
            Kind.HISTORY, 11.0,
            Kind.BLOCK, 10.0);

    private static final double MAX_RATE = 10_000_000;
    private static final Duration MAX_DURATION = Duration.ofDays(30);

    /** A kind of query. {@code BALANCES} asks for 20 addresses at once. */
    public enum Kind {
        TRANSACTION,
        TIP,
        BALANCE,
        BALANCES,
        HISTORY,
        BLOCK,
        BLOCK_TRANSACTIONS,
        TRANSFERS,
        LOGS,
        ASSETS,
        HISTORY_COUNT
    }

    /**
     * What queries ask for.
     *
     * @param zipf the skew of accounts, from 0 (uniform) to below 1
     * @param missPercent of transaction and block look-ups, those that ask for something not in the ledger
     * @param anyAgePercent of the others, those that are uniform over all history; the rest lean to recent blocks
     * @param nextPagePercent of pages with a cursor, those whose next page is asked for too
     * @param atPercent of all queries, those that name one of the last 20 blocks in {@code at=}
     */
    public record Keys(
            double zipf, double missPercent, double anyAgePercent, double nextPagePercent, double atPercent) {
        public static final Keys STANDARD = new Keys(Popularity.STANDARD_EXPONENT, 15, 20, 10, 0);

        public Keys {
            require(zipf >= 0 && zipf < 1, "zipf must be from 0 to below 1");
            for (double percent : new double[] {missPercent, anyAgePercent, nextPagePercent, atPercent}) {
                require(percent >= 0 && percent <= 100, "a percentage must be from 0 to 100");
            }
        }
    }

    /** In the last {@code lasts} of each {@code every}, the rate is multiplied by {@code times}. */
    public record Burst(Duration every, Duration lasts, double times) {
        public Burst {
            require(lasts.toMillis() > 0 && lasts.compareTo(every) <= 0, "a burst must last from 1 ms to its period");
            require(times > 0 && times <= 1000, "a burst's factor must be above 0 and at most 1,000");
        }
    }

    public Workload {
        require(rate >= 1 && rate <= MAX_RATE, "the rate must be from 1 to 10,000,000 requests a second");
        require(isWholeSeconds(duration) && duration.isPositive(), "the duration must be whole seconds, up to 30 days");
        require(isWholeSeconds(warmUp), "the warm-up must be whole seconds, up to 30 days");
        require(mix.values().stream().allMatch(weight -> weight >= 0 && weight <= 1e9), "a weight must be 0 to 1e9");
        require(mix.values().stream().anyMatch(weight -> weight > 0), "the mix needs a weight above 0");
        mix = Collections.unmodifiableMap(new EnumMap<>(mix));
        bursts = List.copyOf(bursts);
    }

    public static Workload standard(double rate, Duration duration, Duration warmUp) {
        return new Workload(rate, duration, warmUp, STANDARD_MIX, Keys.STANDARD, List.of());
    }

    /** The same traffic, with a quarter more weight for an explorer's lists, and a fifth of all queries with {@code at=}. */
    public Workload withExplorerLists() {
        Map<Kind, Double> wider = new EnumMap<>(mix);
        wider.putAll(Map.of(Kind.TRANSFERS, 12.0, Kind.LOGS, 7.0, Kind.ASSETS, 2.0, Kind.HISTORY_COUNT, 4.0));
        var pinned = new Keys(keys.zipf(), keys.missPercent(), keys.anyAgePercent(), keys.nextPagePercent(), 20);
        return new Workload(rate, duration, warmUp, wider, pinned, bursts);
    }

    public Workload paced(double newRate, Duration newDuration, Duration newWarmUp) {
        return new Workload(newRate, newDuration, newWarmUp, mix, keys, bursts);
    }

    /**
     * The rate at a time from the end of the warm-up. The warm-up's first half climbs from a tenth of the rate, so that
     * code not yet compiled on either side starts no backlog.
     */
    double rateAt(long elapsedMicros) {
        if (elapsedMicros < 0) {
            double done = 1 + elapsedMicros / (warmUp.toNanos() / 1000.0);
            return rate * Math.clamp(0.1 + 1.8 * done, 0.1, 1);
        }
        double now = rate;
        for (Burst burst : bursts) {
            long period = burst.every().toMillis();
            now *= elapsedMicros / 1000 % period >= period - burst.lasts().toMillis() ? burst.times() : 1;
        }
        return Math.min(now, MAX_RATE);
    }

    private static boolean isWholeSeconds(Duration time) {
        return time.toNanosPart() == 0 && !time.isNegative() && time.compareTo(MAX_DURATION) <= 0;
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw new IllegalArgumentException(rule);
        }
    }
}
