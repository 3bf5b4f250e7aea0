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

    /** Answered at once, to measure the round trip. The time is on the sender's clock. */
    record Ping(long sentAtNanos) implements PeerMessage {}

    record Pong(long sentAtNanos) implements PeerMessage {}

    /**
     * Asks whether the receiver has seen no later term.
     *
     * @param pulse true if it also stands in for a heartbeat
     */
    record Probe(int term, long round, boolean pulse) implements PeerMessage {}

    record ProbeReply(int term, long round, boolean pulse) implements PeerMessage {}

    /**
     * A waiting member asks whether it can rejoin.
     *
     * @param have the generation and term of the leader whose log it has copied already, or 0
     */
    record Inquiry(long nonce, long have) implements PeerMessage {}

    /** A running member's answer to an inquiry. A leader adds its log, and the answers that it has fetched for the asker. */
    record Report(long nonce, Generation generation, int term, Rejoin.@Nullable Copy copy, List<Rejoin.Answer> relayed)
            implements PeerMessage {}

    /**
     * A founder asks the receiver to stop for a new generation.
     *
     * @param again every member has answered, and the founder wants to know that each is still stopped
     * @param have the position of the receiver's state, once the founder has it
     * @param refusal why the founder has given up a restore
     */
    record Claim(
            Generation generation,
            boolean again,
            LogPosition have,
            @Nullable String refusal) implements PeerMessage {
        Claim(Generation generation, boolean again, LogPosition have) {
            this(generation, again, have, null);
        }
    }

    /**
     * The answer to a claim.
     *
     * @param blank the sender's log was missing or damaged
     * @param state null unless it is after the position in the claim
     * @param record when asked again, the newest that the sender could read in an archive which it cannot write to
     * @param outline of its log, beside the state
     * @param unclaimed the last generation that it has agreed to found without the archive, before this one
     */
    record Stopped(
            Generation generation,
            boolean again,
            long nonce,
            boolean blank,
            @Nullable Checkpoint state,
            @Nullable Checkpoint record,
            @Nullable LogOutline outline,
            int unclaimed)
            implements PeerMessage {}

    /**
     * Admits to a new generation the member that answered its claim with this nonce.
     *
     * @param checked it was founded with the archive
     */
    record Seed(Generation generation, long nonce, Checkpoint checkpoint, boolean checked) implements PeerMessage {}

    /** One of MicroRaft's messages. {@code flow} is its flow-control sequence number. */
    sealed interface Raft extends PeerMessage {
        int term();
    }

    record Append(int term, Position previous, List<Entry> entries, long commitIndex, long flow) implements Raft {}

    /** Its {@code lastTerm} and {@code lastHash} are those of the sender's own entry at that index. */
    record Appended(int term, long lastIndex, long flow, int lastTerm, long lastHash) implements Raft {
        Appended(int term, long lastIndex, long flow) {
            this(term, lastIndex, flow, 0, 0);
        }
    }

    record AppendRefused(int term, long expectedNextIndex, long flow) implements Raft {}

    /** Offers a snapshot, or with {@code state} delivers it. */
    record Install(
            int term,
            boolean fromLeader,
            Position position,
            @Nullable Bytes state,
            long flow,
            long hash) implements Raft {}

    record InstallWanted(int term, long index, long flow) implements Raft {}

    record AskPreVote(int term, Position end) implements Raft {}

    record PreVote(int term, boolean granted) implements Raft {}

    /** Unless {@code sticky}, it overrides a leader that is still heard from. */
    record AskVote(int term, Position end, boolean sticky) implements Raft {}

    record Vote(int term, boolean granted) implements Raft {}

    record TakeOver(int term, Position end) implements Raft {}
}
