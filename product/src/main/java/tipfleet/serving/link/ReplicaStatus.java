package tipfleet.serving.link;

import io.netty.buffer.ByteBuf;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;

/**
 * What a replica tells its gateways about itself.
 *
 * @param ticks how many to leave between two writes: see {@link PacketRate}
 * @param level the {@link FeatureLevel} that it answers at
 */
record ReplicaStatus(boolean ready, LedgerStatus ledger, int ticks, int level, Refused lostRefusal) {
    static final ReplicaStatus UNKNOWN =
            new ReplicaStatus(false, LedgerStatus.FOLLOWED, 0, FeatureLevel.BASE, Refusals.LEDGER_LOST);

    static ReplicaStatus read(ByteBuf fields) {
        boolean ready = fields.readBoolean();
        boolean warns = fields.readBoolean();
        int ticks = fields.readByte();
        // Release 0.6.0 ends the frame here.
        boolean lost = fields.isReadable() && fields.readBoolean();
        int level = fields.isReadable() ? fields.readUnsignedByte() : FeatureLevel.BASE;
        // The next byte says whether it was asked for, and is the caller's to read.
        Refused refusal = fields.readableBytes() > 1
                ? new Refused(
                        Refusals.LEDGER_LOST.code(),
                        LinkFrames.readText(fields.slice().skipBytes(1)))
                : Refusals.LEDGER_LOST;
        return new ReplicaStatus(ready, LedgerStatus.of(warns, lost), ticks, level, refusal);
    }

    /** @param asked whether it is the reply to a ping, so that the gateway can time the round trip */
    void write(ByteBuf out, boolean asked) {
        int start = LinkFrames.begin(out, LinkFrames.STATUS);
        out.writeBoolean(ready).writeBoolean(ledger.warns()).writeByte(ticks);
        out.writeBoolean(ledger == LedgerStatus.LOST).writeByte(level).writeBoolean(asked);
        if (!lostRefusal.equals(Refusals.LEDGER_LOST)) {
            LinkFrames.writeText(out, lostRefusal.message());
        }
        LinkFrames.end(out, start);
    }
}
