package tipfleet.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.Fields;

/**
 * Under each address, how many transactions name it. A run has one entry for it, at the lowest height that it counts. The value is the
 * count and the distance to the highest such height, as varints, or empty for one transaction.
 */
public final class CountIndex extends Index {
    private final boolean allTransfers;

    /** Without {@code allTransfers}, only published transfers name an account. */
    CountIndex(String name, int id, boolean allTransfers) {
        super(name, id, Address.BYTES, MergeRule.REDUCED, Sharding.BY_ADDRESS, DiskRank.OWNERS);
        this.allTransfers = allTransfers;
    }

    /** What one entry says: so many transactions from the one height to the other. */
    public record Subtotal(long lowest, long highest, long count) {
        public static Subtotal read(long height, ByteBuffer value) {
            if (!value.hasRemaining()) {
                return new Subtotal(height, height, 1);
            }
            long count = Fields.getVarint(value, "count");
            return new Subtotal(height, height + Fields.getVarint(value, "span"), count);
        }
    }

    @Override
    public void extract(IndexPass block, EntrySink sink) {
        block.onParty(
                sink.slots(),
                (bytes, keyAt, transaction, _) -> sink.add(bytes, keyAt, transaction.index(), bytes, 0, 0));
        if (allTransfers) {
            // These come after the published mentions, whatever their indexes. A sum has no order.
            block.onEvents((events, pace) -> events.forEachDerivedParty((party, indexes) -> {
                for (int index : indexes) {
                    sink.add(party.toBytes(), 0, index, Bytes.EMPTY.array(), 0, 0);
                }
                pace.step();
            }));
        }
    }

    @Override
    public Reducer newReducer() {
        return new Sum();
    }

    @Override
    public long estimateBytes(Totals blocks, boolean whole) {
        return 20 * blocks.transactions();
    }

    private static final class Sum implements Reducer {
        private final ByteBuffer value = ByteBuffer.allocate(3 * Long.BYTES);
        private long count;
        private long lowest;
        private long highest;

        @Override
        public void add(long height, int index, ByteBuffer stored) {
            Subtotal some = Subtotal.read(height, stored);
            count += some.count();
            lowest = height;
            highest = Math.max(highest, some.highest());
        }

        @Override
        public void finish(Output out) throws IOException {
            value.clear();
            if (count > 1) {
                Fields.putVarint(value, count);
                Fields.putVarint(value, highest - lowest);
            }
            out.add(lowest, 0, value.flip());
            count = 0;
            highest = 0;
        }
    }
}
