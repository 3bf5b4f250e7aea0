package tipfleet.serving.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.runtime.os.Headroom;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;

/**
 * What a replica tells its gateways about itself. The frame that carries it is also the receipt for a turn.
 *
 * @param lacksShare whether it has yet to download most of its share of history. Only a ready replica says so
 * @param level the {@link FeatureLevel} that it answers at
 * @param lostRefusal what clients are told while the ledger is lost
 */
record ReplicaStatus(boolean ready, boolean lacksShare, LedgerStatus ledger, int level, Refused lostRefusal) {
    static final ReplicaStatus UNKNOWN =
            new ReplicaStatus(false, false, LedgerStatus.FOLLOWED, FeatureLevel.BASE, Refusals.LEDGER_LOST);

    /** The first byte is 0 for unready, 1 for ready, or this. Release 0.8.0 takes any byte but 0 for ready. */
    private static final int READY_WITHOUT_SHARE = 2;

    /** Reads a status, and tells the clock if it is a receipt. */
    static ReplicaStatus read(ByteBuf fields, LinkClock clock) {
        int readiness = fields.readByte();
        boolean warns = fields.readBoolean();
        long coarseWaitNanos = MILLISECONDS.toNanos(fields.readByte());
        LedgerStatus ledger = LedgerStatus.of(warns, fields.readBoolean());
        int level = fields.readUnsignedByte();
        boolean isReceipt = fields.readBoolean();
        if (isReceipt && fields.isReadable()) {
            clock.receipt(MICROSECONDS.toNanos(fields.readInt()), MICROSECONDS.toNanos(fields.readUnsignedInt()));
            clock.setFull(fields.readBoolean());
        } else if (isReceipt) {
            clock.receipt(coarseWaitNanos, 0);
            clock.setFull(coarseWaitNanos > 0);
        }
        Refused lostRefusal = fields.isReadable()
                ? new Refused(Refusals.LEDGER_LOST.code(), LinkFrames.readText(fields))
                : Refusals.LEDGER_LOST;
        return new ReplicaStatus(readiness != 0, readiness == READY_WITHOUT_SHARE, ledger, level, lostRefusal);
    }

    /** What a receipt tells a gateway of feature level 3: how long to wait, and how long the replica had its turn. */
    record Times(long waitNanos, long heldNanos) {}

    void write(ByteBuf out, boolean isReceipt, @Nullable Times times) {
        int start = LinkFrames.begin(out, LinkFrames.STATUS);
        out.writeByte(!ready ? 0 : lacksShare ? READY_WITHOUT_SHARE : 1);
        out.writeBoolean(ledger.warns()).writeByte(0);
        out.writeBoolean(ledger == LedgerStatus.LOST).writeByte(level).writeBoolean(isReceipt);
        if (times != null) {
            out.writeInt((int) NANOSECONDS.toMicros(times.waitNanos()));
            out.writeInt((int) NANOSECONDS.toMicros(times.heldNanos()));
            out.writeBoolean(Headroom.isFull());
        }
        if (!lostRefusal.equals(Refusals.LEDGER_LOST)) {
            LinkFrames.writeText(out, lostRefusal.message());
        }
        LinkFrames.end(out, start);
    }
}
