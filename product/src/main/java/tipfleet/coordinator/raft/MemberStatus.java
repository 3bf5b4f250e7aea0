package tipfleet.coordinator.raft;

import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.LogImage.Position;

/**
 * What a member says of itself.
 *
 * @param copied it is starting from a log that is intact, but is not the file that it wrote
 * @param syncNanos the quickest of its last few disk syncs
 * @param slowestSyncNanos the slowest of them
 * @param diskTrouble why it cannot write its log, and so has stepped aside
 */
public record MemberStatus(
        Role role,
        int term,
        Position end,
        boolean copied,
        long syncNanos,
        long slowestSyncNanos,
        Reach reach,
        @Nullable String diskTrouble) {
    public enum Role {
        /** Starting with no log, or a damaged one. It vouches for nothing. */
        BLANK,
        /** Starting with a log that may be old. It neither votes nor acknowledges yet. */
        RECOVERING,
        FOLLOWER,
        LEADER;

        public boolean votes() {
            return this == FOLLOWER || this == LEADER;
        }
    }
}
