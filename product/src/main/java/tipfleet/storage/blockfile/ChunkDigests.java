package tipfleet.storage.blockfile;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import tipfleet.protocol.ledger.Hash;

/**
 * The SHA-256 of each chunk of a block file. The file's content digest is the SHA-256 of this list, so a receiver
 * checks the list once and then each chunk as it arrives, from anyone and in any order.
 */
public final class ChunkDigests {
    public static final int CHUNK_BYTES = 128 * 1024;

    private static final int PIECE_BYTES = 8 * CHUNK_BYTES;

    private final byte[] digests;

    private ChunkDigests(byte[] digests) {
        this.digests = digests;
    }

    public static int chunkCount(long fileBytes) {
        return Math.toIntExact(Math.ceilDiv(fileBytes, CHUNK_BYTES));
    }

    /** Digests the buffer's remaining bytes, leaving its position alone. */
    public static ChunkDigests of(ByteBuffer file) {
        ByteBuffer digests = ByteBuffer.allocate(chunkCount(file.remaining()) * Hash.BYTES);
        for (int at = file.position(); digests.hasRemaining(); at += CHUNK_BYTES) {
            digests.put(sha256(file.slice(at, Math.min(CHUNK_BYTES, file.limit() - at))));
        }
        return new ChunkDigests(digests.array());
    }

    public static ChunkDigests of(Path file) throws IOException {
        long size = Files.size(file);
        ByteBuffer digests = ByteBuffer.allocate(chunkCount(size) * Hash.BYTES);
        byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, size)];
        try (InputStream in = Files.newInputStream(file)) {
            while (digests.hasRemaining()) {
                digests.put(sha256(ByteBuffer.wrap(chunk, 0, in.readNBytes(chunk, 0, chunk.length))));
            }
        }
        return new ChunkDigests(digests.array());
    }

    /** Reads in long pieces, since each read of the archive is a request. */
    public static ChunkDigests of(ByteSource file, long sizeBytes) throws IOException {
        ByteBuffer digests = ByteBuffer.allocate(chunkCount(sizeBytes) * Hash.BYTES);
        byte[] piece = new byte[(int) Math.min(PIECE_BYTES, sizeBytes)];
        for (long at = 0; at < sizeBytes; at += PIECE_BYTES) {
            piece = sizeBytes - at < piece.length ? new byte[(int) (sizeBytes - at)] : piece;
            file.read(at, piece);
            digests.put(of(ByteBuffer.wrap(piece)).digests);
        }
        return new ChunkDigests(digests.array());
    }

    static ChunkDigests of(Collection<Hash> chunks) {
        ByteBuffer digests = ByteBuffer.allocate(chunks.size() * Hash.BYTES);
        chunks.forEach(digest -> digest.write(digests));
        return new ChunkDigests(digests.array());
    }

    /** Digests one chunk, leaving its position alone. */
    public static Hash ofChunk(ByteBuffer chunk) {
        return Hash.of(sha256(chunk.duplicate()));
    }

    /** Reads {@link #toBytes}. Trust the result only if its {@link #root} is the registered digest. */
    public static ChunkDigests parse(byte[] bytes) {
        if (bytes.length % Hash.BYTES != 0) {
            throw new IllegalArgumentException(bytes.length + " bytes are not a whole number of digests");
        }
        return new ChunkDigests(bytes.clone());
    }

    public byte[] toBytes() {
        return digests.clone();
    }

    public int count() {
        return digests.length / Hash.BYTES;
    }

    /** The file's content digest. */
    public Hash root() {
        return Hash.of(sha256(ByteBuffer.wrap(digests)));
    }

    /** Whether the buffer's remaining bytes are that chunk. Leaves its position alone. */
    public boolean matches(int index, ByteBuffer chunk) {
        return lists(index, ofChunk(chunk));
    }

    /** Whether that chunk has that digest. */
    public boolean lists(int index, Hash digest) {
        return index >= 0
                && index < count()
                && Hash.read(ByteBuffer.wrap(digests, index * Hash.BYTES, Hash.BYTES))
                        .equals(digest);
    }

    private static byte[] sha256(ByteBuffer bytes) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(bytes);
            return digest.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
