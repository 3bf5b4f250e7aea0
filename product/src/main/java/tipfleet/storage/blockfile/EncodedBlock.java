package tipfleet.storage.blockfile;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;

/** A block file in memory. Equal blocks give equal bytes in one format, on any machine. */
public final class EncodedBlock {
    private final BlockInfo info;
    private final ByteBuffer bytes;
    private final ChunkDigests chunks;
    private final boolean needsLevelTwo;

    EncodedBlock(BlockHeader header, ByteBuffer bytes, ChunkDigests chunks, boolean needsLevelTwo) {
        this.needsLevelTwo = needsLevelTwo;
        this.bytes = bytes;
        this.chunks = chunks;
        info = new BlockInfo(header, bytes.remaining(), chunks.root());
    }

    /** Encodes a block, or throws {@link InvalidBlockException} if it breaks the {@link BlockRules}. */
    public static EncodedBlock of(Block block) {
        return of(block, FeatureLevel.SUPPORTED);
    }

    /** The same, in the format of that {@link FeatureLevel}. */
    public static EncodedBlock of(Block block, int level) {
        try {
            return BlockEncoder.encode(BlockParts.of(block), level, BlockEncoder.Listener.NONE, Runnable::run);
        } catch (IOException e) {
            throw new IllegalStateException("a block in memory cannot fail to be read", e);
        }
    }

    /** The file that was registered as {@code known}, in whichever format it has, if this one's block has the same content. */
    public Optional<EncodedBlock> orInFormatOf(BlockInfo known) {
        return inFormatWhere(known::equals);
    }

    /** This file if it passes the test, or else its block in another format that does. */
    public Optional<EncodedBlock> inFormatWhere(Predicate<BlockInfo> test) {
        if (test.test(info)) {
            return Optional.of(this);
        }
        Block block;
        try {
            block = new BlockFile(info, (position, into) -> bytes.get((int) position, into)).decode();
        } catch (IOException e) {
            throw new IllegalStateException("a file that was just encoded cannot be damaged", e);
        }
        return Stream.<Supplier<EncodedBlock>>of(
                        () -> of(block, FeatureLevel.TWO), () -> of(block), () -> inFormat1(block))
                .map(Supplier::get)
                .filter(file -> test.test(file.info))
                .findFirst();
    }

    /** The file that release 0.4.0 made of a block that keeps the {@link BlockRules}. */
    public static EncodedBlock inFormat1(Block block) {
        ByteBuffer bytes = Format1Encoder.encode(block);
        return new EncodedBlock(block.header(), bytes, ChunkDigests.of(bytes), false);
    }

    public BlockInfo info() {
        return info;
    }

    /** Whether a new block has a nonce that only a fleet at {@link FeatureLevel#TWO} takes. */
    public boolean needsLevelTwo() {
        return needsLevelTwo;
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
