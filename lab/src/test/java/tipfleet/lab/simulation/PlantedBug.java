package tipfleet.lab.simulation;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tipfleet.testing.Mutant;
import tipfleet.testing.Mutant.Edit;

/** Mistakes that the checkers must notice. Each takes one rule out of the real source. */
enum PlantedBug {
    LEASE_COUNTED_FROM_RECEIPT(replica(
            "Reads",
            "notBefore, clock.earliest(grant.until())",
            "notBefore, now + Timing.atLeast(grant.until() - grant.stamp())")),
    NO_DRIFT_ALLOWANCE(new Edit("protocol.Timing", "DRIFT_DIVISOR = 500", "DRIFT_DIVISOR = Long.MAX_VALUE")),
    TIP_ENTRY_OUTLIVES_ITS_TERM(new Edit("protocol.log.ReplicatedState", "move.term() == term &&", "")),
    REMOVAL_OUTLIVES_ITS_TERM(new Edit("protocol.log.ReplicatedState", "batch.term() == term", "true")),
    LATE_GRANT_ACCEPTED(replica("LeaderContact", "grant.sequence() <= lastGrant ||", "")),
    LATE_ACKNOWLEDGEMENT_ACCEPTED(leader("GrantedLease", "sequence >= lastCut", "true")),
    FULL_GRANT_TO_A_JOINER_IN_MID_CUT(
            leader("Grants", "Math.min(cap,", "Math.min(member.lease.end() < now ? Timing.NEVER : cap,")),
    FULL_GRANT_TO_A_RENEWAL_IN_MID_CUT(leader(
            "Grants",
            "send(member, needsCopy ? new ChainUpdate.Copy(log.chain()) : update, now);",
            "long old = cap; cap = Timing.NEVER;"
                    + "send(member, needsCopy ? new ChainUpdate.Copy(log.chain()) : update, now); cap = old;")),
    GRANT_WHILE_REMOVAL_IS_UNCOMMITTED(leader(
            "Grants",
            "ReplicaState state = joining",
            "ReplicaState state = member.committedState == ReplicaState.SERVING ? ReplicaState.SERVING : joining")),
    NEW_LEADER_SKIPS_THE_WAIT_FOR_F(
            leader("Grants", "this.notBefore = log.tipStartsBy()", "this.notBefore = Timing.LONG_AGO")),
    NEW_LEADER_SKIPS_INHERITED_LEASES(leader("Fleet", "electedAt + Timing.atMost(Timing.LEASE)", "electedAt")),
    NEW_LEADER_SKIPS_LEASES_OF_THE_REMOVED(leader("Fleet", "log.lingeringLeaseEnd(entry.id())", "electedAt")),
    NO_QUORUM_ROUND(leader("Grants", "effects.startRound(term, ++round);", "roundConfirmed(++round, now);")),
    HANDOVER_ABORTED_FOR_A_SLOW_REPLICA(LargeFleetRun.class, Rival.ABORT.edits),
    DEAF_REPLICA_RENEWS_FOR_EVER(
            leader("Leader", "thisTerm && now - renewal.heardStamp() < Timing.SILENCE", "thisTerm"),
            leader(
                    "Leader",
                    "member.report(link, renewal);",
                    "member.report(link, renewal); member.heardStamp = now;")),
    SILENCE_LOGGED_ONLY_WHEN_A_LONG_LEASE_ENDS(
            new Edit("protocol.Timing", "LEASE = 1_200", "LEASE = 1_500"),
            new Edit("protocol.Timing", "SILENCE = 3 * RENEWAL_INTERVAL", "SILENCE = LEASE + RENEWAL_INTERVAL")),
    NEW_LEADER_RESTARTS_THE_LONG_GRACE(leader("Stragglers", "Math.min(pace, inheritedHead)", "0")),
    FORK_RESTARTS_THE_WAIT_FOR_A_LOWER_BRANCH(
            ForkTrial.Late.class,
            List.of(leader(
                    "Replay",
                    "before.successors().isEmpty() ? now",
                    "before.headBranch().containsAll(before.tipBranch()) ? now"))),
    CACHED_TIP(
            replica("Reads", "mode == ReadMode.LEASE", "true"),
            replica(
                    "Reads",
                    "new ReadPermit(tip, notBefore, clock.earliest(grant.until()))",
                    "new ReadPermit(tip, now, now + 100 * Timing.MILLISECOND)")),
    READ_CONFIRMED_BY_AN_EARLIER_RENEWAL(replica("WaitingReads", "batch.renewal() <= due.renewal()", "true")),
    STEP_BACK_TO_THE_COMMON_ANCESTOR(
            new Edit(
                    "protocol.chain.Chain",
                    "headBranch().stream().filter(entry -> entry.order() > tipOrder)",
                    "headBranch().stream().filter(entry -> entry.order() > tipOrder || !headBranch().containsAll(tipBranch()))"),
            new Edit("protocol.chain.Chain", "next.order() <= tipOrder() ||", ""),
            leader(
                    "ForkPatience",
                    "tip == null || next.height()",
                    "tip == null || next.order() < log.tipOrder() || next.height()")),
    HOLDING_BEFORE_FSYNC(new Edit(
            "lab.simulation.Importer",
            "disk.unsynced.add(block); host.after(host.scheduler.millis(1, 30),",
            "disk.unsynced.add(block); disk.files.add(block); plan(); host.onDeath(() -> { if (fetching) disk.files.remove(block); });"
                    + "host.after(host.scheduler.millis(1, 300),")),
    MERGING_TOO_EARLY(
            new Edit(
                    "lab.simulation.Importer",
                    "unapplied = plan.unapplied();",
                    "unapplied = plan.unapplied();"
                            + "chain.tipBranch().stream().map(entry -> entry.block()).filter(disk.files::contains).forEach(disk.base::add);")),
    DISCARDING_BEFORE_THE_CHAIN_IS_KNOWN(replica("ImportPlan", "chain.version() == 0 ||", "")),
    DISCARDING_ABANDONED_TIPS(
            replica("ImportPlan", "chain.blocks().stream().filter(Registered::served).toList()", "chain.tipBranch()")),
    COPIED_LOG_TRUSTED(
            RestoreTrial.class,
            List.of(new Edit("protocol.log.ReplicatedState", "inDoubt |= begin.doubt() > doubtEndedIn;", ""))),
    ROLL_CALL_SKIPS_THOSE_WHO_JOINED_SINCE(
            RestoreTrial.class, List.of(leader("RollCall", "log.chain().replicas()", "0"))),
    ROLL_CALL_IGNORES_THE_FEEDS_COUNT(
            RestoreTrial.class, List.of(leader("RollCall", "Math.max(countedByFeed, feed.replicas())", "0"))),
    FEED_THAT_HAS_SEEN_MORE_IGNORED(
            RestoreTrial.Rollback.class, List.of(leader("RollCall", "feed.chainVersion() > chain.version()", "false"))),
    NO_WITNESS_AFTER_A_RESTART(
            RestoreTrial.Rollback.class, List.of(leader("RollCall", "restart <= log.state().trustedIn()", "true"))),
    TIP_WITHOUT_A_QUORUM(QuorumTrial.class, List.of(leader("Census", "quorum() == 0", "true"))),
    NO_MAJORITY_AFTER_A_RESTART(QuorumTrial.class, List.of(leader("Majority", "policy.minShare() == 0", "true"))),
    FLEET_SIZE_IGNORED(QuorumTrial.class, List.of(leader("Majority", "policy.fleetSize()", "0"))),
    LAST_TIP_NOT_PRESUMED(
            RestoreTrial.class, List.of(leader("RollCall", "heldBy.values().forEach(held::addAll);", ""))),
    HOLDING_BEFORE_THE_CHAIN_IS_STORED(RestoreTrial.class, List.of(replica("ImportPlan", "findable && ", ""))),
    REFUSING_EVERYTHING(replica(
            "ReplicaSession",
            "holdsTip() ? null : Refusal.CATCHING_UP",
            "holdsTip() ? Refusal.CUT_OFF : Refusal.CATCHING_UP"));

