package tipfleet.store;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import tipfleet.blockfile.BlockIndex;
import tipfleet.blockfile.Table;

/** Reads the same table of several blocks as one: in order of name, and for each name from the newest block down. */
final class TableMerge {
    private final PriorityQueue<Source> sources = new PriorityQueue<>();
    private final BlockFiles files;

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

    void next() {
        advance(sources.remove());
    }

    /** Moves on, past any older blocks' entries for the same name. */
    void nextName() {
        Source newest = sources.remove();
        while (hasEntry() && entry().compareName(newest.cursor) == 0) {
            next();
        }
        advance(newest);
    }

    private void advance(Source source) {
        try {
            if (source.cursor.next()) {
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

        Source(IndexedBlock block, Table.Cursor cursor) {
            this.block = block;
            this.cursor = cursor;
            this.height = block.info().height();
        }

        @Override
        public int compareTo(Source other) {
            int order = cursor.compareName(other.cursor);
            return order != 0 ? order : Long.compare(other.height, height);
        }
    }
}
