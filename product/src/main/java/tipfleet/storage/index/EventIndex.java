package tipfleet.storage.index;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;

/** Under each of the {@link EventKeys}, the {@link Postings} of each block that has such a log or transfer. */
final class EventIndex extends Index {
    EventIndex() {
        super("EVENTS", 20, Address.BYTES, MergeRule.ALL, Sharding.BY_ADDRESS, DiskRank.OWNERS);
    }

    @Override
    public void extract(IndexPass block, EntrySink sink) {
        Map<Bytes, List<Integer>> filed = new LinkedHashMap<>();
        block.onEventKey((key, index) -> {
            if (sink.wants(key.array())) {
                filed.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(index);
            }
        });
        block.onEnd(() -> filed.forEach((key, indexes) -> {
            Bytes value =
                    Postings.encode(indexes.stream().mapToInt(Integer::intValue).toArray(), block.hasMembers());
            sink.add(key.array(), 0, 0, value.array(), 0, value.length());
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
        return blocks.bytes() / 32 + Math.max(0, blocks.bytes() - 500 * blocks.transactions()) / 8;
    }
}
