package tipfleet.serving.answer;

import java.nio.ByteBuffer;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Status;

/** What a replica says to {@link Call#hasPassed}. */
public enum Passed {
    NOT_YET,
    /** The block is on the chain, but a fork may take it off. */
    AT_THIS_TIP,
    /** Until the generation ends. */
    FOR_GOOD;

    public static Passed of(Answer answer) {
        if (answer.status() != Status.OK) {
            return NOT_YET;
        }
        return answer.body().hasRemaining() ? AT_THIS_TIP : FOR_GOOD;
    }

    public Answer answer() {
        return new Answer(
                this == NOT_YET ? Status.NOT_FOUND : Status.OK, ByteBuffer.allocate(this == AT_THIS_TIP ? 1 : 0));
    }
}
