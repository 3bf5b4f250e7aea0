package tipfleet.coordinator.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Counts the replies to a leader's numbered probes. Rounds may overlap, and a reply to one also answers all lower ones.
 *
 * <p>MicroRaft's own linearizable query rides on appends, so it queues behind the fsyncs of leader and followers. A
 * probe is answered on the thread that receives it, from the term alone.
 */
final class QuorumRounds {
    private final int repliesNeeded;
    private final Map<String, Long> replied = new HashMap<>();
    private int term;
    private long begun;
    private long confirmed;

    QuorumRounds(Group group) {
        this.repliesNeeded = group.majority() - 1;
    }

    synchronized void begin(int roundTerm, long round) {
        if (roundTerm != term) {
            term = roundTerm;
            confirmed = 0;
            replied.clear();
        }
        begun = round;
    }

    /** The round to repeat in case its probes were lost; 0 if the term has had none. */
    synchronized long latest(int roundTerm) {
        return roundTerm == term ? begun : 0;
    }

    /** Returns the round that this reply completes, if any. */
    synchronized OptionalLong reply(String peer, int roundTerm, long round) {
        if (roundTerm != term) {
            return OptionalLong.empty();
        }
        replied.merge(peer, round, Math::max);
        long reached = replied.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(repliesNeeded - 1L)
                .findFirst()
                .orElse(0L);
        if (reached <= confirmed) {
            return OptionalLong.empty();
        }
        confirmed = reached;
        return OptionalLong.of(reached);
    }
}
