package tipfleet.storage.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.blockfile.EncodedTransaction;
import tipfleet.storage.index.Index;

/**
 * Decides what a part keeps of the entries that a cut or a merge gives it.
 *
 * <p>With a limit of 2 whole transactions and 3 entries a block, an account's history 9.4 9.1 8.7 8.6 8.5 8.2 8.0 7.3
 * (height and index) becomes: 9.4 and 9.1 whole, pointers to 8.7, 8.6 and 8.5, a {@link RunEntry#MORE} for block 8, and a
 * pointer to 7.3. So even an account in every payment takes a few hundred bytes a block.
 */
public final class CompactionFilter {
    /** A transaction stays a pointer if its copies, one for each party, would take more than this. */
    static final int LARGEST_WHOLE_BYTES = 16 * 1024;

    /** Reads the transactions that pointers lead to. */
    @FunctionalInterface
    public interface Bodies {
        EncodedTransaction read(long height, int position) throws IOException;
    }

    private final RunPolicy policy;
    private final @Nullable Bodies bodies;

    /** Without {@code bodies}, pointers stay pointers. */
    public CompactionFilter(RunPolicy policy, @Nullable Bodies bodies) {
        this.policy = policy;
        this.bodies = bodies;
    }

    /** Writes a whole part. */
    public void write(Index kind, RunCursor entries, PartWriter writer) throws IOException {
        switch (writer) {
            case HashPartWriter out -> out.write(entries);
            case ListPartWriter out ->
                writeLists(kind, kind.isBase() ? new HeadCursor(entries, kind, policy) : entries, out);
        }
    }

    private void writeLists(Index kind, RunCursor entry, ListPartWriter out) throws IOException {
        switch (kind.mergeRule()) {
            case THINNED -> writeHistories(entry, out);
            case NEWEST -> writeNewest(entry, out);
            case REDUCED -> new Reduction(kind, out).write(entry);
            case ALL -> {
                while (entry.next()) {
                    out.add(entry, entry.valueLength, body(entry));
                }
            }
        }
        out.finish();
    }

    private static void writeNewest(RunCursor entry, ListPartWriter out) throws IOException {
        while (entry.next()) {
            if (!out.endsWithKeyOf(entry)) {
                out.add(entry, entry.valueLength, null);
            }
        }
    }

    private void writeHistories(RunCursor entry, ListPartWriter out) throws IOException {
        // Behind a base, the newest transactions of a run are no likelier to be read than any others.
        boolean keepsBodies =
                out.run().format().isFiltered() || out.run().kind().isBase();
        int ofAccount = 0;
        int ofBlock = 0;
        long height = -1;
        boolean blockEnded = false;
        while (entry.next()) {
            boolean newAccount = !out.endsWithKeyOf(entry);
            ofAccount = newAccount ? 0 : ofAccount;
            if (newAccount || entry.height != height) {
                height = entry.height;
                ofBlock = 0;
                blockEnded = false;
            }
            if (blockEnded) {
                continue;
            }
            boolean recent = ofAccount < policy.wholePerAccount();
            if (entry.index == RunEntry.MORE || (!recent && ofBlock >= policy.pointersPerBlock())) {
                int bitmapBytes = entry.isBitmap() ? entry.valueLength : 0;
                entry.index = RunEntry.MORE;
                out.add(entry, bitmapBytes, null);
                blockEnded = true;
            } else if (recent && keepsBodies) {
                out.add(entry, entry.valueLength, body(entry));
            } else {
                out.add(entry, TransactionValue.POINTER_BYTES, null);
            }
            ofAccount++;
            ofBlock++;
        }
    }

    private @Nullable ByteBuffer body(RunCursor pointer) throws IOException {
        return bodies == null || !pointer.lacksBody
                ? null
                : bodies.read(pointer.height, pointer.intAt(pointer.valueAt)).bytes();
    }
}
