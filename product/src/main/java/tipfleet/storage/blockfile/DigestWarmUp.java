package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;

/**
 * Has the JVM optimise SHA-256 before a replica begins its work.
 *
 * <p>Only the optimising compiler uses the processor's instructions for it. Until then a core digests 25 to 85 MB/s, and afterwards about
 * 1,000. A replica that catches up leaves that compiler almost no time, so it could stay slow for minutes. See journal/a-zones-return.md.
 */
public final class DigestWarmUp {
    /** The compiler has usually finished after a third of these. All take about 0.2 s. */
    private static final int CHUNKS = 128;

    private DigestWarmUp() {}

    /** Call it while the compiler still has its priority, and little else to do. */
    public static void run() {
        ByteBuffer chunk = ByteBuffer.allocateDirect(ChunkDigests.CHUNK_BYTES);
        for (int i = 0; i < CHUNKS; i++) {
            var _ = ChunkDigests.ofChunk(chunk);
        }
    }
}
