package tipfleet.coordinator.raft;

/**
 * Whom a member could serve as leader.
 *
 * @param readers how many of the clients that read, which matter most
 * @param writer whether the client that writes
 */
public record Reach(int readers, boolean writer) {
    /** Whether the other would leave most readers out. */
    boolean dwarfs(Reach other) {
        return readers > 2L * other.readers;
    }

    /** Gaining the writer never costs as many readers as would count as a gain, so leadership cannot go round. */
    boolean exceeds(Reach other) {
        return hasMoreReadersThan(other) || (writer && !other.writer && !other.hasMoreReadersThan(this));
    }

    @Override
    public String toString() {
        return readers + " readers and " + (writer ? "the writer" : "no writer");
    }

    private boolean hasMoreReadersThan(Reach other) {
        return 20L * readers > 21L * other.readers;
    }
}
