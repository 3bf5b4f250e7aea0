package tipfleet.serving.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.FeatureLevel;

/**
 * What a replica tells its gateways about itself. The frame that carries it is also the receipt for a turn.
 *
 * @param level the {@link FeatureLevel} that it answers at
 */
record ReplicaStatus(boolean ready, LedgerStatus ledger, int level) {
    static final ReplicaStatus UNKNOWN = new ReplicaStatus(false, LedgerStatus.FOLLOWED, FeatureLevel.BASE);

    /** Reads a status, and tells the clock if it is a receipt. */
    static ReplicaStatus read(ByteBuf fields, LinkClock clock) {
        boolean ready = fields.readBoolean();
        boolean warns = fields.readBoolean();
        long coarseWaitNanos = MILLISECONDS.toNanos(fields.readByte());
        var status = new ReplicaStatus(ready, LedgerStatus.of(warns, fields.readBoolean()), fields.readUnsignedByte());
        if (!fields.readBoolean()) {
            return status;
        }
        if (fields.isReadable()) {
            clock.receipt(MICROSECONDS.toNanos(fields.readInt()), MICROSECONDS.toNanos(fields.readUnsignedInt()));
        } else {
            clock.receipt(coarseWaitNanos, 0);
        }
        return status;
    }

    /** What a receipt tells a gateway of feature level 3: how long to wait, and how long the replica had its turn. */
    record Times(long waitNanos, long heldNanos) {}

    void write(ByteBuf out, boolean isReceipt, @Nullable Times times) {
        int start = LinkFrames.begin(out, LinkFrames.STATUS);
        out.writeBoolean(ready).writeBoolean(ledger.warns()).writeByte(0);
        out.writeBoolean(ledger == LedgerStatus.LOST).writeByte(level).writeBoolean(isReceipt);
        if (times != null) {
            out.writeInt((int) NANOSECONDS.toMicros(times.waitNanos()));
            out.writeInt((int) NANOSECONDS.toMicros(times.heldNanos()));
        }
        LinkFrames.end(out, start);
    }
}
