package tipfleet.serving.api;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.TipGate.Refused;

/** A response that goes on until its connection ends. */
public interface EventStream {
    /** The made-up request that brings the stream up to date, or null if its events come by themselves. */
    @Nullable
    Route nextTurn();

    /** Writes its last words. */
    void end(ByteBuf out, Refused refused);
}
