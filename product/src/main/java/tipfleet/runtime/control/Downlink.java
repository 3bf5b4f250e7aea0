package tipfleet.runtime.control;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.message.ToFeed;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.PollAnswer;
import tipfleet.protocol.poll.PollReply;
import tipfleet.protocol.roster.LoadStretch;
import tipfleet.protocol.roster.RosterUpdate;

/** What a coordinator node sends on a link: a message of the protocol, or news of nodes that have been replaced. */
public interface Downlink<M> {
    @Nullable
    M message();

    List<Move> moves();

    record ForReplica(@Nullable ToReplica message, List<Move> moves) implements Downlink<ToReplica> {}

    record ForFeed(@Nullable ToFeed message, List<Move> moves) implements Downlink<ToFeed> {}

    record ForGateway(@Nullable RosterUpdate message, List<Move> moves) implements Downlink<RosterUpdate> {}

    record ForLoad(@Nullable LoadStretch message, List<Move> moves) implements Downlink<LoadStretch> {}

    record ForPoller(@Nullable Message message, List<Move> moves) implements Downlink<ForPoller.Message> {
        public sealed interface Message {}

        /** Nearly every reply repeats the last on its link, and then only the receipt is given. */
        public record Reply(
                Receipt receipt,
                @Nullable String node,
                List<String> seats,
                @Nullable State changed) implements Message {}

        /** How many replicas should merge the polls of this kind of front. It is 0 until a node says otherwise. */
        public record UseMergers(int count) implements Message {}

        /** The poll that is answered. Release 0.8.0 reads it from a record of its own. */
        public record Receipt(long poll) {}

        /** The parts of a {@link PollReply}. */
        public record State(@Nullable PollAnswer answer, boolean leading, long spacingNanos) {}
    }
}
