package tipfleet.storage.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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
 * be a wait of its own. So all are found first, and if any may be slow to read, the next few are always asked for ahead.
 */
final class HistoryPage {
    /** What a row in the archive is charged before any is read, so that a long page turns costly before it has asked for one. */
    private static final int ARCHIVED_ROW_BYTES = 1024;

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
        int window = archived > 0 || !PageCache.isOnlySource() ? OverlappedReads.AT_ONCE : 0;
        for (int next = 0, asked = 0; next < places.size(); next++) {
            for (asked = Math.max(asked, next); asked < Math.min(places.size(), next + window); asked++) {
                places.set(asked, places.get(asked).ahead(files));
            }
            if (!wantsMore.test(places.get(next).read(files))) {
                return;
            }
        }
    }
}
