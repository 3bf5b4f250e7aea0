package tipfleet.serving.admission;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps a loop at its best rate while thousands of connections are waiting, by serving the same few again and again.
 *
 * <p>Taken in turn, each connection's state has left the processor's caches before its next request, and an answer
 * costs half as much again. So once a crowd has lasted, a round serves only its first few turns and parks the others.
 * Spare time goes to those parked last. The rest are refused after a second, and all together, since a balancer turns
 * away for a while at each refusal.
 *
 * @param <C> a connection
 */
public final class ConnectionParking<C> {
    /** This many waiting connections are a crowd. Fewer are all answered within some 50 ms. */
    public static final int SIZE = 1000;

    /** About as many as a core's own cache has room for. */
    public static final int TURNS_PER_ROUND = 64;

    /** Refusing 10,000 takes up to 0.4 s more, and no client may wait for 2 s. */
    public static final long LONGEST_PARKED_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A burst, or the backlog from a pause, is best served in order. So a crowd must outlast both of these. */
    private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int LASTING_ROUNDS = 3;

    /** A crowd has gone when a round finds it away for this long. Its clients are back well within it after their refusals. */
    private static final long GONE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int SPARE_TURNS = 8;

    private final LongSupplier clock;
    private final Consumer<C> serve;
    private final Consumer<C> refuse;
    private final ArrayDeque<C> parked = new ArrayDeque<>();

    private int turns;
    private boolean hadTurns;
    private boolean crowdedRound;
    private int crowdedRounds;
    private long cameNanos;
    private long seenNanos;
    private boolean lasting;
    private long firstParkedNanos;

    /** Each parked connection goes to one of the two consumers, once. */
    public ConnectionParking(LongSupplier nanoClock, Consumer<C> serve, Consumer<C> refuse) {
        clock = nanoClock;
        this.serve = serve;
        this.refuse = refuse;
    }

    /** Begins a turn. Returns whether it should be parked. */
    public boolean parksNext() {
        turns++;
        if (!crowdedRound && turns + parked.size() >= SIZE) {
            crowdedRound = true;
            cameNanos = crowdedRounds == 0 ? clock.getAsLong() : cameNanos;
        }
        return lasting && turns > TURNS_PER_ROUND;
    }

    public void park(C connection) {
        if (parked.isEmpty()) {
            firstParkedNanos = clock.getAsLong();
        }
        parked.addLast(connection);
        // It is counted among the parked from now on.
        turns--;
    }

    public void endRound() {
        if (crowdedRound) {
            seenNanos = clock.getAsLong();
            crowdedRounds = Math.min(crowdedRounds + 1, LASTING_ROUNDS);
            lasting = crowdedRounds == LASTING_ROUNDS && seenNanos - cameNanos >= LASTING_NANOS;
        } else if (crowdedRounds > 0 && clock.getAsLong() - seenNanos > GONE_NANOS) {
            crowdedRounds = 0;
            lasting = false;
        }
        crowdedRound = false;
        turns = 0;
        hadTurns = true;
    }

    /** While it is true, call {@link #attend} after each look at the sockets. */
    public boolean hasParked() {
        return !parked.isEmpty();
    }

    public void attend() {
        if (clock.getAsLong() - firstParkedNanos >= LONGEST_PARKED_NANOS) {
            while (hasParked()) {
                refuse.accept(parked.removeFirst());
            }
            // Refusing may take long, and is no sign that the crowd has gone.
            seenNanos = clock.getAsLong();
        } else if (!lasting) {
            while (hasParked()) {
                serve.accept(parked.removeFirst());
            }
        } else if (!hadTurns) {
            for (int turn = 0; turn < SPARE_TURNS && hasParked(); turn++) {
                serve.accept(parked.removeLast());
            }
        }
        hadTurns = false;
    }
}
