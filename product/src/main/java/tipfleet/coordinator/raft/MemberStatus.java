package tipfleet.coordinator.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member says of itself.
 *
 * @param generation the one that it runs in, if it does
 * @param term Raft's term in that generation
 * @param end where its log ends
 * @param claim the highest generation number that it has stored
 * @param hasLeader it leads a quorum, or hears from a leader
 * @param syncNanos the quickest of its last few disk syncs
 * @param slowestSyncNanos the slowest of them
 * @param slowPeers those whose answers take far longer than a quorum's
 * @param diskTrouble why it cannot write its log, and so has stepped aside
 * @param archiveTrouble why it, as leader, could not write its last record
 * @param reachesArchive it has just written to the archive, which it tries only while its leader cannot
 * @param version its release
 */
public record MemberStatus(
        Role role,
        @Nullable Generation generation,
        int term,
        LogPosition end,
        int claim,
        boolean hasLeader,
        long syncNanos,
        long slowestSyncNanos,
        Reach reach,
        List<String> slowPeers,
        @Nullable String diskTrouble,
        @Nullable String archiveTrouble,
        boolean reachesArchive,
        String version) {
    public enum Role {
        /** It waits to rejoin or found, and has no log or a damaged one. */
        BLANK,
        /** It waits to rejoin or found, with a log that may be old. */
        RECOVERING,
        /** It is founding a generation, or has stopped for a member that is. */
        FOUNDING,
        FOLLOWER,
        LEADER;

        public boolean votes() {
            return this == FOLLOWER || this == LEADER;
        }
    }

    /** Returns 0 unless it runs. */
    public int generationNumber() {
        return generation == null ? 0 : generation.number();
    }
}
