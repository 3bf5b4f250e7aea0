package tipfleet.storage.parity;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.ChunkDigests;

/** A stripe's parity object, while its blocks are XORed into a local file. Any thread may add to it. */
final class ParityDraft implements Closeable {
    private final Stripe stripe;
    private final FileChannel file;
    private final int start;
    private final ByteSource xor;
    private byte[] earlier = new byte[0];

    ParityDraft(Stripe stripe, Path path) throws IOException {
        this.stripe = stripe;
        start = ParityHeader.length(stripe);
        file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE);
        xor = ParityHeader.xorIn(stripe, ByteSource.of(file));
    }

    /** XORs all of {@code piece} into the start of {@code sum}. */
    static void xor(byte[] sum, byte[] piece) {
        for (int i = 0; i < piece.length; i++) {
            sum[i] ^= piece[i];
        }
    }

    /** Adds a piece of one block. Each block's pieces must come in order, so that the file has no holes. */
    synchronized void add(long position, byte[] piece) throws IOException {
        int overlap = Math.clamp(file.size() - start - position, 0, piece.length);
        earlier = earlier.length == overlap ? earlier : new byte[overlap];
        xor.read(position, earlier);
        byte[] sum = overlap == piece.length ? earlier : Arrays.copyOf(earlier, piece.length);
        xor(sum, piece);
        write(start + position, sum);
    }

    /** Writes the header, once every block has been added. */
    synchronized void finish() throws IOException {
        write(
                0,
                new ParityHeader(
                                stripe,
                                ChunkDigests.of(xor, stripe.longestBytes()).root())
                        .encode());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void write(long position, byte[] bytes) throws IOException {
        for (int done = 0; done < bytes.length; ) {
            done += file.write(
                    ByteBuffer.wrap(bytes, done, Math.min(ByteSource.LARGEST_READ, bytes.length - done)),
                    position + done);
        }
    }
}
