package tipfleet.ingest.feed;

import java.nio.ByteBuffer;
import java.util.List;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.replica.ImportPlan;
import tipfleet.storage.blockfile.BlockEncoder;
import tipfleet.storage.relay.Deltas;
import tipfleet.storage.relay.Relay;
import tipfleet.storage.relay.RepeatedRange;

/**
 * Pushes one block's chunks while it is being read and encoded, so it may be a block that is then refused. Belongs to one
 * thread.
 */
final class BlockPush implements BlockEncoder.Listener, AutoCloseable {

    /** A smaller block spreads in less time than a search for repeats would take. */
    private static final long SMALLEST_SEARCHED_BYTES = 1_000_000;

    private final Hash block;
    private final Relay relay;
    private final boolean wanted;
    private final RepeatedPayments rivals = new RepeatedPayments();
    private final Deltas deltas = new Deltas();

    BlockPush(BlockHeader header, long sizeBytes, Chain chain, Spool spool, Relay relay) {
        this.relay = relay;
        block = header.hash();
        wanted = chain.known(block) == null
                && header.height() > ChainViews.finalHeight(chain)
                && !isBacklogged(chain.successors());
        if (wanted && sizeBytes >= SMALLEST_SEARCHED_BYTES) {
            rivals.openRivals(header, chain, spool);
        }
    }

    /** A known block is not pushed. Nor is one that replicas would have to drop, as they are far behind; they ask for it. */
    boolean isPushed() {
        return wanted;
    }

    @Override
    public void transaction(Hash hash, int position, ByteBuffer fields) {
        RepeatedRange repeat = rivals.find(hash, position, fields);
        if (repeat != null) {
            deltas.add(repeat);
        }
    }

    @Override
    public void chunk(int index, Hash digest, ByteBuffer bytes) {
        if (wanted) {
            relay.push(block, index, digest, bytes, deltas);
        }
    }

    @Override
    public void close() {
        rivals.close();
    }

    /** Whether half as much waits to become the tip as a replica imports ahead by default. */
    static boolean isBacklogged(List<Registered> successors) {
        long bytes = successors.stream()
                .mapToLong(entry -> entry.block().sizeBytes())
                .sum();
        return ImportPlan.Limits.DEFAULT.isTooFarAhead(2 * successors.size() + 1, 2 * bytes);
    }
}
