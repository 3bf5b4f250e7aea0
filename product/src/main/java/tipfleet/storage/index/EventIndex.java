package tipfleet.storage.index;

import java.security.MessageDigest;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;

/** Under the digest of each {@link EventKey}, the {@link Postings} of each block that has such a log or transfer. */
final class EventIndex extends Index {
    private final boolean bareTopics;

    /** It has either the keys of {@linkplain EventKey#isBareTopic bare topics}, or all others. */
    EventIndex(String name, int id, boolean bareTopics) {
        super(name, id, Address.BYTES, MergeRule.ALL, Sharding.BY_ADDRESS, DiskRank.OWNERS);
        this.bareTopics = bareTopics;
    }

    @Override
    public void extract(IndexPass block, EntrySink sink) {
        MessageDigest sha256 = Hash.newSha256();
        block.onEvents((events, pace) -> events.forEachKey(bareTopics, (key, indexes) -> {
            byte[] digest = key.digest(sha256);
            if (sink.wants(digest)) {
                Bytes value = Postings.encode(indexes.get(), events.hasMembers());
                sink.add(digest, 0, 0, value.array(), 0, value.length());
            }
            pace.step();
        }));
    }

    /** Most keys are in a block or two, and are then answered by the base alone. */
    @Override
    public int headEntries(int usual) {
        return Math.min(usual, 8);
    }

    @Override
    public long estimateBytes(Totals blocks, boolean whole) {
        // A header does not tell how many logs its block has. Bytes beyond those of plain transactions are mostly logs.
        long logBytes = Math.max(0, blocks.bytes() - 500 * blocks.transactions());
        return bareTopics ? logBytes / 24 : blocks.bytes() / 32 + logBytes / 8;
    }
}
