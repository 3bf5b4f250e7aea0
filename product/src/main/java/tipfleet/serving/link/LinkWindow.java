package tipfleet.serving.link;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;

/**
 * The room that a replica gives one link: see {@link WindowSizer}.
 *
 * @param settled how many calls it has settled since the link opened. The count wraps around
 * @param size how many more the gateway may have sent
 * @param callsPerSecond the speed of the replica's loop
 * @param links how many links the replica's loop has, or 0 if it does not say
 */
record LinkWindow(int settled, int size, int callsPerSecond, HostLoad host, int links) {
    /** For release 0.6.0, which sets none. */
    static final LinkWindow UNSET = new LinkWindow(0, 128, 0, HostLoad.EASY, 0);

    private static final int FEW_LINKS = 16;
    private static final long SPACING_PER_LINK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** TCP's usual wait before it sends a packet again. */
    private static final long LONGEST_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    static LinkWindow read(ByteBuf fields) {
        // Release 0.7.0 ends the frame before the last two fields, and ignores them.
        return new LinkWindow(
                fields.readInt(),
                fields.readInt(),
                fields.readInt(),
                fields.isReadable() ? HostLoad.of(fields.readByte()) : HostLoad.EASY,
                fields.isReadable() ? fields.readInt() : 0);
    }

    /**
     * How long a link waits before it pings or resends. When a replica stalls for a moment, all of its links do both together. With 90 links
     * and 10 ms, those packets alone make the next stall, and a longer one.
     */
    long spacingNanos() {
        return Math.min(links * SPACING_PER_LINK_NANOS, LONGEST_SPACING_NANOS);
    }

    boolean isOneOfMany() {
        return links > FEW_LINKS;
    }

    void write(ByteBuf out) {
        int start = LinkFrames.begin(out, LinkFrames.WINDOW);
        LinkFrames.end(
                out.writeInt(settled)
                        .writeInt(size)
                        .writeInt(callsPerSecond)
                        .writeByte(host.code)
                        .writeInt(links),
                start);
    }
}
