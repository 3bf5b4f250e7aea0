package tipfleet.serving.link;

import io.netty.buffer.ByteBuf;

/**
 * The room that a replica gives one link: see {@link WindowSizer}.
 *
 * @param settled how many calls it has settled since the link opened. The count wraps around
 * @param size how many more the gateway may have sent
 */
public record LinkWindow(int settled, int size) {
    /** Until the replica has said. */
    public static final LinkWindow FIRST = new LinkWindow(0, 1);

    static LinkWindow read(ByteBuf fields) {
        return new LinkWindow(fields.readInt(), fields.readInt());
    }

    void write(ByteBuf out) {
        int start = LinkFrames.begin(out, LinkFrames.WINDOW);
        LinkFrames.end(out.writeInt(settled).writeInt(size).writeInt(0), start);
    }
}
