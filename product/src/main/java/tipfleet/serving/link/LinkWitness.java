package tipfleet.serving.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.poll.ClockWitness;
import tipfleet.runtime.control.Witnesses;
import tipfleet.serving.answer.Loops;

/** Makes the replica at the far end of a link a {@link ClockWitness}, on packets that travel anyway. The link's loop owns it. */
final class LinkWitness {
    /** Where the number is, in a write that begins with its frame. */
    private static final int NUMBER_AT = Integer.BYTES + 1;

    private final Witnesses witnesses;
    private final Runnable ask;
    private @Nullable ClockWitness witness;

    /** @param ping has the link send something that the replica replies to */
    LinkWitness(Witnesses witnesses, EventLoop loop, Runnable ping) {
        this.witnesses = witnesses;
        this.ask = () -> Loops.offer(loop, ping);
    }

    /** Leaves room in an empty buffer. The question is numbered last, so that it covers every call behind it. */
    static void beginWrite(ByteBuf out) {
        int start = LinkFrames.begin(out, LinkFrames.QUESTION);
        LinkFrames.end(out.writeLong(0), start);
    }

    void endWrite(ByteBuf out) {
        if (witness != null) {
            out.setLong(NUMBER_AT, witnesses.question(witness));
        }
    }

    void opened(long machine) {
        witness = new ClockWitness(machine, ask);
        witnesses.add(witness);
    }

    void heard(ByteBuf fields) {
        if (witness != null) {
            witnesses.heard(witness, fields.readLong(), fields.readLong());
        }
    }

    void closed() {
        if (witness != null) {
            witnesses.remove(witness);
            witness = null;
        }
    }
}
