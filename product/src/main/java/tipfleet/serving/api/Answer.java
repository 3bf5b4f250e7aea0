package tipfleet.serving.api;

import java.nio.ByteBuffer;

/** The status and body that one query gets at one tip. The body is borrowed: copy it before making another. */
public record Answer(Status status, ByteBuffer body) {
    /** The same with a body of its own. */
    public Answer copy() {
        return new Answer(
                status,
                ByteBuffer.allocate(body.remaining()).put(body.duplicate()).flip());
    }
}
