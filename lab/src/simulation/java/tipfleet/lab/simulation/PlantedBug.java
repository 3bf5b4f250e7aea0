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
    MERGING_TOO_EARLY(
            "P1",
            new Edit(
                    "lab.simulation.SimulatedImporter",
                    "unapplied = plan.unapplied();",
                    "unapplied = plan.unapplied();"
                            + "chain.blocks().stream().map(entry -> entry.block()).filter(disk.files::contains).forEach(disk.base::add);")),
    READ_PROVED_BY_AN_EARLIER_POLL(
            "P2",
            poll("TipPoller", "return poll.number() + 1;", "return poll.number() + (waiting.isEmpty() ? 1 : 0);")),
    ONE_NODE_IS_A_PROOF("P2", poll("AgreeingNodes", "== all.size() / 2 + 1", "== 1")),
    DIFFERENT_REPLIES_ARE_A_PROOF("P2", poll("AgreeingNodes", "|| (tip != null && !tip.equals(answer.tip()))", "")),
    OLD_REPLY_COMPLETES_A_POLL(
            "P2",
            poll("AgreeingNodes", "long poll = Long.MAX_VALUE;", "long poll = 0;"),
            poll("AgreeingNodes", "Math.min(poll,", "Math.max(poll,")),
    MERGER_USES_A_POLL_IN_FLIGHT("P2", poll("PollMerger", "&& result.covers(waiting.element().ticket())", "")),
    MERGED_PROOF_COVERS_LATER_POLLS("P2", poll("TipPoller", "PollResult(proof.poll(),", "PollResult(poll.number(),")),
    GATEWAY_DOES_NOT_WAIT_FOR_ITS_POLL(
            "P2", new Edit("lab.simulation.GatewayHost", "proved != null && answer instanceof", "answer instanceof")),
    NAMED_TIP_TAKEN_FOR_THE_LAST_CHOICE(
            "P2", replica("ServingState", "Confirmed(tips.get(index))", "Confirmed(tips.getLast())")),
    TIP_ANNOUNCED_BEFORE_IT_IS_PROVED(
            "P2",
            leader(
                    "Coordinator",
                    "subscribe, log.chain(), served.epoch()",
                    "subscribe, log.chain(), log.chain().epoch()")),
    STAGING_IGNORED(
            "P2",
            Scenario.WholeBranches.class,
            new Edit("protocol.chain.PostRules", "placement.staged() || provisional", "false")),
    NO_POST_IS_PROVISIONAL(
            "P2",
            Scenario.BurstsAndReturns.class,
            new Edit("protocol.chain.PostRules", "&& placement.mayWait()", "&& false")),
    RETURN_BELOW_A_SERVED_BLOCK(
            "P2",
            Scenario.BurstsAndReturns.class,
            new Edit("protocol.chain.Chain", "marks.equals(entry.tipMarks())", "true")),
    LATE_RETURN_COUNTS(
            "P4",
            Scenario.BurstsAndReturns.class,
            new Edit(
                    "protocol.chain.PostRules",
                    "? Verdict.HEAD_MOVED : Verdict.REGISTERED",
                    "? Verdict.REGISTERED : Verdict.REGISTERED")),
    STEPS_OF_A_REWIND_ARE_SERVED(
            "P2",
            RewindTrial.class,
            new Edit("protocol.log.ReplicatedState", "startIsHidden = chain.isCrossing();", ""),
            replica("ReplicaSession", "|| chain.isCrossing()", "|| chain.blocks().isEmpty()"),
            replica("ReplicaSession", "if (chain.isCrossing())", "if (false)")),
    LATE_REQUEST_REWINDS(
            "P2", RewindTrial.class, new Edit("protocol.chain.RewindRules", "|| !namesHead(chain, terms)", "")),
    TIP_MOVES_AFTER_THE_READ_BACK(
            "P5",
            RewindTrial.class,
            new Edit("protocol.chain.RewindRules", "&& secured.tip().equals(tip.block().hash())", "")),
    STEP_BACK_TO_THE_COMMON_ANCESTOR(
            "P2",
            new Edit(
                    "protocol.chain.Chain",
                    ".filter(entry -> entry.order() > tipOrder) .filter(entry -> !entry.skipped())",
                    ".filter(entry -> entry.order() > tipOrder || !headBranch().containsAll(tipBranch()))"),
            new Edit("protocol.chain.ChainDraft", "next.order() <= before.tipOrder() ||", "")),
    NO_LEASE_FOR_NAMED_BLOCKS("P3", new Edit("protocol.Timing", "LEASE = 1_600", "LEASE = 16_000")),
    LAST_TIP_DROPPED_AT_THE_CHOICE("P3", replica("RecentTips", "tips.size() > MOST_KEPT", "tips.size() > 1")),
    START_DOES_NOT_WAIT_FOR_THE_LAST_FEW("P3", leader("Leader", "&& fleet.unready().isEmpty()", "")),
    POLL_NEVER_GIVES_UP("P3", poll("TipPoller", "MAX_WAIT = 700", "MAX_WAIT = 70_000")),
    DEAF_REPLICA_RENEWS_FOR_EVER(
            "P4",
            leader("Leader", "thisTerm && now - renewal.heardStamp() < Timing.SILENCE", "thisTerm"),
            leader(
                    "Leader",
                    "member.report(link, renewal);",
                    "member.report(link, renewal); member.heardStamp = now;")),
    SILENCE_AS_LONG_AS_A_LEASE("P4", new Edit("protocol.Timing", "SILENCE = 3 * RENEWAL_INTERVAL", "SILENCE = LEASE")),
    NEW_LEADER_RESTARTS_THE_LONG_GRACE("P4", leader("Stragglers", "Math.min(pace, inheritedHead)", "0")),
    NEW_LEADER_LEAVES_A_CHOICE_UNSTARTED(
            "P4", leader("TipChange", "log.state().isStarted() ?", "log.chain().tip() != null ?")),
    ONLY_REPLICAS_COUNT_AS_COPIES(
            "P4", leader("HoldingCounts", "long heldByOne = live.heldBy(1);", "long heldByOne = durable;")),
    TIP_WAITS_FOR_AN_ABSENT_ARCHIVE(
            "P4", new Edit("protocol.Timing", "RECORD_PATIENCE = 250", "RECORD_PATIENCE = 25_000")),
    REFUSING_EVERYTHING(
            "P4",
            replica(
                    "ReplicaSession",
                    "(servedEpoch) ? null : Refusal.CATCHING_UP",
                    "(servedEpoch) ? Refusal.CUT_OFF : Refusal.CATCHING_UP")),
    HOLDING_BEFORE_FSYNC(
            "P5",
            new Edit(
                    "lab.simulation.SimulatedImporter",
                    "disk.unsynced.add(block); host.after(host.scheduler.millis(1, 30),",
                    "disk.unsynced.add(block); disk.files.add(block); plan(); host.onDeath(() -> { if (fetching) disk.files.remove(block); });"
                            + "host.after(host.scheduler.millis(1, 300),")),
    DISCARDING_ABANDONED_TIPS(
            "P5",
            replica("ImportPlan", "chain.blocks().stream().filter(Registered::served).toList()", "chain.tipBranch()"),
            replica(
                    "ImportPlan",
                    "chain.blocks().forEach(",
                    "Stream.concat(headBranch.stream(), chain.tipBranch().stream()).forEach(")),
    CHOICE_NOT_RECORDED("P5", RestoreTrial.class, leader("TipChange", "if (chosen) { recordChoice(now); }", "")),
    FOUNDER_IGNORES_THE_RECORD("P2", RestoreTrial.OnRealRaft.class, candidates("if (found != null)", "if (false)")),
    FOUNDER_IGNORES_THE_REPLICAS(
            "P2", RecoveryScenario.MissedByTheArchive.class, founding("candidates.addChain(chain);", "")),
    FOUNDER_IGNORES_OTHER_LOGS(
            "P2",
            RecoveryScenario.MissedByTheArchive.class,
            founding("addLog(peer, stopped.state(),", "addLog(peer, null,")),
    MAJORITY_STANDS_IN_FOR_THE_ARCHIVE(
            "P2", RecoveryScenario.MissedByTheArchive.class, founding("|| !silentMembers().isEmpty() ||", "||")),
    GENERATION_NUMBER_USED_AGAIN(
            "P2",
            RecoveryScenario.class,
            founding("taken >= generation.number()", "false"),
            new Edit("coordinator.raft.Generation", "WIDEST_LEAP = 1 << 12", "WIDEST_LEAP = 1")),
    SEEDED_NODE_ANSWERS_POLLS(
            "P2",
            RecoveryScenario.class,
            new Edit("coordinator.node.Replication", "&& started.generation() == caughtUpIn", "")),
    REJOINED_NODE_ANSWERS_POLLS_AT_ONCE(
            "P2", RecoveryScenario.class, new Edit("coordinator.raft.Consensus", "&& !awaited.isAfter(applied)", "")),
    NEWEST_BY_TERM_ALONE(
            "P2",
            RecoveryScenario.class,
            new Edit(
                    "coordinator.raft.LogPosition",
                    "comparingInt(LogPosition::generation)",
                    "comparingInt(LogPosition::term)"));

    private final String promise;
    private final Class<? extends LongFunction<Optional<String>>> run;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<Edit> edits;

    PlantedBug(String promise, Edit... edits) {
        this(promise, Scenario.Run.class, edits);
    }

    PlantedBug(String promise, Class<? extends LongFunction<Optional<String>>> run, Edit... edits) {
        this.promise = promise;
        this.run = run;
        this.edits = List.of(edits);
    }

    /** What the checkers said in each of these seeds that they failed. The stream is lazy. */
    Stream<String> failures(long seeds) {
        LongFunction<Optional<String>> mutated = new Mutant(edits).instantiate(run);
        return LongStream.range(0, seeds).mapToObj(mutated).flatMap(Optional::stream);
    }

    /** The promise whose checker must notice. */
    String promise() {
        return promise;
    }

    static Edit leader(String className, String code, String replacement) {
        return new Edit("protocol.leader." + className, code, replacement);
    }

    private static Edit replica(String className, String code, String replacement) {
        return new Edit("protocol.replica." + className, code, replacement);
    }

    private static Edit founding(String code, String replacement) {
        return new Edit("coordinator.raft.Founding", code, replacement);
    }

    private static Edit candidates(String code, String replacement) {
        return new Edit("coordinator.raft.Candidates", code, replacement);
    }

    private static Edit poll(String className, String code, String replacement) {
        return new Edit("protocol.poll." + className, code, replacement);
    }
}
