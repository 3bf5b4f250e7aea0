package tipfleet.runtime.control;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.message.ToFeed;
import tipfleet.protocol.message.ToReplica;

/** What a coordinator node sends on a link: a message of the protocol, or news of nodes that have been replaced. */
public interface Downlink<M> {
    @Nullable
    M message();

    List<Move> moves();

    record ForReplica(@Nullable ToReplica message, List<Move> moves) implements Downlink<ToReplica> {}

    record ForFeed(@Nullable ToFeed message, List<Move> moves) implements Downlink<ToFeed> {}
}
