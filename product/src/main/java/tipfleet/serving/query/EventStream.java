package tipfleet.serving.query;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.query.TipGate.Refused;

/** A response that goes on until its connection ends. */
interface EventStream {
    /** The made-up request that brings the stream up to date, or null if its events come by themselves. */
    @Nullable
    Route nextTurn();

    /** Writes its last words. */
    void end(ByteBuf out, Refused refused);
}
