package tipfleet.storage.blockfile;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;

/** Writes format 3, which is format 2 with {@link BlockEvents} at the end. This is the only place where a new block's logs are parsed. */
final class Format3Encoder extends Format2Encoder {
    private @Nullable BlockEventsWriter events;

    Format3Encoder(BlockHeader header, long expectedBytes) {
        super(header, expectedBytes);
    }

    @Override
    int version() {
        return 3;
    }

    @Override
    Bytes storedMember(Block block) {
        return BlockMember.store(block.ethereum(), events(block).logs());
    }

    @Override
    Layout writeIndexes(Block block, int ethereum) {
        Layout layout = super.writeIndexes(block, ethereum);
        reserve(events(block).complete());
        events(block).write(frames, out);
        return layout;
    }

    private BlockEventsWriter events(Block block) {
        if (events == null) {
            events = new BlockEventsWriter(header, !block.ethereum().isEmpty());
            for (int index = 0; index < header.transactionCount(); index++) {
                events.add(index, block.transactions().get(index));
            }
        }
        return events;
    }
}
