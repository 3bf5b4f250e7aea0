package tipfleet.serving.http;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;

/**
 * An answer as it will go on the wire.
 *
 * @param turn set if the response goes on after these bytes
 * @param gzip set if the bytes are compressed
 */
record Outgoing(
        @Nullable TipName tip,
        Status status,
        ByteBuffer bytes,
        @Nullable Turn turn,
        @Nullable Gzip gzip) {
    static Outgoing of(Route route, @Nullable TipName tip, Answer answer) {
        if (route instanceof Route.Stream || answer.status() == Status.PARTIAL) {
            Turn turn = Turn.of(answer);
            return new Outgoing(tip, Status.OK, turn.bytes(), turn, null);
        }
        return new Outgoing(tip, answer.status(), answer.body(), null, null);
    }

    Outgoing compressed(Gzip with, int level) {
        return new Outgoing(tip, status, with.next(bytes, turn == null, level), turn, with);
    }
}
