package tipfleet.storage.relay;

import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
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
 * step  = new:4 bytes, then, unless the delta ends, repeated:3 base:1 offset:4
 * </pre>
 *
 * <p>Nothing rests on a delta being right. The chunk that it gives is checked against its digest like any other, and a
 * replica that lacks a base gets the chunk from the mesh.
 */
public final class Deltas {
    private final Map<Integer, List<RepeatedRange>> byChunk = new HashMap<>();

    /** Notes what a block's file repeats. The repeats come in order, from at most 255 bases, and on one thread. */
    public void add(RepeatedRange repeat) {
        int end = repeat.at() + repeat.length();
        for (int at = repeat.at(); at < end; at = (at / CHUNK_BYTES + 1) * CHUNK_BYTES) {
            int length = Math.min(end - at, CHUNK_BYTES - at % CHUNK_BYTES);
            byChunk.computeIfAbsent(at / CHUNK_BYTES, _ -> new ArrayList<>())
                    .add(new RepeatedRange(
                            at % CHUNK_BYTES, length, repeat.base(), repeat.atInBase() + at - repeat.at()));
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
     * @param chunk a buffer with room for a whole chunk, whose limit is set to the end of what was written
     */
    static boolean expand(ByteBuffer delta, DeltaBases files, ByteBuffer chunk) {
        try {
            FileChannel[] bases = new FileChannel[Byte.toUnsignedInt(delta.get())];
            for (int i = 0; i < bases.length; i++) {
                bases[i] = files.open(Hash.read(delta));
            }
            int at = 0;
            while (delta.hasRemaining()) {
                int fresh = delta.getInt();
                chunk.put(at, delta, delta.position(), fresh);
                delta.position(delta.position() + fresh);
                at += fresh;
                if (delta.hasRemaining()) {
                    int lengthAndBase = delta.getInt();
                    ByteBuffer repeated = chunk.slice(at, lengthAndBase >>> Byte.SIZE);
                    if (bases[lengthAndBase & 0xFF].read(repeated, Integer.toUnsignedLong(delta.getInt()))
                            < repeated.capacity()) {
                        return false;
                    }
                    at += repeated.capacity();
                }
            }
            chunk.limit(at);
            return true;
        } catch (IOException | IndexOutOfBoundsException | BufferUnderflowException e) {
            return false;
        }
    }

    private static byte[] encode(ByteBuffer chunk, List<RepeatedRange> repeats) {
        List<Hash> bases = repeats.stream().map(RepeatedRange::base).distinct().toList();
        ByteBuf out = Unpooled.buffer(CHUNK_BYTES / 4).writeByte(bases.size());
        bases.forEach(base -> out.writeBytes(base.toBytes()));
        int at = 0;
        for (RepeatedRange repeat : repeats) {
            out.writeInt(repeat.at() - at).writeBytes(chunk.slice(at, repeat.at() - at));
            out.writeMedium(repeat.length())
                    .writeByte(bases.indexOf(repeat.base()))
                    .writeInt(repeat.atInBase());
            at = repeat.at() + repeat.length();
        }
        int rest = chunk.limit() - at;
        return ByteBufUtil.getBytes(out.writeInt(rest).writeBytes(chunk.slice(at, rest)));
    }
}
