package tipfleet.storage.relay;

import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tipfleet.protocol.ledger.Hash;

/**
 * Shorter forms of a block's chunks, which refer to the files of other blocks for what they repeat. A fork's blocks
 * mostly repeat the payments of the branch that they replace.
 *
 * <pre>
 * delta = bases:1 (block hash:32)* step*
 * step  = new:3 bytes, then, unless the delta ends, repeated:3 base:1 offset:4
 * </pre>
 *
 * <p>Nothing rests on a delta being right. The chunk that it gives is checked against its digest like any other, and a
 * replica that lacks a base gets the chunk from the mesh.
 */
public final class Deltas {
    private final Map<Integer, List<Repeat>> byChunk = new HashMap<>();

    /** Notes what a block's file repeats. The repeats come in order, from at most 255 bases, and on one thread. */
    public void add(Repeat repeat) {
        int end = repeat.at() + repeat.length();
        for (int at = repeat.at(); at < end; at = (at / CHUNK_BYTES + 1) * CHUNK_BYTES) {
            int length = Math.min(end - at, CHUNK_BYTES - at % CHUNK_BYTES);
            byChunk.computeIfAbsent(at / CHUNK_BYTES, _ -> new ArrayList<>())
                    .add(new Repeat(at % CHUNK_BYTES, length, repeat.base(), repeat.atInBase() + at - repeat.at()));
        }
    }

    /** The chunk's delta, if that is shorter by a quarter. */
    Optional<byte[]> of(int chunk, ByteBuffer bytes) {
        return Optional.ofNullable(byChunk.get(chunk))
                .map(repeats -> encode(bytes, repeats))
                .filter(delta -> 4L * delta.length <= 3L * bytes.limit());
    }

    /**
     * Writes the chunk that a delta stands for, or returns false if the delta is malformed or a base cannot be read.
     *
     * @param chunk an empty buffer with room for a whole chunk
     */
    static boolean expand(ByteBuf delta, RelayStorage files, ByteBuf chunk) {
        // Mapping a file costs less than the hundreds of reads that one chunk would take.
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer[] bases = new ByteBuffer[delta.readUnsignedByte()];
            for (int i = 0; i < bases.length; i++) {
                Optional<Path> path = files.find(Hash.of(ByteBufUtil.getBytes(delta.readSlice(Hash.BYTES))));
                if (path.isEmpty()) {
                    return false;
                }
                try (FileChannel file = FileChannel.open(path.get())) {
                    bases[i] = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena)
                            .asByteBuffer();
                }
            }
            ByteBuffer out = chunk.nioBuffer(0, chunk.capacity());
            while (delta.isReadable()) {
                out.put(delta.readSlice(delta.readUnsignedMedium()).nioBuffer());
                if (delta.isReadable()) {
                    int length = delta.readUnsignedMedium();
                    out.put(bases[delta.readUnsignedByte()].slice(delta.readInt(), length));
                }
            }
            chunk.writerIndex(out.position());
            return true;
        } catch (IOException | IndexOutOfBoundsException | BufferOverflowException | InternalError e) {
            // The last is how a failed read of a mapped file shows.
            return false;
        }
    }

    private static byte[] encode(ByteBuffer chunk, List<Repeat> repeats) {
        List<Hash> bases = repeats.stream().map(Repeat::base).distinct().toList();
        ByteBuf out = Unpooled.buffer(CHUNK_BYTES / 4).writeByte(bases.size());
        bases.forEach(base -> out.writeBytes(base.toBytes()));
        int at = 0;
        for (Repeat repeat : repeats) {
            out.writeMedium(repeat.at() - at).writeBytes(chunk.slice(at, repeat.at() - at));
            out.writeMedium(repeat.length())
                    .writeByte(bases.indexOf(repeat.base()))
                    .writeInt(repeat.atInBase());
            at = repeat.at() + repeat.length();
        }
        int rest = chunk.limit() - at;
        return ByteBufUtil.getBytes(out.writeMedium(rest).writeBytes(chunk.slice(at, rest)));
    }
}