    private final Class<? extends LongFunction<Optional<String>>> run;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<Edit> edits;

    PlantedBug(Edit... edits) {
        this(Scenario.Run.class, List.of(edits));
    }

    PlantedBug(Class<? extends LongFunction<Optional<String>>> run, List<Edit> edits) {
        this.run = run;
        this.edits = edits;
    }

    /** What the checkers said in each of these seeds that they failed. The stream is lazy. */
    Stream<String> failures(long seeds) {
        LongFunction<Optional<String>> mutated = new Mutant(edits).instantiate(run);
        return LongStream.range(0, run == LargeFleetRun.class ? Math.min(seeds, 10) : seeds)
                .mapToObj(mutated)
                .flatMap(Optional::stream);
    }

    /** The promise whose checker must notice. */
    String promise() {
        return switch (this) {
            case MERGING_TOO_EARLY -> "P1";
            case READ_CONFIRMED_BY_AN_EARLIER_RENEWAL -> "P3";
            case HANDOVER_ABORTED_FOR_A_SLOW_REPLICA,
                    DEAF_REPLICA_RENEWS_FOR_EVER,
                    SILENCE_LOGGED_ONLY_WHEN_A_LONG_LEASE_ENDS,
                    NEW_LEADER_RESTARTS_THE_LONG_GRACE,
                    FORK_RESTARTS_THE_WAIT_FOR_A_LOWER_BRANCH,
                    REFUSING_EVERYTHING -> "P4";
            case HOLDING_BEFORE_FSYNC,
                    HOLDING_BEFORE_THE_CHAIN_IS_STORED,
                    DISCARDING_BEFORE_THE_CHAIN_IS_KNOWN,
                    DISCARDING_ABANDONED_TIPS -> "P5";
            default -> "P2";
        };
    }

    static Edit leader(String className, String code, String replacement) {
        return new Edit("protocol.leader." + className, code, replacement);
    }

    static Edit replica(String className, String code, String replacement) {
        return new Edit("protocol.replica." + className, code, replacement);
    }
}
