package tipfleet.storage.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Address;
import tipfleet.runtime.os.PageCache;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.Key;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.OverlappedReads;

/**
 * Where the transactions of one page of a history are. They lie far apart, and in the archive or on a cold disk each would
 * be a wait of its own. So all are found first, and if any may be slow to read, they are asked for a few at a time.
 */
final class HistoryPage {
    /** What a row in the archive is charged before any is read, so that a long page turns costly before it has asked for one. */
    private static final int ARCHIVED_ROW_BYTES = 1024;

    /** A larger row is not read beside others. */
    private static final int USUAL_ROW_BYTES = 1 << 20;

    /** The places that a page had at some moment. */
    record Found(List<TransactionPlace> places) {}

    final Address address;
    final Key key;
    private final List<TransactionPlace> places = new ArrayList<>();
    private final int limit;
    private final BlockFiles files;

    HistoryPage(Address address, int limit, BlockFiles files) {
        this.address = address;
        this.limit = limit;
        this.files = files;
        key = Key.of(address);
    }

    int room() {
        return limit - places.size();
    }

    Found found() {
        return new Found(List.copyOf(places));
    }

    /** Adds as many as it has room for. */
    void add(List<TransactionPlace> more) {
        places.addAll(more.size() > room() ? more.subList(0, room()) : more);
    }

    void addFrom(IndexedBlock block, ScanRange range) {
        try {
            add(placesIn(block.file(), block.index(), range));
        } catch (IOException e) {
            throw files.failed(block.info(), e);
        }
    }

    /** The account's transactions in one block of the range, as far as there is room. Any thread may ask while nothing is added. */
    List<TransactionPlace> placesIn(BlockFile file, BlockIndex index, ScanRange range) throws IOException {
        BlockInfo block = file.info();
        int past = range.from(block.height()).pastIndex();
        List<TransactionPlace> found = new ArrayList<>();
        BlockIndex.HistoryVisitor visitor =
                position -> found.add(new TransactionPlace(block, position, null, file)) && found.size() < room();
        // Indexes name transactions by their position in the file, which rises with their index in the block.
        if (range.ascending()) {
            for (int position : index.historyAfter(key, past < 0 ? 0 : file.position(past), room())) {
                visitor.visit(position);
            }
        } else {
            index.visitHistory(
                    key, past >= block.header().transactionCount() ? BlockIndex.END : file.position(past), visitor);
        }
        return found;
    }

    void read(Predicate<StoredTransaction> wantsMore) {
        long archived = 0;
        for (TransactionPlace place : places) {
            archived += place.isInArchive(files) ? 1 : 0;
        }
        ReadMeter.charge(archived * ARCHIVED_ROW_BYTES);
        for (int from = 0; from < places.size(); from += OverlappedReads.AT_ONCE) {
            List<TransactionPlace> some = places.subList(from, Math.min(places.size(), from + OverlappedReads.AT_ONCE));
            boolean onLoop = PageCache.isOnlySource();
            if (!onLoop) {
                some.replaceAll(place -> place.ahead(files));
            }
            List<@Nullable StoredTransaction> small = onLoop || archived > 0
                    ? OverlappedReads.each(some, USUAL_ROW_BYTES, place -> place.read(files))
                    : Collections.nCopies(some.size(), null);
            for (int i = 0; i < some.size(); i++) {
                StoredTransaction row = small.get(i);
                if (!wantsMore.test(row != null ? row : some.get(i).read(files))) {
                    return;
                }
            }
        }
    }
}
