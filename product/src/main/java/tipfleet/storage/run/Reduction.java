package tipfleet.storage.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Reducer;

/**
 * Writes what an index's {@link Reducer} makes of each key's entries. Keys that share a point have their entries mixed, so they are reduced side
 * by side, and written newest first again. One thread owns it.
 */
final class Reduction {
    /** After so many entries of a point's later keys, all its keys are ended at the next height. That bounds the memory for a crowd. */
    private static final int MOST_TWIN_ENTRIES = 1 << 16;

    private record Reduced(Bytes key, long height, int index, Bytes value) {}

    private final Index kind;
    private final ListPartWriter out;
    private final Reducer first;
    private final byte[] firstKey;
    private final Reducer.Output ofFirstKey;
    private final Map<Bytes, Reducer> twins = new LinkedHashMap<>();
    private final RunCursor written = new RunCursor() {
        @Override
        boolean next() {
            return false;
        }
    };
    private int twinEntries;

    Reduction(Index kind, ListPartWriter out) {
        this.kind = kind;
        this.out = out;
        first = kind.newReducer();
        firstKey = new byte[kind.keyBytes()];
        ofFirstKey = (height, index, value) -> add(firstKey, height, index, value);
    }

    void write(RunCursor entry) throws IOException {
        for (boolean more = entry.next(); more; finish()) {
            written.point = entry.point;
            System.arraycopy(entry.bytes, entry.keyAt, firstKey, 0, firstKey.length);
            for (boolean full = false; more && entry.point == written.point && !full; ) {
                Reducer reducer = reducerOf(entry);
                long height = entry.height;
                reducer.add(height, entry.index, ByteBuffer.wrap(entry.bytes, entry.valueAt, entry.valueLength));
                more = entry.next();
                full = reducer.isFull() || (twinEntries >= MOST_TWIN_ENTRIES && entry.height != height);
            }
        }
    }

    private Reducer reducerOf(RunCursor entry) {
        if (entry.hasKey(written.point, firstKey)) {
            return first;
        }
        twinEntries++;
        return twins.computeIfAbsent(Bytes.wrap(entry.key(kind)), _ -> kind.newReducer());
    }

    private void finish() throws IOException {
        if (twins.isEmpty()) {
            first.finish(ofFirstKey);
            return;
        }
        twins.put(Bytes.wrap(firstKey), first);
        List<Reduced> all = new ArrayList<>();
        for (Map.Entry<Bytes, Reducer> twin : twins.entrySet()) {
            twin.getValue()
                    .finish((height, index, value) ->
                            all.add(new Reduced(twin.getKey(), height, index, Bytes.read(value, value.remaining()))));
        }
        all.sort(Comparator.comparingLong(Reduced::height)
                .thenComparingInt(Reduced::index)
                .reversed());
        for (Reduced each : all) {
            add(
                    each.key().array(),
                    each.height(),
                    each.index(),
                    ByteBuffer.wrap(each.value().array()));
        }
        twins.clear();
        twinEntries = 0;
    }

    private void add(byte[] key, long height, int index, ByteBuffer value) throws IOException {
        written.bytes = key;
        written.height = height;
        written.index = index;
        out.add(written, 0, value);
    }
}
