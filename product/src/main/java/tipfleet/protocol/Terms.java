package tipfleet.protocol;

/**
 * A leader's term, as everything outside Raft sees it: its generation in the high half of a number, and Raft's term in
 * the low half. A generation is one Raft group, founded after the last lost its quorum. So a later leader always has
 * the greater number, although Raft's terms begin again in each generation.
 */
public final class Terms {
    private Terms() {}

    public static long of(int generation, int raftTerm) {
        return (long) generation << Integer.SIZE | raftTerm;
    }

    public static int generation(long term) {
        return (int) (term >>> Integer.SIZE);
    }

    public static int raftTerm(long term) {
        return (int) term;
    }

    /** For people: {@code 3.7} is term 7 of generation 3. */
    public static String text(long term) {
        return generation(term) + "." + raftTerm(term);
    }
}
