package tipfleet.bulk;

import java.io.IOException;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.reader.NodeRange;
import tipfleet.ingest.reader.ReadSettings;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.BinaryBlock;
import tipfleet.storage.blockjson.StateMarks;

/** A range of an Ethereum node's chain. Its blocks are numbered by height. */
public final class NodeInput implements BlockInput {
    private final NodeRange range;
    private final long from;
    private final boolean beginsLedger;
    private volatile long position;

    /** Unless it begins the ledger, it has only what its blocks change. A null {@code to} is the node's head. */
    public NodeInput(URI url, ReadSettings settings, long from, @Nullable Long to, boolean beginsLedger)
            throws IOException {
        this.range = new NodeRange(url, settings, from, to, beginsLedger);
        this.from = from;
        this.beginsLedger = beginsLedger;
    }

    @Override
    public String label() {
        return range + ", block";
    }

    @Override
    public Source source() {
        return beginsLedger ? Source.NODE_WITH_STATE : Source.NODE;
    }

    @Override
    public String settings() {
        return range.checks() + ", " + source() + ", state from " + range.stateFrom();
    }

    @Override
    public @Nullable Raw next() throws IOException {
        Block block = range.next();
        if (block == null) {
            return null;
        }
        position = block.height() - from;
        return new Raw(
                block.height(),
                Bytes.wrap(BinaryBlock.toBytes(block)),
                true,
                beginsLedger && block.height() == from ? new StateMarks(true, range.stateFrom(), 0) : StateMarks.NONE);
    }

    @Override
    public boolean skipTo(BlockHeader block) throws IOException {
        return range.skipTo(block);
    }

    @Override
    public long size() {
        return range.blockCount();
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public void close() throws IOException {
        range.close();
    }
}
