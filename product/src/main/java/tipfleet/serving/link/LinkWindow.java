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
 * @param busy whether its processor has little time to spare. If not, a lag is the network's or the gateway's, and fewer calls would not shorten it
 * @param pauseMillis how long the link must wait before its next call: see {@link ImportPace}
 */
record LinkWindow(int settled, int size, int callsPerSecond, int links, boolean busy, int pauseMillis) {
    /** For release 0.6.0, which sets none. */
    static final LinkWindow UNSET = new LinkWindow(0, 128, 0, 0, false, 0);

    private static final int FEW_LINKS = 16;
    private static final long SPACING_PER_LINK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** TCP's usual wait before it sends a packet again. */
    private static final long LONGEST_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    static LinkWindow read(ByteBuf fields) {
        int settled = fields.readInt();
        int size = fields.readInt();
        int speed = fields.readInt();
        // Release 0.7.0 ends the frame here, and ignores the rest.
        return fields.isReadable()
                ? new LinkWindow(
                        settled, size, speed, fields.readInt(), fields.readBoolean(), fields.readUnsignedShort())
                : new LinkWindow(settled, size, speed, 0, false, 0);
    }

    /**
     * How long a link waits before it pings. When a replica stalls for a moment, all of its links do so together. With 90 links
     * and 10 ms, those packets alone make the next stall, and a longer one.
     */
    long spacingNanos() {
        return Math.min(links * SPACING_PER_LINK_NANOS, LONGEST_SPACING_NANOS);
    }

    /** One call from each of many links is a longer queue than their spacing, and each packet in it would be sent twice. */
    long resendNanos() {
        return Math.min(isOneOfMany() ? 3 * spacingNanos() : spacingNanos(), LONGEST_SPACING_NANOS);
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
                        .writeInt(links)
                        .writeBoolean(busy)
                        .writeShort(pauseMillis),
                start);
    }
}
