package tipfleet.lab.check;

import static tipfleet.lab.check.Times.SECOND;

/** The times that the promises allow, in microseconds. */
final class Limits {
    /** P3: a lease lapses less than this long after the last confirmed contact. */
    static final long LEASE = 2 * SECOND;

    /** P3: a replica that runs, and has not responded after this long, hangs. */
    static final long PROMPT_REFUSAL = 2 * SECOND;

    /** P4: a faulty replica stops holding the tip. */
    static final long RELEASE = 3 * SECOND;

    /** P4: the tip reaches the newest block that the live replicas hold. */
    static final long CATCH_UP = 5 * SECOND;

    /** P4: from when every live replica holds a block until clients see it, once no faulty one may hold it back. */
    static final long HANDOVER = SECOND;

    /** P4: what the failure of a coordinator node adds to that. */
    static final long ELECTION = SECOND;

    /** P4: a replica whose log is not given is taken to hold a block this long after the feed accepted it. */
    static final long IMPORT = 2 * SECOND;

    /** Slow imports excuse the tip, but a fleet in which nothing is wrong must not lack a block for ever. */
    static final long SPREAD = 15 * SECOND;

    /** The longest that a fleet with a quorum and one replica may go without answering anyone. */
    static final long SILENCE = 3 * SECOND;

    /** A healed node takes part again, and after a restart of everything the fleet serves. */
    static final long RETURN = 30 * SECOND;

    /** The same for a node that must copy its data from peers. */
    static final long REBUILD = 120 * SECOND;

    private Limits() {}
}
