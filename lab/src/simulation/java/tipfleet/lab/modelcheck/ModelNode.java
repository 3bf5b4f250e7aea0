package tipfleet.lab.modelcheck;

/** One coordinator node of a {@link RecoveryModel}. States share it, so it is copied before each change. */
@SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
final class ModelNode implements Cloneable {
    record Disk(int claim, ModelLog log) {
        static final Disk FIRST = new Disk(1, ModelLog.FIRST);

        long bits() {
            return log.bits() << 8 | claim;
        }
    }

    /**
     * What a rejoining node has from the leader.
     *
     * @param applied the tip at the end of the copied log, or NOT_YET while that entry cannot be applied
     */
    record Copy(int generation, int term, ModelLog log, int applied) {
        static final Copy NONE = new Copy(0, 0, ModelLog.EMPTY, 0);
        static final int NOT_YET = 0xff;

        long bits() {
            return log.bits() << 16 | applied << 8 | generation << 4 | term;
        }
    }

    enum Role {
        WAITING,
        STOPPED,
        FOUNDER,
        FOLLOWER,
        LEADER
    }

    /** How far a leader is with its last entry. It is SETTLED once nodes may apply all of it. */
    enum Progress {
        APPENDED,
        SETTLED
    }

    Disk disk = Disk.FIRST;
    Disk backup = Disk.FIRST;
    boolean wentBack;
    Role role = Role.FOLLOWER;
    int generation;
    int term = 1;
    Progress progress = Progress.APPENDED;
    /** What a founder has gathered, or the entry that a leader records before it appends it. */
    ModelLog pending = ModelLog.EMPTY;

    int emptyAnswers;
    Copy copy = Copy.NONE;
    /** The tip that it names, or 0 while it is silent. */
    int applied = 1;
    /** The position up to which a node that has rejoined must apply before it names a tip, or 0. */
    int awaited;

    /** The reply that its lease binds it to, FORGOTTEN if it has restarted since, or 0. */
    int bound;

    // The rest are messages that it has sent. They outlive a restart.
    /** One bit for each founder at work that has its answer. */
    int answered;
    /** One bit for each leader that has its acknowledgement of an entry that is not yet committed. */
    int acknowledged;
    /** The same for a choice that is not yet started, where the start may depend on every node's. */
    int synced;
    /** Whether it has told the rejoining node that it runs in that generation, in no higher term. */
    boolean vouched;
    /** One bit for each reply that it gave, of those whose proof would be owed. */
    int said;
    /** One bit for each reply that it gave when that reply was stale. */
    int saidStale;

    /** The reply with which it granted the front's present lease, or 0. */
    int granted;

    boolean runs() {
        return role.compareTo(Role.FOLLOWER) >= 0;
    }

    boolean runsIn(int other) {
        return runs() && generation == other;
    }

    boolean follows(int leadersGeneration, int leadersTerm) {
        return runsIn(leadersGeneration) && term <= leadersTerm;
    }

    boolean isStoppedFor(int other) {
        return (role == Role.STOPPED || role == Role.FOUNDER) && generation == other;
    }

    int leaderBit() {
        return 1 << (4 * generation + term);
    }

    long fingerprint(int possibleReplies, int owedAlready) {
        long small = (long) acknowledged << 40
                | (long) applied << 32
                | role.ordinal() << 24
                | generation << 20
                | term << 16
                | answered << 8
                | emptyAnswers << 4
                | progress.ordinal() << 2
                | (vouched ? 2 : 0)
                | (wentBack ? 1 : 0);
        return StateExplorer.mix(
                disk.bits(),
                backup.bits(),
                pending.bits() << 20 | awaited,
                copy.bits(),
                small,
                bound,
                synced,
                granted,
                said & possibleReplies & ~owedAlready,
                saidStale & possibleReplies);
    }

    ModelNode copy() {
        try {
            return (ModelNode) clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }
}
