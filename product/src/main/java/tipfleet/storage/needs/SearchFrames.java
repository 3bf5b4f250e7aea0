package tipfleet.storage.needs;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.index.BlockBytesIndex;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/**
 * How searches and their findings travel, on links between replicas and from gateways. Each takes a whole buffer, so its link gives it a length.
 *
 * <pre>
 * search:   index's id (1) | point (8) | key | top (8) | past index (4) | bottom (8) | limit (4) | branch (4), unless it is 0
 * findings: next height (8) | entries: height (8), index (4), length (4), value
 * </pre>
 *
 * The top bit of the id's byte asks for the oldest first. A key goes as 64-bit words, at least four. Four bytes that are left over make a word
 * with their sign, and zeros fill the rest.
 */
public final class SearchFrames {
    private static final int ASCENDING = 0x80;
    private static final int RANGE_BYTES = 24;
    private static final int LEAST_KEY_WORDS = 4;

    public static final int LONGEST_SEARCH_BYTES =
            1 + Long.BYTES + Index.LONGEST_KEY_BYTES + RANGE_BYTES + Integer.BYTES;

    /** An entry has at most 16 KiB. */
    public static final int LONGEST_FINDINGS_BYTES = 20 << 20;

    private SearchFrames() {}

    public static void write(ByteBuf out, Search search) {
        ScanRange range = search.range();
        out.writeByte(search.kind().id() | (range.ascending() ? ASCENDING : 0))
                .writeLong(search.key().point());
        ByteBuffer key = ByteBuffer.wrap(search.key().bytes().array());
        for (int i = 0; i < keyWords(search.kind()); i++) {
            out.writeLong(key.remaining() >= Long.BYTES ? key.getLong() : key.hasRemaining() ? key.getInt() : 0);
        }
        out.writeLong(range.top())
                .writeInt(range.pastIndex())
                .writeLong(range.bottom())
                .writeInt(range.limit());
        if (search.branch() != 0) {
            out.writeInt(search.branch());
        }
    }

    /** Reads a search. Of one whose index is not among those, only the range is kept, and its kind {@linkplain Index#isKnown is unknown}. */
    public static Search readSearch(ByteBuf in, Indexes indexes) {
        int lead = in.readUnsignedByte();
        long point = in.readLong();
        ByteBuf key = in.readSlice((in.readableBytes() - RANGE_BYTES) / Long.BYTES * Long.BYTES);
        long top = in.readLong();
        int pastIndex = in.readInt();
        ScanRange range = new ScanRange(in.readLong(), top, lead >= ASCENDING, pastIndex, in.readInt());
        if (range.limit() < 1 || range.limit() > ScanRange.MOST_ENTRIES || range.bottom() < 0) {
            throw new IllegalArgumentException("a peer asked for " + range);
        }
        int branch = in.isReadable() ? in.readInt() : 0;
        Index kind =
                lead == BlockBytesIndex.INSTANCE.id() ? BlockBytesIndex.INSTANCE : indexes.withId(lead & ~ASCENDING);
        return kind == null
                ? new Search(indexes.named("UNKNOWN"), new RunKey(point, Bytes.EMPTY), range, branch)
                : new Search(kind, new RunKey(point, readKey(key, kind)), range, branch);
    }

    public static void write(ByteBuf out, Findings findings) {
        writeEntries(out.writeLong(findings.nextHeight()), findings.entries());
    }

    public static Findings readFindings(ByteBuf in) {
        long nextHeight = in.readLong();
        return new Findings(readEntries(in), nextHeight);
    }

    /** How many bytes those entries take. */
    static int sizeOf(List<RunEntry> entries) {
        int bytes = 0;
        for (RunEntry entry : entries) {
            bytes += Long.BYTES + 2 * Integer.BYTES + entry.value().length();
        }
        return bytes;
    }

    static void writeEntries(ByteBuf out, List<RunEntry> entries) {
        out.ensureWritable(sizeOf(entries));
        for (RunEntry entry : entries) {
            out.writeLong(entry.height()).writeInt(entry.index());
            out.writeInt(entry.value().length()).writeBytes(entry.value().array());
        }
    }

    static List<RunEntry> readEntries(ByteBuf in) {
        List<RunEntry> entries = new ArrayList<>();
        while (in.isReadable()) {
            long height = in.readLong();
            int index = in.readInt();
            entries.add(new RunEntry(height, index, Bytes.wrap(ByteBufUtil.getBytes(in.readSlice(in.readInt())))));
        }
        return entries;
    }

    private static Bytes readKey(ByteBuf in, Index kind) {
        ByteBuffer key = ByteBuffer.allocate(kind.keyBytes());
        for (int i = 0; i < keyWords(kind); i++) {
            long word = in.readLong();
            if (key.remaining() >= Long.BYTES) {
                key.putLong(word);
            } else if (key.hasRemaining()) {
                key.putInt((int) word);
            }
        }
        return Bytes.wrap(key.array());
    }

    private static int keyWords(Index kind) {
        return Math.max(LEAST_KEY_WORDS, Math.ceilDiv(kind.keyBytes(), Long.BYTES));
    }
}
