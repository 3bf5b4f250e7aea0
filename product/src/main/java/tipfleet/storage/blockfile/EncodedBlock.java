package tipfleet.storage.blockfile;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Block;

/** A block file in memory. Equal blocks give equal bytes, on any machine. */
public final class EncodedBlock {
    private final BlockInfo info;
    private final ByteBuffer bytes;
    private final ChunkDigests chunks;

    private EncodedBlock(Encoder encoder) {
        bytes = encoder.encode();
        chunks = ChunkDigests.of(bytes);
        info = new BlockInfo(encoder.block.header(), bytes.remaining(), chunks.root());
    }

    /** Encodes a block, or throws {@link InvalidBlockException} if it breaks the {@link BlockRules}. */
    public static EncodedBlock of(Block block) {
        BlockRules.check(block);
        return new EncodedBlock(new Format2Encoder(block));
    }

    /**
     * The file that was registered as {@code known}, in whichever format it has, if this block has the same content.
     *
     * @throws InvalidBlockException if the block breaks the {@link BlockRules}
     */
    public static Optional<EncodedBlock> matching(Block block, BlockInfo known) {
        EncodedBlock newest = of(block);
        return Optional.of(newest.info.equals(known) ? newest : inFormat1(block))
                .filter(encoded -> encoded.info.equals(known));
    }

    /** The file that release 0.4.0 made of a block that keeps the {@link BlockRules}. */
    public static EncodedBlock inFormat1(Block block) {
        return new EncodedBlock(new Format1Encoder(block));
    }

    public BlockInfo info() {
        return info;
    }

    /** A fresh read-only view of the file. */
    public ByteBuffer bytes() {
        return bytes.asReadOnlyBuffer();
    }

    public ChunkDigests chunks() {
        return chunks;
    }

    /** Writes the file, without syncing it. */
    public void writeTo(Path file) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            for (int at = 0; at < bytes.limit(); at += ChunkDigests.CHUNK_BYTES) {
                out.write(
                        bytes.array(),
                        bytes.arrayOffset() + at,
                        Math.min(ChunkDigests.CHUNK_BYTES, bytes.limit() - at));
            }
        }
    }
}
