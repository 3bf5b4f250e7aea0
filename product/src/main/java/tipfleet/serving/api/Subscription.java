package tipfleet.serving.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.storage.store.Snapshot;

/**
 * One client's server-sent stream of tips and forks.
 *
 * <p>Each event is admitted like a query, so a query that starts after it is never older, on any replica (P2). A
 * client that reads slowly skips tips instead of queueing them, but is always told when one that it saw was abandoned.
 */
public final class Subscription implements EventStream {
    private final Bodies bodies;

    /** The last tip sent and its ancestors down to the final height, newest first. */
    private List<BlockName> seen;

    private boolean announced;

    /** A client that reconnects names the last event that it got, perhaps from another replica. */
    public Subscription(@Nullable String lastEventId, Bodies bodies) {
        this.bodies = bodies;
        BlockName last = lastEventId == null ? null : BlockName.parse(lastEventId);
        seen = last == null ? List.of() : List.of(last);
    }

    /** Writes the events that bring the client to this tip, or a comment that says it is still the tip. */
    public void advance(ByteBuf out, Admitted admitted) {
        Snapshot snapshot = admitted.snapshot();
        BlockHeader tip = snapshot.header();
        BlockName name = BlockName.of(tip);
        if (announced && seen.getFirst().equals(name)) {
            out.writeCharSequence(": confirmed\n\n", US_ASCII);
            return;
        }
        if (!seen.isEmpty() && !seen.getFirst().isOnChain(snapshot)) {
            BlockName ancestor = seen.stream()
                    .filter(block -> block.isOnChain(snapshot))
                    .findFirst()
                    .orElse(null);
            event(out, "event: fork", bodies.fork(tip, seen.getFirst(), ancestor));
        }
        event(out, "event: tip\nid: " + name, bodies.header(tip, tip));
        seen = unsettled(admitted);
        announced = true;
    }

    @Override
    public Route nextTurn() {
        return new Route.NextEvents(this);
    }

    /** The last event: silence must not pass for a quiet ledger (P3). */
    @Override
    public void end(ByteBuf out, Refused refused) {
        event(out, "retry: 1000\nevent: unavailable", bodies.refusal(refused));
    }

    private static List<BlockName> unsettled(Admitted admitted) {
        List<BlockName> names = new ArrayList<>();
        BlockHeader block = admitted.snapshot().header();
        while (block != null) {
            names.add(BlockName.of(block));
            boolean last = block.height() <= Math.max(0, admitted.tip().finalHeight());
            block = last ? null : admitted.snapshot().block(block.height() - 1);
        }
        return names;
    }

    private static void event(ByteBuf out, String fields, ByteBuffer json) {
        out.writeCharSequence(fields + "\ndata: ", US_ASCII);
        out.writeBytes(json).writeByte('\n').writeByte('\n');
    }
}
