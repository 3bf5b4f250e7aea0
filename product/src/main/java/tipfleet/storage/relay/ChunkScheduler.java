package tipfleet.storage.relay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Decides which chunk to ask of which source. Pure: it is told what happened and when, and returns requests.
 *
 * <p>Each source may owe only a few chunks, so a fast source is asked often, a slow one seldom, and a paused one not
 * again. The oldest block goes first and, within it, the chunk that fewest sources offer, which is also the one that
 * this node's own sinks most likely lack. A source with nothing new to give is asked for chunks that another owes and
 * is late with.
 *
 * @param <S> a source
 * @param <B> a block
 */
final class ChunkScheduler<S, B> {
    /** @param repeat whether another source still owes the chunk */
    record Request<S, B>(S source, B block, int chunk, Urgency urgency, long sentNanos, boolean repeat) {}

    /** Below this, a collector's pause or a query's turn on the core would look like lateness. */
    static final long MIN_LATE_NANOS = Duration.ofMillis(25).toNanos();

    /** Sources hold back old blocks on purpose, so their delays say little. */
    static final long CATCH_UP_LATE_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int LATE_FACTOR = 3;

    private final RandomGenerator random;
    private final Map<B, Wanted> wanted = new LinkedHashMap<>();
    private final Map<S, Supplier> suppliers = new LinkedHashMap<>();
    private long usualDelayNanos = MIN_LATE_NANOS / LATE_FACTOR;

    ChunkScheduler(RandomGenerator random) {
        this.random = random;
    }

    /** Starts on a block. Blocks of one urgency have priority in the order of these calls. */
    void want(B block, int chunks, Urgency urgency) {
        wanted.put(block, new Wanted(chunks, urgency));
    }

    /** Asks only for the chunks below this number, since the others are on their way. */
    void limit(B block, int below) {
        Wanted state = wanted.get(block);
        if (state != null) {
            state.limit = below;
        }
    }

    /** Ends work on a block. Requests for it stay owed, since their answers still take up the link. */
    void forget(B block) {
        wanted.remove(block);
    }

    void offered(S source, B block, BitSet chunks) {
        Wanted state = wanted.get(block);
        if (state != null) {
            suppliers.computeIfAbsent(source, Supplier::new);
            chunks.stream().filter(chunk -> chunk < state.chunks).forEach(chunk -> state.setOffer(source, chunk, true));
        }
    }

    /** The chunk is verified and written. */
    void held(B block, int chunk) {
        Wanted state = wanted.get(block);
        if (state != null) {
            state.missing.clear(chunk);
        }
    }

    /**
     * Settles a request. A chunk that was declined or damaged is not asked of this source until it offers it again.
     *
     * @param good whether the source sent the chunk intact
     */
    void answered(S source, B block, int chunk, boolean good, long nowNanos) {
        Supplier supplier = suppliers.get(source);
        if (supplier == null) {
            return;
        }
        for (Request<S, B> request : supplier.owed) {
            if (request.chunk == chunk && request.block.equals(block)) {
                supplier.owed.remove(request);
                if (good && request.urgency == Urgency.LIVE) {
                    long delayNanos = nowNanos - request.sentNanos;
                    supplier.pace.delivered(delayNanos);
                    // A source that wakes from a pause must not make seconds look usual.
                    usualDelayNanos += (Math.min(delayNanos, lateNanos(Urgency.LIVE)) - usualDelayNanos) / 8;
                }
                release(request);
                return;
            }
        }
    }

    /** The source's connection is gone, and its offers and debts with it. */
    void lost(S source) {
        Supplier supplier = suppliers.remove(source);
        if (supplier != null) {
            supplier.owed.forEach(this::release);
            for (Wanted state : wanted.values()) {
                state.offers.getOrDefault(source, new BitSet()).stream().forEach(chunk -> state.offerCount[chunk]--);
                state.offers.remove(source);
            }
        }
    }

