package tipfleet.serving.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.storage.store.Snapshot;

/**
 * The server-sent stream of tips and forks, as a series of queries. Each turn takes the stream's <i>position</i>, and
 * gives the events that bring the client to the tip and the next position. So any replica can answer any turn.
 *
 * <p>Each turn is admitted like a query, so a query that starts after an event is never older, on any replica (P2). A
 * client that reads slowly skips tips instead of queueing them, but is always told when one that it saw was abandoned.
 *
 * <p>A position lists the last tip sent and its ancestors down to the final height, newest first, each with a comma after
 * it. A stream's first position is the client's last event id, with no comma, or is empty.
 */
public final class Subscription {
    /** The outcome of one turn. */
    public record Turn(String position, ByteBuffer events) {
        /** Takes apart the answer of {@link #advance}. */
        public static Turn of(Answer answer) {
            ByteBuffer body = answer.body().slice();
            int end = 0;
            while (body.get(end) != '\n') {
                end++;
            }
            return new Turn(US_ASCII.decode(body.slice(0, end)).toString(), body.position(end + 1));
        }
    }

    private Subscription() {}

    /** A client that reconnects names the last event that it got, perhaps from another replica. */
    public static String firstPosition(@Nullable String lastEventId) {
        return lastEventId != null && BlockName.parse(lastEventId) != null ? lastEventId : "";
    }

    /** The next position on a line, and then the events, or a comment that says that the tip is still the tip. */
    public static Answer advance(String position, Admitted admitted, Bodies bodies) {
        Snapshot snapshot = admitted.snapshot();
        BlockHeader tip = snapshot.header();
        BlockName name = BlockName.of(tip);
        if (position.startsWith(name + ",")) {
            return answer(position + "\n: confirmed\n\n");
        }
        List<BlockName> seen = Arrays.stream(position.split(",", 0))
                .map(BlockName::parse)
                .filter(Objects::nonNull)
                .toList();
        StringBuilder text = new StringBuilder(positionAt(admitted)).append('\n');
        if (!seen.isEmpty() && !seen.getFirst().isOnChain(snapshot)) {
            BlockName ancestor = seen.stream()
                    .filter(block -> block.isOnChain(snapshot))
                    .findFirst()
                    .orElse(null);
            text.append(event("event: fork", bodies.fork(tip, seen.getFirst(), ancestor)));
        }
        return answer(text + event("event: tip\nid: " + name, bodies.header(tip, tip)));
    }

    /** The last event: silence must not pass for a quiet ledger (P3). */
    public static ByteBuffer end(Refused refused, Bodies bodies) {
        return UTF_8.encode(event("retry: 1000\nevent: unavailable", bodies.refusal(refused)));
    }

    private static String positionAt(Admitted admitted) {
        StringBuilder names = new StringBuilder();
        BlockHeader block = admitted.snapshot().header();
        while (block != null) {
            names.append(BlockName.of(block)).append(',');
            boolean last = block.height() <= Math.max(0, admitted.tip().finalHeight());
            block = last ? null : admitted.snapshot().block(block.height() - 1);
        }
        return names.toString();
    }

    private static String event(String fields, ByteBuffer json) {
        return fields + "\ndata: " + UTF_8.decode(json) + "\n\n";
    }

    private static Answer answer(String text) {
        return new Answer(Status.OK, UTF_8.encode(text));
    }
}
