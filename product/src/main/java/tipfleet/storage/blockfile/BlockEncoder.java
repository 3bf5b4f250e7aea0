package tipfleet.storage.blockfile;

import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Nonces;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.os.Parallel;

/**
 * Encodes a block while it arrives, and gives out each chunk of its file as soon as that is final. Those that hold
 * transactions are three quarters of the file, and need only the header. Belongs to one thread, which makes every call to the listener.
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

    private record Digesting(int index, ByteBuffer bytes, CompletableFuture<Hash> digest) {}

    private final Format2Encoder encoder;
    private final BlockRules rules;
    private final Listener listener;
    private final Executor helpers;
    private final Queue<Digesting> digesting = new ArrayDeque<>();
    private final NavigableMap<Integer, Hash> digests = new TreeMap<>();
    private int nextChunk;
    private boolean hasLargeNonce;

    private BlockEncoder(BlockParts block, int level, Listener listener, Executor helpers) {
        this.helpers = helpers;
        this.listener = listener;
        rules = new BlockRules(block.header(), block.ethereum());
        // The indexes add a sixth or so.
        long expectedBytes = block.binaryBytes() * 3 / 2;
        encoder = level >= FeatureLevel.THREE
                ? new Format3Encoder(block.header(), block.ethereum(), expectedBytes)
                : new Format2Encoder(block.header(), block.ethereum(), expectedBytes);
        nextChunk = firstChunk();
    }

    /**
     * Reads the block's lists, and returns its file.
     *
     * @param level the fleet's {@link FeatureLevel}, which decides the format
     * @param helpers compute the digests, and look for repeated keys
     * @throws InvalidBlockException if the block breaks the {@link BlockRules}
     */
    public static EncodedBlock encode(BlockParts block, int level, Listener listener, Executor helpers)
            throws IOException {
        BlockEncoder encoder = new BlockEncoder(block, level, listener, helpers);
        block.lists().read(encoder::add, encoder::add);
        return encoder.finish();
    }

    private void add(Transaction transaction) {
        rules.add(transaction);
        hasLargeNonce |= Nonces.needsLevelTwo(transaction.nonce());
        int fields = encoder.add(transaction);
        ByteBuffer file = encoder.out;
        listener.transaction(transaction.hash(), fields, file.slice(fields, file.position() - Integer.BYTES - fields));
        while (nextChunk < file.position() / CHUNK_BYTES) {
            digest(file, nextChunk++);
        }
        giveOutDigested();
    }

    private void add(Account account) {
        rules.add(account);
        hasLargeNonce |= Nonces.needsLevelTwo(account.nonce());
        encoder.add(account);
        giveOutDigested();
    }

    private EncodedBlock finish() throws IOException {
        CompletableFuture<Void> checked = CompletableFuture.runAsync(rules::finish, helpers);
        ByteBuffer file = encoder.finish();
        Parallel.await(checked);
        for (int chunk = 0; chunk < ChunkDigests.chunkCount(file.limit()); chunk++) {
            if (chunk < firstChunk() || chunk >= nextChunk) {
                digest(file, chunk);
            }
        }
        digesting.forEach(this::giveOut);
        return new EncodedBlock(encoder.header, file, ChunkDigests.of(digests.values()), hasLargeNonce);
    }

    /** The first that holds nothing but transactions. */
    private int firstChunk() {
        return ChunkDigests.chunkCount(encoder.transactionsStart());
    }

    private void digest(ByteBuffer file, int chunk) {
        int start = chunk * CHUNK_BYTES;
        ByteBuffer bytes = file.slice(start, Math.min(CHUNK_BYTES, file.limit() - start));
        digesting.add(
                new Digesting(chunk, bytes, CompletableFuture.supplyAsync(() -> ChunkDigests.ofChunk(bytes), helpers)));
    }

    private void giveOutDigested() {
        while (!digesting.isEmpty() && digesting.element().digest().isDone()) {
            giveOut(digesting.remove());
        }
    }

    private void giveOut(Digesting chunk) {
        Hash digest = chunk.digest().join();
        digests.put(chunk.index(), digest);
        listener.chunk(chunk.index(), digest, chunk.bytes());
    }
}
