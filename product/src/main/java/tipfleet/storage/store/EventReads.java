package tipfleet.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.blockfile.BlockEvents;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.blockfile.Key;
import tipfleet.storage.index.Postings;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;

/** Searches single blocks for logs, transfers and accounts. Any thread may use it while it holds the window's blocks that it names. */
final class EventReads {
    /** Reading so many transactions costs about what another look-up would. */
    private static final int FEW_TRANSACTIONS = 2;

    @FunctionalInterface
    interface Reading<T> {
        T from(BlockEvents events) throws IOException;
    }

    private final BlockFiles files;
    private final WindowEvents window;

    EventReads(BlockFiles files, WindowEvents window) {
        this.files = files;
        this.window = window;
    }

    <T> T read(IndexedBlock block, Reading<T> reading) {
        try {
            return reading.from(window.of(block));
        } catch (IOException e) {
            throw files.failed(block.info(), e);
        }
    }

    /** The block's entry of postings, if the range has it and the reading finds any transaction. */
    List<RunEntry> postings(IndexedBlock block, ScanRange range, Reading<BitSet> reading) {
        long height = block.info().height();
        BitSet found = range.contains(height, 0) ? read(block, reading) : new BitSet(0);
        ReadMeter.charge(found.cardinality());
        return found.isEmpty()
                ? List.of()
                : List.of(new RunEntry(height, 0, Postings.encode(found.stream().toArray(), block.hasMember(), 0)));
    }

    List<RunEntry> assets(IndexedBlock block, Address account, ScanRange range) {
        List<Bytes> assets = read(block, events -> events.holdings(account)).stream()
                .map(held -> Bytes.wrap(held.asset().toBytes()))
                .toList();
        return BlockSearches.entries(block.info(), assets, range);
    }

    /** See {@link Snapshot#transactionsUnder}. The block is given as it is in the window, if it is there. */
    BitSet under(BlockFile file, @Nullable IndexedBlock recent, List<List<EventKey>> conditions) {
        try {
            BlockEvents events =
                    Objects.requireNonNull(recent != null ? recent.events() : file.loadEvents(ByteBuffer::allocate));
            BitSet found = events.transactions(conditions.getFirst());
            for (int i = 1; i < conditions.size() && found.cardinality() > FEW_TRANSACTIONS; i++) {
                found.and(events.transactions(conditions.get(i)));
            }
            return found;
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }

    /** See {@link Snapshot#transactionsNaming}. From the archive, many small reads would take longer than a scan. */
    BitSet naming(BlockFile file, @Nullable IndexedBlock recent, Collection<Address> accounts) {
        try {
            BlockEvents events = recent != null
                    ? window.of(recent)
                    : files.isLocal(file.info()) ? file.loadEvents(ByteBuffer::allocate) : null;
            if (events == null || !files.isLocal(file.info())) {
                return BlockFile.allIndexes(file.info().header());
            }
            BlockIndex index = recent != null ? recent.index() : file.loadIndex();
            BitSet found = new BitSet();
            IntStream.Builder positions = IntStream.builder();
            for (Address account : accounts) {
                found.or(events.derivedMentions(account));
                boolean _ = index.visitHistory(Key.of(account), BlockIndex.END, position -> {
                    positions.add(position);
                    return true;
                });
            }
            found.or(file.indexesAt(positions.build().sorted().distinct().toArray()));
            return found;
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }
}
