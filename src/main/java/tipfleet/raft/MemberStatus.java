package tipfleet.raft;

import tipfleet.raft.LogImage.Position;

/**
 * What a member says of itself.
 *
 * @param syncNanos the quickest of its last few disk syncs
 * @param slowestSyncNanos the slowest of them
 * @param audience how many of the log's clients it could serve as leader
 */
public record MemberStatus(Role role, int term, Position end, long syncNanos, long slowestSyncNanos, int audience) {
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
