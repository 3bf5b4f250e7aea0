package tipfleet.lab.modelcheck;

/** What one search of a {@link RecoveryModel} covers. */
record RecoverySetup(Faults faults, Order order, Flaw flaw, Reads reads, Bounds bounds) {
    /** What may go wrong, and which served tips must then never be lost. */
    enum Faults {
        /** Every tip is owed. The archive may miss records and be away. */
        INTACT_DISKS,
        /** A minority of disks go back at a time. Every tip that was recorded in time is owed. */
        MINORITY_OLD,
        /** The same disks. Every node answers each founder, and every tip is owed. */
        MINORITY_OLD_ALL_ANSWER,
        /**
         * The same disks, and every tip is owed although nodes may be silent. So here a tip starts without its record only if
         * every node has synced the choice. The other rows leave that out, as a leader of 0.5.0 does.
         */
        MINORITY_OLD_ALL_OWED,
        /** Any disks go back. The archive answers each founder, and every tip that was recorded in time is owed. */
        ANY_OLD,
        /** The same, and a replica that stored every tip answers too. Every tip is owed. */
        ANY_OLD_REPLICA_ANSWERS
    }

    /** How a leader moves the tip: the first is the rule, and the others are unsafe. Where it waits for a record, it may also time out. */
    enum Order {
        /** Commit the choice, write its record, commit the start. */
        TWO_COMMITS,
        /** Write the record, then commit one entry, which chooses and starts. */
        RECORD_THEN_COMMIT,
        /** Commit one entry, then write its record. No write fails, so each tip counts as recorded. */
        COMMIT_THEN_RECORD
    }

    /** What serves a tip. Each has many more states than the one before. */
    enum Reads {
        /** The commit of its start, which most nodes store at one moment. */
        COMMITS,
        POLLS,
        /** Polls, and one front's tip leases. */
        LEASES
    }

    enum Flaw {
        NONE,
        /** A node that has rejoined answers at once, with all that its leader knows is committed. */
        REJOIN_ENDS_SILENCE,
        /** A node that has rejoined answers although its generation has started no tip. */
        REJOIN_BEFORE_FIRST_START,
        /** A rejoin uses answers to questions from before the node's last restart or stop. */
        REJOIN_ON_OLD_ANSWERS,
        REJOIN_FROM_LEADER_ALONE,
        SEEDED_NODE_ANSWERS,
        RESTARTED_NODE_ANSWERS,
        /** Replies count as the same if their epochs are. */
        EPOCH_ONLY,
        /** A front answers on the leader's word that a start is committed. */
        ANNOUNCED_AT_COMMIT,
        /** A node that restarts forgets the lease that it granted, and does not wait. */
        RESTART_ENDS_LEASES,
        /** A new generation waits for no lease of the last. */
        CLAIM_ENDS_LEASES,
        NO_NONCE,
        LIST_BEFORE_STOP,
        /** A node catches up from the archive, terms included, and votes in its old Raft group. */
        RESUME_OLD_GROUP,
        /** The archive is not read if every node answers. */
        PEERS_REPLACE_ARCHIVE,
        /** The tip is committed, recorded and served, with no later commit. */
        NO_START_ENTRY,
        ONE_KEY_OVERWRITTEN,
        NEWEST_BY_EPOCH,
        WRONG_BUCKET_ANSWERS,
        NO_CLAIM_IN_ARCHIVE,
        NO_CLAIM_ON_DISK,
        NO_SECOND_ROUND,
        SEED_TAKES_NEW_POSITION,
        SEED_KEEPS_STARTED_TIP,
        REPLICAS_IGNORED,
        /** A tip starts without its record when all nodes but one have synced the choice. */
        ALL_BUT_ONE_SUFFICE,
        /** A generation starts its seed's last choice without a record, and without every node. */
        SEED_STARTS_AT_ONCE,
        /** Not a rule but a wider claim: with any disks old, a tip is owed even if no replica has heard of it. */
        OWED_BEFORE_A_REPLICA_KNOWS
    }

    /**
     * @param backups how many disks may be copied in mid-run. Any disk can also go back to the start, or be emptied
     * @param slowRejoins whether one node at a time may rejoin on answers from different moments
     */
    record Bounds(int nodes, int blocks, int foundings, int terms, int backups, boolean slowRejoins) {
        Bounds {
            if (blocks > 3 || foundings > 3 || terms > 3) {
                throw new IllegalArgumentException("the sets of bits have room for 3 blocks, foundings and terms");
            }
        }
    }
}
