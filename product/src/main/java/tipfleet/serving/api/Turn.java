package tipfleet.serving.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;

/**
 * One step of a response that is made by a series of queries: a stream of events, or a result too large to hold whole.
 * Each query carries a <i>position</i>, and its answer ends with the next one. So no replica keeps anything between
 * turns, any replica can answer any turn, and a slow client holds no snapshot.
 *
 * @param bytes what goes to the client
 * @param position ASCII with no line break
 * @param behind whether the next turn is due at once, and not only at the next tip
 */
public record Turn(ByteBuffer bytes, String position, boolean behind) {
    /** Ends the body of an answer that {@link #of} will take apart. */
    public static JsonOut end(JsonOut bytes, String position, boolean behind) {
        return bytes.raw(behind ? "\n+" : "\n=").raw(position);
    }

    public static Turn of(Answer answer) {
        ByteBuffer body = answer.body().slice();
        int end = body.limit() - 1;
        while (body.get(end) != '\n') {
            end--;
        }
        // It is copied in bulk, since a charset's decoder is slow and this runs for every turn of every stream.
        byte[] position = new byte[body.limit() - end - 2];
        body.get(end + 2, position);
        return new Turn(body.slice(0, end), new String(position, US_ASCII), body.get(end + 1) == '+');
    }
}
