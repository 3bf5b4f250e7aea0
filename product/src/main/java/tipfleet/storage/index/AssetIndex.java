package tipfleet.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import tipfleet.protocol.ledger.Address;
import tipfleet.storage.ethereum.AssetTransfer;

/** Under each address, the tokens that it has sent or received. A run keeps each at the first height where it has it, and at later ones too if the account has very many. */
public final class AssetIndex extends Index {
    /** An account has sent or received a token. */
    public record Holding(Address account, Address asset) {}

    AssetIndex() {
        super("ASSETS", 21, Address.BYTES, MergeRule.REDUCED, Sharding.BY_ADDRESS, DiskRank.OWNERS);
    }

    public static void forEach(List<AssetTransfer> transfers, Consumer<Holding> holdings) {
        for (AssetTransfer transfer : transfers) {
            if (transfer.asset() != null) {
                holdings.accept(new Holding(transfer.from(), transfer.asset()));
                holdings.accept(new Holding(transfer.to(), transfer.asset()));
            }
        }
    }

    @Override
    public void extract(IndexPass block, EntrySink sink) {
        Set<Holding> seen = new HashSet<>();
        block.onTransfers(transfers -> forEach(transfers, holding -> {
            if (seen.add(holding)) {
                sink.add(
                        holding.account().toBytes(),
                        0,
                        seen.size(),
                        holding.asset().toBytes(),
                        0,
                        Address.BYTES);
            }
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
