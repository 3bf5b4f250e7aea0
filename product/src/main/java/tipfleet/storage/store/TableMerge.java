package tipfleet.storage.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Reads the same table of several blocks as one: in order of name, and for each name from the newest block down. */
final class TableMerge {
    private final PriorityQueue<Source> sources = new PriorityQueue<>();
    private final BlockFiles files;
    private final Queue<IndexedBlock> unopened;
    private final Opener opener;

    interface Opener {
        SortedEntries open(IndexedBlock block) throws IOException;
    }

    TableMerge(List<IndexedBlock> blocks, Opener opener, BlockFiles files) {
        this.files = files;
        this.unopened = new ArrayDeque<>(blocks);
        this.opener = opener;
    }

    boolean hasEntry() {
        for (IndexedBlock block = unopened.poll(); block != null; block = unopened.poll()) {
            try {
                advance(new Source(block, opener.open(block)));
            } catch (IOException e) {
                throw files.failed(block.info(), e);
            }
        }
        return !sources.isEmpty();
    }

    SortedEntries entry() {
        return sources.element().entries;
    }

    /** The height of the block that the entry is from. */
    long height() {
        return sources.element().block.info().height();
    }

    /** Moves on by one entry, and returns whether that has the same name. */
    boolean nextOfName() {
        Source source = sources.remove();
        byte[] lastName = source.entries.name();
        advance(source);
        return hasEntry() && Arrays.equals(entry().name(), lastName);
    }

    /** Moves on, past any older blocks' entries for the same name. */
    void nextName() {
        for (boolean same = true; same; ) {
            same = nextOfName();
        }
    }

    private void advance(Source source) {
        try {
            if (source.entries.next()) {
                sources.add(source);
            }
        } catch (IOException e) {
            throw files.failed(source.block.info(), e);
        }
    }

    private record Source(IndexedBlock block, SortedEntries entries) implements Comparable<Source> {
        @Override
        public int compareTo(Source other) {
            int order = Arrays.compareUnsigned(entries.name(), other.entries.name());
            return order != 0
                    ? order
                    : Long.compare(other.block.info().height(), block.info().height());
        }
    }
}