    /** The requests to send now. Call it after any news, and every few milliseconds while a block is wanted. */
    List<Request<S, B>> plan(long nowNanos) {
        List<Supplier> quickestFirst = new ArrayList<>(suppliers.values());
        quickestFirst.sort(Comparator.comparingLong(supplier -> supplier.pace.delayNanos()));
        List<Request<S, B>> requests = new ArrayList<>();
        for (Urgency urgency : Urgency.values()) {
            for (Supplier supplier : quickestFirst) {
                int room = supplier.room(urgency);
                for (Map.Entry<B, Wanted> entry : wanted.entrySet()) {
                    Wanted state = entry.getValue();
                    for (; room > 0 && state.urgency == urgency; room--) {
                        int chunk = choose(supplier.source, state, nowNanos);
                        if (chunk < 0) {
                            break;
                        }
                        requests.add(ask(supplier, entry.getKey(), state, chunk, nowNanos));
                    }
                }
            }
        }
        return requests;
    }

    /** Whether any source offers a chunk that is still missing. */
    boolean isOnOffer(B block) {
        Wanted state = wanted.get(block);
        return state != null && state.offers.values().stream().anyMatch(state.missing::intersects);
    }

    private int choose(S source, Wanted state, long nowNanos) {
        BitSet offers = state.offers.get(source);
        if (offers == null) {
            return -1;
        }
        long lateNanos = lateNanos(state.urgency);
        int best = -1;
        int bestRank = Integer.MAX_VALUE;
        int ties = 0;
        offers.and(state.missing);
        for (int chunk = offers.nextSetBit(0);
                chunk >= 0 && chunk < state.limit;
                chunk = offers.nextSetBit(chunk + 1)) {
            boolean owed = state.owedCount[chunk] > 0;
            if (owed && nowNanos - state.askedNanos[chunk] < lateNanos) {
                continue;
            }
            int rank = owed ? 0 : state.offerCount[chunk];
            if (rank < bestRank) {
                bestRank = rank;
                ties = 0;
            }
            if (rank == bestRank && random.nextInt(++ties) == 0) {
                best = chunk;
            }
        }
        return best;
    }

    private Request<S, B> ask(Supplier supplier, B block, Wanted state, int chunk, long nowNanos) {
        boolean repeat = state.owedCount[chunk]++ > 0;
        state.askedNanos[chunk] = nowNanos;
        // Using up the offer means that no source is asked twice for one chunk, which bounds what the feed sends.
        state.setOffer(supplier.source, chunk, false);
        Request<S, B> request = new Request<>(supplier.source, block, chunk, state.urgency, nowNanos, repeat);
        supplier.owed.add(request);
        return request;
    }

    private void release(Request<S, B> request) {
        Wanted state = wanted.get(request.block);
        if (state != null && state.owedCount[request.chunk] > 0) {
            state.owedCount[request.chunk]--;
        }
    }

    private long lateNanos(Urgency urgency) {
        return urgency == Urgency.LIVE ? Math.max(MIN_LATE_NANOS, LATE_FACTOR * usualDelayNanos) : CATCH_UP_LATE_NANOS;
    }

    private final class Supplier {
        final S source;
        final RequestWindow pace = new RequestWindow();
        final List<Request<S, B>> owed = new ArrayList<>();

        Supplier(S source) {
            this.source = source;
        }

        /** Each urgency has its own window, so that a throttled old block never keeps a live one waiting. */
        int room(Urgency urgency) {
            int room = urgency == Urgency.LIVE ? pace.window() : RequestWindow.CATCH_UP_WINDOW;
            for (Request<S, B> request : owed) {
                room -= request.urgency == urgency ? 1 : 0;
            }
            return room;
        }
    }

    private final class Wanted {
        final int chunks;
        int limit = Integer.MAX_VALUE;
        final Urgency urgency;
        final BitSet missing = new BitSet();
        final Map<S, BitSet> offers = new LinkedHashMap<>();
        final int[] offerCount;
        final int[] owedCount;
        final long[] askedNanos;

        Wanted(int chunks, Urgency urgency) {
            this.chunks = chunks;
            this.urgency = urgency;
            missing.set(0, chunks);
            offerCount = new int[chunks];
            owedCount = new int[chunks];
            askedNanos = new long[chunks];
        }

        void setOffer(S source, int chunk, boolean open) {
            BitSet own = offers.computeIfAbsent(source, _ -> new BitSet());
            if (own.get(chunk) != open) {
                own.set(chunk, open);
                offerCount[chunk] += open ? 1 : -1;
            }
        }
    }
}
