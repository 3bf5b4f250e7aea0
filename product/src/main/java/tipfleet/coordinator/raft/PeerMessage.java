package tipfleet.coordinator.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.LogImage.Entry;
import tipfleet.coordinator.raft.LogImage.Position;
import tipfleet.protocol.ledger.Bytes;

/** What members say to each other. Any message may be lost, repeated or overtaken. */
public sealed interface PeerMessage {
    /** Sent a few times a second, so that each member can describe the others. */
    record Hello(MemberStatus status) implements PeerMessage {}

    /**
     * Asks whether the receiver has seen no later term.
     *
     * @param pulse true if it also stands in for a heartbeat
     */
    record Probe(int term, long round, boolean pulse) implements PeerMessage {}

    record ProbeReply(int term, long round, boolean pulse) implements PeerMessage {}

    /**
     * A starting member asks what it may have forgotten.
     *
     * @param start a random number that names this start of the member
     * @param minimumTerm the receiver must move up to this term before it answers
     * @param have the best log that the sender has so far
     */
    record Inquiry(long start, int minimumTerm, Position have) implements PeerMessage {}

    /** The answer to an inquiry. It has a copy of the log if that is ahead of what the inquirer has. */
    record Report(long start, MemberStatus status, @Nullable LogImage log) implements PeerMessage {}

    /** One of MicroRaft's messages. {@code flow} is its flow-control sequence number. */
    sealed interface Raft extends PeerMessage {
        int term();
    }

    record Append(int term, Position previous, List<Entry> entries, long commitIndex, long flow) implements Raft {}

    record Appended(int term, long lastIndex, long flow) implements Raft {}

    record AppendRefused(int term, long expectedNextIndex, long flow) implements Raft {}

    /** Offers a snapshot, or with {@code state} delivers it. */
    record Install(
            int term,
            boolean fromLeader,
            Position position,
            @Nullable Bytes state,
            long flow) implements Raft {}

    record InstallWanted(int term, long index, long flow) implements Raft {}

    record AskPreVote(int term, Position end) implements Raft {}

    record PreVote(int term, boolean granted) implements Raft {}

    /** Unless {@code sticky}, it overrides a leader that is still heard from. */
    record AskVote(int term, Position end, boolean sticky) implements Raft {}

    record Vote(int term, boolean granted) implements Raft {}

    record TakeOver(int term, Position end) implements Raft {}
}
