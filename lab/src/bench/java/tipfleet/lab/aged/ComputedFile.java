package tipfleet.lab.aged;

import java.nio.ByteBuffer;

/** An object whose bytes are made when they are read. It is a row of pieces, each of which can be made alone. Any thread may read it. */
public interface ComputedFile {
    /** Some bytes, and where in the file they begin. */
    record Piece(long position, ByteBuffer bytes) {}

    /** Those bytes, and then zeros up to that size. */
    static ComputedFile padded(byte[] start, long size) {
        return new ComputedFile() {
            @Override
            public long size() {
                return size;
            }

            @Override
            public Piece pieceAt(long position) {
                return position < start.length
                        ? new Piece(0, ByteBuffer.wrap(start))
                        : new Piece(position, ByteBuffer.allocate(1 << 16));
            }
        };
    }

    long size();

    /** The piece that has the byte at that position. */
    Piece pieceAt(long position);

    /** The result is shorter than {@code length} only where the file ends. */
    default byte[] read(long position, int length) {
        ByteBuffer out = ByteBuffer.allocate(Math.clamp(size() - position, 0, length));
        while (out.hasRemaining()) {
            Piece piece = pieceAt(position + out.position());
            int skipped = (int) (position + out.position() - piece.position());
            out.put(piece.bytes().slice(skipped, Math.clamp(piece.bytes().limit() - skipped, 1, out.remaining())));
        }
        return out.array();
    }
}
