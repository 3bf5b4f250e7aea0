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
 * @param linkedPeers how many have answered it lately
 * @param diskTrouble why it cannot write its log, and so has stepped aside
 * @param archiveTrouble why it could not write its last record as leader, or use the archive in its last founding
 * @param reachesArchive it has just used the archive, which it tries only while a peer has trouble with it
 * @param owesArchiveTry no such try has ended yet
 * @param failedToRecord its own last record failed, not long ago. The archive may take the tiny object of a try, and no record
 * @param recordedSlowly its own last records were slow, not long ago
 * @param recordsSlowly it leads, and its records are stored but take long
 * @param archiveIsQuick its last try, which is longer than a record, succeeded in half of that time
 * @param isChecked it leads, and its next record needs no {@linkplain StateRecorder check}
 * @param version its release
 * @param stalls see {@link RoundTrips#quorumStalls}
 * @param leaderless the followers that have told it that they hear no leader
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
        int linkedPeers,
        @Nullable String diskTrouble,
        @Nullable String archiveTrouble,
        boolean reachesArchive,
        boolean owesArchiveTry,
        boolean failedToRecord,
        boolean recordedSlowly,
        boolean recordsSlowly,
        boolean archiveIsQuick,
        boolean isChecked,
        String version,
        @Nullable String zone,
        int stalls,
        List<String> leaderless) {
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

    /** Whether its peers should try the archive. */
    boolean hasArchiveTrouble() {
        return archiveTrouble != null || recordsSlowly;
    }

    /** Returns 0 unless it runs. */
    public int generationNumber() {
        return generation == null ? 0 : generation.number();
    }
}
