package tipfleet.bulk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockjson.StateMarks;

/** Consecutive blocks. One thread splits them apart, so that many can parse them. */
public interface BlockInput extends AutoCloseable {
    /**
     * One block, not yet checked.
     *
     * @param number its line, or its place among binary blocks, from 1
     * @param marks those of a binary block, which cannot carry them
     */
    record Raw(long number, Bytes bytes, boolean binary, StateMarks marks) {}

    /** Where blocks come from, which says what they may have of a starting state. */
    enum Source {
        FILE,
        NODE_WITH_STATE,
        /** Its blocks have only the accounts that they change. */
        NODE
    }

    /** What a block's number follows in a message, such as "blocks.json, line". It is known once a block has been read. */
    String label();

    /** Null at the end. */
    @Nullable
    Raw next() throws IOException;

    Source source();

    /** Every setting that decides what it makes of a block, or whether it accepts one. A repeat with others reads all again. */
    default String settings() {
        return "";
    }

    /** Goes on after that block, if it can tell without reading that it has the same blocks up to there. */
    default boolean skipTo(BlockHeader block) throws IOException {
        return false;
    }

    /** In any unit, which is the same for all inputs of an import; 0 if unknown. */
    long size();

    /** How much of that size has been read. Any thread may ask. */
    long position();

    @Override
    void close() throws IOException;
}
