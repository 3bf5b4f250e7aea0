package tipfleet.coordinator.raft;

/**
 * The last terms that began with a risk that the log had lost commits; or 0. Every later quorum has a member that stored
 * them, so they reach each later leader with the votes.
 *
 * @param doubt most members began from {@link Recovery#mayLackCommits copied or lost logs}
 * @param restart most members {@link Recovery#mostHaveStopped were stopped at once}, so that their disks could have gone
 *     back without a trace
 */
public record Setbacks(int doubt, int restart) {
    static final Setbacks NONE = new Setbacks(0, 0);

    Setbacks merge(Setbacks other) {
        return new Setbacks(Math.max(doubt, other.doubt), Math.max(restart, other.restart));
    }
}
