package tipfleet.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import tipfleet.check.LedgerHistory.Published;
import tipfleet.record.Fault;
import tipfleet.record.FaultKind;
import tipfleet.record.NodeRole;

/**
 * P4. A dead, paused, cut-off or stuck replica stops holding the tip within 3 s, and the tip reaches the newest block
 * within 5 s.
 *
 * <p>Clients see a replica let go when the tip reaches a block that it cannot have: one published after its fault. A
 * ledger that publishes often therefore tests the limits sharply, and a slow one only as far as {@link Limits#IMPORT}
 * after its next block.
 */
final class ProgressCheck {
    private final Run run;
    private final List<Published> blocks;
    private final List<Period> mayWait;
    private final List<Period> spreadBlockMayWait;
    private final long usualPosting;
    private final long usualLag;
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

    static Verdict judge(Run run, Conditions conditions) {
        return new ProgressCheck(run, conditions).judge();
    }

    private Verdict judge() {
        if (blocks.isEmpty()) {
            findings.add("the record has no published block; the publisher must keep a record too");
            return Verdict.of(Verdict.Promise.P4, false, findings, violations);
        }
        checkHolds();
        int timed = 0;
        for (Fault fault : run.log().faults()) {
            if (stopsImports(fault.kind()) && !fault.nodes(NodeRole.REPLICA).isEmpty() && time(fault)) {
                timed++;
            }
        }
        return Verdict.of(Verdict.Promise.P4, timed > 0, findings, violations);
    }

    private static boolean stopsImports(FaultKind kind) {
        return kind.halts() || kind.separates() || kind == FaultKind.STALL || kind == FaultKind.STOP;
    }

    /** Whatever the cause, the tip never stands still for long while a newer block waits. */
    private void checkHolds() {
        long longest = 0;
        long lastMove = run.watched().start();
        for (Published block : blocks) {
            long reached = seenOrEnd(block);
            Period hold = new Period(Math.max(lastMove, arrived(block)), reached)
                    .longestOutside(hasSpread(block, reached) ? spreadBlockMayWait : mayWait);
            longest = Math.max(longest, hold.length());
            if (hold.length() > Limits.CATCH_UP + run.clockSlack()) {
                violations.add(
                        "the tip stood still for %s from %s, although %s was published at %s",
                        Times.span(hold.length()),
                        Times.moment(hold.start()),
                        block.name(),
                        Times.moment(block.offered()));
            }
            lastMove = Math.max(lastMove, reached);
        }
        findings.add("%,d blocks with a median lag of %s; the tip's longest wait with no excuse was %s"
                .formatted(blocks.size(), Times.span(usualLag), Times.span(longest)));
    }

    /** Whether the block had time to reach the replicas, and stayed on the ledger's branch while it waited. */
    private boolean hasSpread(Published block, long until) {
        return !new Period(block.offered(), block.accepted() + Limits.IMPORT).overlapsAny(mayWait)
                && block.accepted() < until
                && blocks.subList(block.order(), blocks.size()).stream()
                        .takeWhile(later -> later.offered() < until)
                        .allMatch(later -> run.ledger().isOnChainOf(block.name(), later.name()));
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
        long start = fault.kind() == FaultKind.STALL ? arrived(missed.get()) + usualLag : fault.startMicros();
        long releaseBy = Math.max(start + Limits.RELEASE, arrived(missed.get()) + Limits.IMPORT);
        long catchUpBy = Math.max(start + Limits.CATCH_UP, releaseBy);
        if (new Period(start, catchUpBy).overlapsAny(mayWait) || !run.watched().contains(start)) {
            findings.add(subject + ": not timed, as the tip was allowed to wait");
            return false;
        }
        Published newest = blocks.reversed().stream()
                .filter(block -> arrived(block) <= catchUpBy - Limits.IMPORT)
                .findFirst()
                .orElseThrow();
        long released = Math.max(start, seenOrEnd(missed.get()));
        // With a slow ledger the time is mostly the wait for a block to tell by.
        String late = releaseBy > start + Limits.RELEASE
                ? "; the first block that it lacks came only after " + Times.span(arrived(missed.get()) - start)
                : "";
        findings.add("%s: let go after %s, caught up after %s%s"
                .formatted(subject, Times.span(released - start), Times.span(caughtUp(released) - start), late));
        if (released > releaseBy + run.clockSlack()) {
            violations.add("%s: the tip was held for %s", subject, Times.span(released - start));
        }
        if (seenOrEnd(newest) > catchUpBy + run.clockSlack()) {
            violations.add(
                    "%s: the tip took %s to reach %s", subject, Times.span(seenOrEnd(newest) - start), newest.name());
        }
        return true;
    }

    /** When the tip had every block that, at the usual lag, it would have had on being let go. */
    private long caughtUp(long released) {
        return blocks.stream()
                .filter(block -> arrived(block) + usualLag <= released)
                .mapToLong(this::seenOrEnd)
                .reduce(released, Math::max);
    }

    private long seenOrEnd(Published block) {
        return Math.min(run.reached(block), run.watched().end());
    }
}
