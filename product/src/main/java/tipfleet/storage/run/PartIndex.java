package tipfleet.storage.run;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.ByteSource;

/**
 * Where a part's header, filter and directory are: before its pages, and after them. With those in memory, a key that the part
 * lacks costs no read, and one that it has costs one.
 */
public record PartIndex(int frontBytes, long backAt, int backBytes) {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** Reads only the header. */
    public static PartIndex of(Part part, Shards shards, PartBytes file) throws IOException {
        if (part.run().format().isHashed()) {
            return new PartIndex(0, 0, 0);
        }
        PartLayout layout = PartLayout.read(file, part, shards);
        long end = layout.directoryEntryAt(layout.pageCount() + 1);
        return new PartIndex(
                part.run().format().frontBytes(), layout.filterAt(), (int) Math.max(0, end - layout.filterAt()));
    }

    public int sizeBytes() {
        return frontBytes + backBytes;
    }

    /** The file's bytes, with its index copied to the heap. Any thread may use them, and the reader checks them as it does the file's. */
    public PartBytes load(ByteSource file) throws IOException {
        byte[] front = new byte[frontBytes];
        byte[] back = new byte[backBytes];
        file.read(0, front);
        file.read(backAt, back);
        return new PartBytes() {
            @Override
            public long word(long position) {
                return position < frontBytes
                        ? (long) WORDS.get(front, (int) position)
                        : (long) WORDS.get(back, (int) (position - backAt));
            }

            @Override
            public void read(long position, byte[] into) throws IOException {
                file.read(position, into);
            }
        };
    }
}
