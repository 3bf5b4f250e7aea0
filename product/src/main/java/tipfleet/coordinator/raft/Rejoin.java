package tipfleet.coordinator.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.PeerMessage.Inquiry;
import tipfleet.coordinator.raft.PeerMessage.Report;
import tipfleet.protocol.Terms;

/**
 * One attempt to get back into a running generation, by copying its leader's log.
 *
 * <p>An old disk looks like any other, so a member assumes that it has forgotten entries that it acknowledged and votes
 * that it cast. Peers that are a majority without it overlap every quorum that it was ever part of. If they all run in
 * one generation, in no later term than a leader among them, that leader's log has every committed entry.
 *
 * <p>Only answers that repeat this attempt's nonce count. Say A and C answer, then all three stop for a claim, and A
 * and B serve a later tip in a new generation. On the old answers, B could go back to C in the old one.
 *
 * <p>A peer may be out of this member's reach and within the leader's. So the leader repeats an inquiry that its log has not satisfied, and
 * passes the answers on.
 */
final class Rejoin {
    /** A leader's log, with the generation and term that it leads. */
    record Copy(Generation generation, int term, LogPosition seed, LogImage log) {
        long leadersTerm() {
            return Terms.of(generation.number(), term);
        }
    }

    /** What one process has said of itself since this attempt began. */
    record Answer(String peer, long startNumber, Generation generation, int term) {}

    private final Group group;
    private final StartNumberTable numbers;
    private final long nonce;
    private final Map<String, Answer> answers = new HashMap<>();
    private @Nullable Copy copy;
    private String leader = "";
    private long leadersStartNumber;

    Rejoin(Group group, StartNumberTable numbers, long nonce) {
        this.group = group;
        this.numbers = numbers;
        this.nonce = nonce;
    }

    Inquiry inquiry() {
        return new Inquiry(nonce, copy == null ? 0 : copy.leadersTerm());
    }

    void heard(String peer, long startNumber, Report report) {
        if (report.nonce() != nonce) {
            return;
        }
        answers.put(peer, new Answer(peer, startNumber, report.generation(), report.term()));
        report.relayed().forEach(answer -> answers.put(answer.peer(), answer));
        if (report.copy() != null) {
            copy = report.copy();
            leader = peer;
            leadersStartNumber = startNumber;
        }
    }

    /** The log to rejoin with, once enough peers have vouched for it. */
    Optional<Copy> result() {
        Copy held = copy;
        if (held == null || !numbers.isCurrent(leader, leadersStartNumber)) {
            return Optional.empty();
        }
        long vouching = answers.values().stream()
                .filter(answer -> numbers.isCurrent(answer.peer(), answer.startNumber()))
                .filter(answer -> answer.generation().equals(held.generation()) && answer.term() <= held.term())
                .count();
        return vouching >= group.majority() ? Optional.of(held) : Optional.empty();
    }
}
