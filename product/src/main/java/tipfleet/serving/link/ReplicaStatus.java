package tipfleet.serving.link;

import io.netty.buffer.ByteBuf;

/**
 * What a replica tells its gateways about itself.
 *
 * @param ticks how many to leave between two writes: see {@link PacketRate}
 */
record ReplicaStatus(boolean ready, boolean ledgerLost, int ticks) {
    static final ReplicaStatus UNKNOWN = new ReplicaStatus(false, false, 0);

    static ReplicaStatus read(ByteBuf fields) {
        return new ReplicaStatus(fields.readBoolean(), fields.readBoolean(), fields.readByte());
    }

    void write(ByteBuf out) {
        int start = LinkFrames.begin(out, LinkFrames.STATUS);
        LinkFrames.end(out.writeBoolean(ready).writeBoolean(ledgerLost).writeByte(ticks), start);
    }
}
