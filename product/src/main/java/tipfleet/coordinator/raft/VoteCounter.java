package tipfleet.coordinator.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps an election from counting the vote of a process beside that of a member which knows it to be replaced.
 *
 * <p>Of five members, A holds B's vote. Then D's arrives, with a higher start number for B: B' has rejoined, and may
 * vote in this term too. MicroRaft cannot take B's vote back, so it is given no more votes in this term.
 */
final class VoteCounter {
    private final StartNumberTable numbers;
    private final Map<String, Long> voters = new HashMap<>();
    private int term;

    VoteCounter(StartNumberTable numbers) {
        this.numbers = numbers;
    }

    boolean admits(String voter, long startNumber, PeerMessage.Vote vote) {
        if (!vote.granted() || vote.term() < term) {
            return true;
        }
        if (vote.term() > term) {
            term = vote.term();
            voters.clear();
        }
        voters.putIfAbsent(voter, startNumber);
        return voters.entrySet().stream().allMatch(entry -> numbers.isCurrent(entry.getKey(), entry.getValue()));
    }
}
