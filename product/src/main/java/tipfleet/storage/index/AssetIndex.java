package tipfleet.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import tipfleet.protocol.ledger.Address;

/** Under each address, the tokens that it has sent or received. A run keeps each at the first height where it has it, and at later ones too if the account has very many. */
public final class AssetIndex extends Index {
    AssetIndex() {
        super("ASSETS", 21, Address.BYTES, MergeRule.REDUCED, Sharding.BY_ADDRESS, DiskRank.OWNERS);
    }

    @Override
    public void extract(IndexPass block, EntrySink sink) {
        block.onEvents((events, pace) -> events.forEachHolder((account, holdings) -> {
            byte[] key = account.toBytes();
            holdings.forEach(
                    held -> sink.add(key, 0, held.number(), held.asset().toBytes(), 0, Address.BYTES));
            pace.step();
        }));
    }

    @Override
    public boolean canTruncate() {
        return true;
    }

    @Override
    public Reducer newReducer() {
        return new Oldest();
    }

    @Override
    public long estimateBytes(Totals blocks, boolean whole) {
        return blocks.bytes() / 32;
    }

    private static final class Oldest implements Reducer {
        /** They take about 16 MB of the heap. */
        private static final int MOST_TOKENS = 1 << 17;

        private record Place(long height, int index) {}

        private SequencedMap<Address, Place> oldest = new LinkedHashMap<>();

        @Override
        public void add(long height, int index, ByteBuffer value) {
            oldest.putLast(Address.read(value), new Place(height, index));
        }

        @Override
        public boolean isFull() {
            return oldest.size() >= MOST_TOKENS;
        }

        @Override
        public void finish(Output out) throws IOException {
            for (Map.Entry<Address, Place> each : oldest.entrySet()) {
                out.add(
                        each.getValue().height(),
                        each.getValue().index(),
                        ByteBuffer.wrap(each.getKey().toBytes()));
            }
            // Clearing would cost as much as the largest account so far, for every later one.
            oldest = new LinkedHashMap<>();
        }
    }
}
