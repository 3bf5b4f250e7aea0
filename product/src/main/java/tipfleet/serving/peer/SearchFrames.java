package tipfleet.serving.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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
 * The frames of a search link. Each is one packet as a rule, and an idle link sends nothing.
 *
 * <pre>
 * search:   length (4) | index's id (1) | point (8) | key | top (8) | past index (4) | bottom (8) | limit (4) | branch (4), unless it is 0
 * findings: length (4) | next height (8) | entries: height (8), index (4), length (4), value
 * </pre>
 *
 * The top bit of the id's byte asks for the oldest first. A key goes as 64-bit words, at least four. Four bytes that are left over make a word with their sign, and zeros fill the rest.
 * Findings come in the order of their searches, so neither needs a number.
 */
final class SearchFrames {
    static final String PROTOCOL = "tipfleet-peer/1";

    private static final int ASCENDING = 0x80;

    private static final int RANGE_BYTES = 24;
    private static final int BYTES_BESIDE_KEY = 1 + Long.BYTES + RANGE_BYTES;
    private static final int LEAST_KEY_WORDS = 4;

    /** An entry has at most 16 KiB. */
    private static final int LONGEST_FINDINGS_BYTES = 20 << 20;

    private SearchFrames() {}

    static ChannelHandler searchDecoder() {
        return new LengthFieldBasedFrameDecoder(
                2 * Integer.BYTES + BYTES_BESIDE_KEY + Index.LONGEST_KEY_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    static ChannelHandler findingsDecoder() {
        return new LengthFieldBasedFrameDecoder(LONGEST_FINDINGS_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    static ByteBuf encode(Search search, ByteBufAllocator memory) {
        ScanRange range = search.range();
        int words = keyWords(search.kind());
        int bytes = BYTES_BESIDE_KEY + words * Long.BYTES + (search.branch() == 0 ? 0 : Integer.BYTES);
        ByteBuf out = memory.ioBuffer(Integer.BYTES + bytes);
        out.writeInt(bytes)
                .writeByte(search.kind().id() | (range.ascending() ? ASCENDING : 0))
                .writeLong(search.key().point());
        ByteBuffer key = ByteBuffer.wrap(search.key().bytes().array());
        for (int i = 0; i < words; i++) {
            out.writeLong(key.remaining() >= Long.BYTES ? key.getLong() : key.hasRemaining() ? key.getInt() : 0);
        }
        out.writeLong(range.top())
                .writeInt(range.pastIndex())
                .writeLong(range.bottom())
                .writeInt(range.limit());
        return search.branch() == 0 ? out : out.writeInt(search.branch());
    }

    /** Reads a search and has it answered. For an index that this release lacks, the answer is that nothing was searched. */
    static Findings answer(ByteBuf in, Indexes indexes, Function<Search, Findings> history) {
        int lead = in.readUnsignedByte();
        long point = in.readLong();
        ByteBuf key = in.readSlice((in.readableBytes() - RANGE_BYTES) / Long.BYTES * Long.BYTES);
        long top = in.readLong();
        int pastIndex = in.readInt();
        ScanRange range = new ScanRange(in.readLong(), top, lead >= ASCENDING, pastIndex, in.readInt());
        if (range.limit() < 1 || range.limit() > ScanRange.MOST_ENTRIES || range.bottom() < 0) {
            throw new IllegalArgumentException("a peer asked for " + range);
        }
        Index kind =
                lead == BlockBytesIndex.INSTANCE.id() ? BlockBytesIndex.INSTANCE : indexes.withId(lead & ~ASCENDING);
        return kind == null
                ? new Findings(List.of(), range.start())
                : history.apply(new Search(
                        kind, new RunKey(point, readKey(key, kind)), range, in.isReadable() ? in.readInt() : 0));
    }

    static ByteBuf encode(Findings findings, ByteBufAllocator memory) {
        int bytes = Long.BYTES;
        for (RunEntry entry : findings.entries()) {
            bytes += Long.BYTES + 2 * Integer.BYTES + entry.value().length();
        }
        ByteBuf out = memory.ioBuffer(Integer.BYTES + bytes).writeInt(bytes).writeLong(findings.nextHeight());
        for (RunEntry entry : findings.entries()) {
            out.writeLong(entry.height()).writeInt(entry.index());
            out.writeInt(entry.value().length()).writeBytes(entry.value().array());
        }
        return out;
    }

    static Findings decodeFindings(ByteBuf in) {
        long nextHeight = in.readLong();
        List<RunEntry> entries = new ArrayList<>();
        while (in.isReadable()) {
            long height = in.readLong();
            int index = in.readInt();
            entries.add(new RunEntry(height, index, Bytes.wrap(ByteBufUtil.getBytes(in.readSlice(in.readInt())))));
        }
        return new Findings(entries, nextHeight);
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
