package tipfleet.storage.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tipfleet.storage.blockfile.BlockFile;

/**
 * Where the transactions of one page of a history are. They lie far apart, and on a cold disk each would be a wait of its
 * own. So all are found first, and once one of them has been slow to read, the rest are asked of the disk together.
 */
final class HistoryPage {
    /** Several times a read from the page cache, and less than one from any disk. */
    private static final long COLD_READ_NANOS = 30_000;

    private static final int USUAL_TRANSACTION_BYTES = 1024;

    private record Place(BlockFile file, int position) {}

    private final List<Place> places = new ArrayList<>();
    private final int limit;

    HistoryPage(int limit) {
        this.limit = limit;
    }

    /** Returns whether there is room for more. */
    boolean add(BlockFile file, int position) {
        places.add(new Place(file, position));
        return places.size() < limit;
    }

    void read(BlockFiles files, Predicate<StoredTransaction> wantsMore) {
        boolean askedAhead = false;
        for (int i = 0; i < places.size(); i++) {
            long startNanos = System.nanoTime();
            StoredTransaction found = read(places.get(i), files);
            if (!askedAhead && System.nanoTime() - startNanos > COLD_READ_NANOS) {
                askedAhead = true;
                for (Place later : places.subList(i + 1, places.size())) {
                    files.readAhead(later.file().info(), later.position(), USUAL_TRANSACTION_BYTES);
                }
            }
            if (!wantsMore.test(found)) {
                return;
            }
        }
    }

    private static StoredTransaction read(Place place, BlockFiles files) {
        try {
            return place.file().transaction(place.position(), StoredTransaction::new);
        } catch (IOException e) {
            throw files.failed(place.file().info(), e);
        }
    }
}
