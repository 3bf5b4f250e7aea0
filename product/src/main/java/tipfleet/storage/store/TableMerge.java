package tipfleet.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.Table;

/** Reads the same table of several blocks as one: in order of name, and for each name from the newest block down. */
final class TableMerge {
    private final PriorityQueue<Source> sources = new PriorityQueue<>();
    private final BlockFiles files;
    private final byte[] lastName = new byte[Hash.BYTES];

    TableMerge(List<IndexedBlock> blocks, Function<BlockIndex, Table> table, BlockFiles files) {
        this.files = files;
        for (IndexedBlock block : blocks) {
            advance(new Source(block, table.apply(block.index()).cursor()));
        }
    }

    boolean hasEntry() {
        return !sources.isEmpty();
    }

    Table.Cursor entry() {
        return sources.element().cursor;
    }

    /** The height of the block that the entry is from. */
    long height() {
        return sources.element().height;
    }

    /** Moves on by one entry, and returns whether that has the same name. */
    boolean nextOfName() {
        Source source = sources.remove();
        source.name.get(0, lastName);
        advance(source);
        return hasEntry() && Arrays.equals(sources.element().name.array(), lastName);
    }

    /** Moves on, past any older blocks' entries for the same name. */
    void nextName() {
        for (boolean same = true; same; ) {
            same = nextOfName();
        }
    }

    private void advance(Source source) {
        try {
            if (source.cursor.next()) {
                source.cursor.copyName(source.name.clear());
                source.head = source.name.getLong(0);
                sources.add(source);
            }
        } catch (IOException e) {
            throw files.failed(source.block.info(), e);
        }
    }

    private static final class Source implements Comparable<Source> {
        final IndexedBlock block;
        final Table.Cursor cursor;
        final long height;
        final ByteBuffer name = ByteBuffer.allocate(Hash.BYTES);

        /** The start of the name, which decides nearly every comparison. */
        long head;

        Source(IndexedBlock block, Table.Cursor cursor) {
            this.block = block;
            this.cursor = cursor;
            this.height = block.info().height();
        }

        @Override
        public int compareTo(Source other) {
            int order = head == other.head ? cursor.compareName(other.cursor) : Long.compareUnsigned(head, other.head);
            return order != 0 ? order : Long.compare(other.height, height);
        }
    }
}
