package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import tipfleet.lab.check.LedgerHistory.Published;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.record.NodeRole;

/**
 * P4. A dead, paused, cut-off or stuck replica stops holding the tip within 3 s, and the tip reaches the newest block
 * within 5 s.
 *
 * <p>Clients see a replica let go when the tip reaches a block that it cannot have: one published after its fault. They
 * cannot see when the others hold it. With the replicas' logs, {@link HeldBlocksCheck} sets the deadlines. Without
 * them, every import is allowed {@link Limits#IMPORT}, which is too much for a quick fleet and too little for a slow one.
 */
final class ProgressCheck {
    private final Run run;
    private final List<Published> blocks;
    private final List<Period> mayWait;
    private final List<Period> spreadBlockMayWait;
    private final long usualPosting;
    private final long usualLag;
    private final Spread spread;
    private final HeldBlocksCheck heldBlocks;
    private final Violations violations = new Violations();
    private final List<String> findings = new ArrayList<>();

    private ProgressCheck(Run run, Conditions conditions) {
        this.run = run;
        mayWait = conditions.tipMayWait();
        spreadBlockMayWait = conditions.spreadBlockMayWait();
        blocks = run.ledger().blocks().stream()
                .filter(block -> block.offered() < run.watched().end())
                .toList();
        usualPosting = median(block -> block.accepted() - block.offered());
        usualLag = median(block -> Math.max(0, run.reached(block) - block.accepted()));
        spread = new Spread(run, conditions, this::arrived);
        heldBlocks = new HeldBlocksCheck(run, conditions, spread, blocks, violations);
    }

    /** Over the blocks that nothing was allowed to hold up. */
    private long median(ToLongFunction<Published> measure) {
        long[] values = blocks.stream()
                .filter(block -> run.watched().contains(block.accepted()) && run.reached(block) != Fault.NEVER)
                .filter(block -> !new Period(block.offered(), run.reached(block)).overlapsAny(mayWait))
                .mapToLong(measure)
                .sorted()
                .toArray();
        return values.length == 0 ? 0 : values[values.length / 2];
    }

    /** When the feed accepted the block, or usually would have: a fleet must not gain time by being slow to accept. */
    private long arrived(Published block) {
        return Math.min(block.accepted(), block.offered() + usualPosting);
    }

    static PromiseResult judge(Run run, Conditions conditions) {
        return new ProgressCheck(run, conditions).judge();
    }

    private PromiseResult judge() {
        if (blocks.isEmpty()) {
            findings.add("the record has no published block; the publisher must keep a record too");
            return PromiseResult.of(PromiseResult.Promise.P4, false, findings, violations);
        }
        if (hasLogs()) {
            checkHolds(Limits.SPREAD);
            findings.add(heldBlocks.checkEveryBlock());
        } else {
            checkHolds(Limits.CATCH_UP);
            findings.add("no replica's log was given, so every import is allowed " + Times.span(Limits.IMPORT));
        }
        int timed = 0;
        for (Fault fault : run.log().faults()) {
            if (stopsImports(fault.kind()) && !fault.nodes(NodeRole.REPLICA).isEmpty() && time(fault)) {
                timed++;
            }
        }
        return PromiseResult.of(PromiseResult.Promise.P4, timed > 0, findings, violations);
    }

    private boolean hasLogs() {
        return spread.witnesses() > 0;
    }

    private static boolean stopsImports(FaultKind kind) {
        return kind.removes() || kind.stopsImports();
    }

    /** Whatever the cause, the tip never stands still for long while a newer block waits. */
    private void checkHolds(long limit) {
        long longest = 0;
        long lastMove = run.watched().start();
        for (Published block : blocks) {
            long reached = run.seenOrEnd(block);
            Period hold = new Period(Math.max(lastMove, arrived(block)), reached)
                    .longestOutside(hasSpread(block, reached) ? spreadBlockMayWait : mayWait);
            longest = Math.max(longest, hold.length());
            if (hold.length() > limit + run.clockSlack()) {
                violations.add(
                        "the tip stood still for %s from %s, although %s was published at %s",
                        Times.span(hold.length()),
                        Times.moment(hold.start()),
                        block.name(),
                        Times.moment(block.offered()));
            }
            lastMove = Math.max(lastMove, reached);
        }
        findings.add("%,d blocks with a median lag of %s; the longest wait that no fault excuses was %s"
                .formatted(blocks.size(), Times.span(usualLag), Times.span(longest)));
    }

    /** Whether the block had time to reach the replicas, and stayed on the ledger's branch while it waited. */
    private boolean hasSpread(Published block, long until) {
        return !new Period(block.offered(), block.accepted() + Limits.IMPORT).overlapsAny(mayWait)
                && block.accepted() < until
                && run.ledger().abandonedAt(block) >= until;
    }

    /** Times one fault, and says whether the run allowed that. */
    private boolean time(Fault fault) {
        String subject = Times.moment(fault.startMicros()) + " " + fault;
        Optional<Published> missed = blocks.stream()
                .filter(block -> block.offered() > fault.startMicros() + run.clockSlack())
                .findFirst();
        if (missed.isEmpty() || arrived(missed.get()) > fault.endMicros()) {
            findings.add(subject + ": not timed, as no block was published during it");
            return false;
        }
        // A stuck replica's time runs from when most others hold a block that it lacks.
        long mostHold = hasLogs() ? spread.of(missed.get()).most() : arrived(missed.get()) + usualLag;
        long start = fault.kind().stopsImports() ? mostHold : fault.startMicros();
        long releaseBy = Math.max(start + Limits.RELEASE, arrived(missed.get()) + Limits.IMPORT);
        long catchUpBy = Math.max(start + Limits.CATCH_UP, releaseBy);
        if (new Period(start, catchUpBy).overlapsAny(mayWait) || !run.watched().contains(start)) {
            findings.add(subject + ": not timed, as the tip was allowed to wait");
            return false;
        }
        long released = Math.max(start, run.seenOrEnd(missed.get()));
        // With a slow ledger the time is mostly the wait for a block to tell by.
        String late = releaseBy > start + Limits.RELEASE
                ? "; the first block that it lacks came only after " + Times.span(arrived(missed.get()) - start)
                : "";
        findings.add("%s: let go after %s, caught up after %s%s"
                .formatted(subject, Times.span(released - start), Times.span(caughtUp(released) - start), late));
        if (hasLogs()) {
            heldBlocks.checkFault(subject, start, missed.get());
        } else {
            checkWithoutLogs(subject, start, released, releaseBy, catchUpBy);
        }
        return true;
    }

    private void checkWithoutLogs(String subject, long start, long released, long releaseBy, long catchUpBy) {
        if (released > releaseBy + run.clockSlack()) {
            violations.add("%s: the tip was held for %s", subject, Times.span(released - start));
        }
        Published newest = blocks.reversed().stream()
                .filter(block -> arrived(block) <= catchUpBy - Limits.IMPORT)
                .findFirst()
                .orElseThrow();
        if (run.seenOrEnd(newest) > catchUpBy + run.clockSlack()) {
            violations.add(
                    "%s: the tip took %s to reach %s",
                    subject, Times.span(run.seenOrEnd(newest) - start), newest.name());
        }
    }

    /** When the tip had every block that, at the usual lag, it would have had on being let go. */
    private long caughtUp(long released) {
        return blocks.stream()
                .filter(block -> arrived(block) + usualLag <= released)
                .mapToLong(run::seenOrEnd)
                .reduce(released, Math::max);
    }
}
