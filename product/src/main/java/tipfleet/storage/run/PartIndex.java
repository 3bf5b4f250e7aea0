package tipfleet.storage.run;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.ByteSource;

/**
 * Where a part's header, filter and directory are: before its pages, and after them. With those in memory, a key that the part
 * lacks costs no read, and one that it has costs one.
 */
public record PartIndex(int frontBytes, long backAt, int backBytes) {
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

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

    /** The file's bytes, with its index copied to memory of {@link #sizeBytes}. Any thread may use them, and the reader checks them as it does the file's. */
    public PartBytes load(ByteSource file, MemorySegment memory) throws IOException {
        byte[] front = new byte[frontBytes];
        byte[] back = new byte[backBytes];
        file.read(0, front);
        file.read(backAt, back);
        memory.copyFrom(MemorySegment.ofArray(front)).asSlice(frontBytes).copyFrom(MemorySegment.ofArray(back));
        return new PartBytes() {
            @Override
            public long word(long position) {
                return memory.get(WORD, position < frontBytes ? position : frontBytes + position - backAt);
            }

            @Override
            public void read(long position, byte[] into) throws IOException {
                file.read(position, into);
            }
        };
    }
}
