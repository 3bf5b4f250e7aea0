package tipfleet.storage.blockfile;

import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;

/**
 * Encodes a block while it arrives, and gives out each chunk of its file as soon as that is final. Those that hold
 * transactions are three quarters of the file, and need only the header. Belongs to one thread.
 */
public final class BlockEncoder {
    /** Its buffers are views of the file, whose bytes never change. */
    public interface Listener {
        Listener NONE = new Listener() {};

        /** Comes before any chunk that holds a part of these fields, which are at that position. */
        default void transaction(Hash hash, int position, ByteBuffer fields) {}

        /** Comes once for each chunk. The first few come late, since they say where the rest is. */
        default void chunk(int index, Hash digest, ByteBuffer bytes) {}
    }

    private final Format2Encoder encoder;
    private final Listener listener;
    private final NavigableMap<Integer, Hash> digests = new TreeMap<>();
    private int nextChunk;

    /**
     * @param binaryBytes about the size of the block as a {@link BinaryBlock}. The indexes add a sixth or so
     * @param level the fleet's {@link FeatureLevel}, which decides the format
     */
    public BlockEncoder(BlockHeader header, long binaryBytes, int level, Listener listener) {
        this.listener = listener;
        long expectedBytes = binaryBytes * 3 / 2;
        encoder = level >= FeatureLevel.THREE
                ? new Format3Encoder(header, expectedBytes)
                : new Format2Encoder(header, expectedBytes);
        nextChunk = ChunkDigests.chunkCount(encoder.transactionsStart());
    }

    public void add(Transaction transaction) {
        int fields = encoder.add(transaction);
        ByteBuffer file = encoder.out;
        listener.transaction(transaction.hash(), fields, file.slice(fields, file.position() - Integer.BYTES - fields));
        while (nextChunk < file.position() / CHUNK_BYTES) {
            giveOut(file, nextChunk++);
        }
    }

    /**
     * Adds whichever of the block's transactions have not been added, and completes the file.
     *
     * @throws InvalidBlockException if the block breaks the {@link BlockRules}
     */
    public EncodedBlock finish(Block block) {
        BlockRules.check(block);
        List<Transaction> transactions = block.transactions();
        transactions.subList(encoder.added(), transactions.size()).forEach(this::add);
        ByteBuffer file = encoder.finish(block);
        for (int chunk = 0; chunk < ChunkDigests.chunkCount(file.limit()); chunk++) {
            if (!digests.containsKey(chunk)) {
                giveOut(file, chunk);
            }
        }
        return new EncodedBlock(block.header(), file, ChunkDigests.of(digests.values()));
    }

    private void giveOut(ByteBuffer file, int chunk) {
        int start = chunk * CHUNK_BYTES;
        ByteBuffer bytes = file.slice(start, Math.min(CHUNK_BYTES, file.limit() - start));
        Hash digest = ChunkDigests.ofChunk(bytes);
        digests.put(chunk, digest);
        listener.chunk(chunk, digest, bytes);
    }
}
