package tipfleet.storage.blockfile;

import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/** Writes format 3, which is format 2 with {@link BlockEvents} at the end. This is the only place where a new block's logs are parsed. */
final class Format3Encoder extends Format2Encoder {
    private final BlockEventsWriter events;

    Format3Encoder(BlockHeader header, Bytes member, long expectedBytes) {
        super(header, member, expectedBytes);
        events = new BlockEventsWriter(header, !member.isEmpty());
    }

    @Override
    int version() {
        return 3;
    }

    @Override
    void noteEvents(int index, Transaction transaction) {
        events.add(index, transaction);
    }

    @Override
    Bytes storedMember() {
        return BlockMember.store(member, events.logs());
    }

    @Override
    Layout writeIndexes(int ethereum) {
        Layout layout = super.writeIndexes(ethereum);
        reserve(events.complete());
        events.write(frames, out);
        return layout;
    }
}
