package tipfleet.storage.relay;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Decides which chunks of one block to offer to which sink. Pure.
 *
 * <p>A replica offers whatever it has. The feed rations a new block: each sink is offered chunks that no other has
 * been offered, at the pace at which it asks for them, so one whole copy is in the fleet before the feed's uplink
 * carries any chunk twice. Then everyone is offered everything, since a sink that has stopped may sit on the only copy
 * of a chunk.
 *
 * @param <K> a sink
 */
final class Offers<K> {
    private static final int FIRST_RATION = 4;

    private static final class Told {
        final BitSet chunks = new BitSet();
        int ration = FIRST_RATION;
    }

    private final Map<K, Told> sinks = new LinkedHashMap<>();
    private final BitSet held = new BitSet();
    private final BitSet neverOffered = new BitSet();

    /** Adds the chunks from {@code from} up to, but without, {@code to}. */
    void hold(int from, int to) {
        held.set(from, to);
    }

    boolean holds(int chunk) {
        return held.get(chunk);
    }

    void startRationing() {
        neverOffered.or(held);
    }

    /** A sink that joins twice is stuck, perhaps with a ration of chunks that it already has: it is told everything. */
    void join(K sink) {
        if (sinks.put(sink, new Told()) != null) {
            neverOffered.clear();
        }
    }

    void leave(K sink) {
        sinks.remove(sink);
    }

    boolean hasSinks() {
        return !sinks.isEmpty();
    }

    void requested(K sink) {
        Told told = sinks.get(sink);
        if (told != null) {
            told.ration++;
        }
    }

    /** The chunk was damaged on its way. */
    void offerAgain(K sink, int chunk) {
        Told told = sinks.get(sink);
        if (told != null) {
            told.chunks.clear(chunk);
        }
    }

    /** Passes on the offers that are due. Each is made once. */
    void announce(BiConsumer<K, BitSet> offer) {
        boolean rationing = !neverOffered.isEmpty();
        sinks.keySet().forEach(sink -> announceTo(sink, chunks -> offer.accept(sink, chunks)));
        if (rationing && neverOffered.isEmpty()) {
            announce(offer);
        }
    }

    /** Like {@link #announce}, for one sink. */
    void announceTo(K sink, Consumer<BitSet> offer) {
        Told told = sinks.get(sink);
        if (told == null) {
            return;
        }
        BitSet news = new BitSet();
        for (; told.ration > 0 && !neverOffered.isEmpty(); told.ration--) {
            news.set(neverOffered.nextSetBit(0));
            neverOffered.andNot(news);
        }
        if (neverOffered.isEmpty()) {
            news.or(held);
        }
        news.andNot(told.chunks);
        if (!news.isEmpty()) {
            told.chunks.or(news);
            offer.accept(news);
        }
    }
}
