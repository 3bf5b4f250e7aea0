package tipfleet.lab.check;

import java.util.List;
import java.util.stream.LongStream;
import tipfleet.lab.check.LedgerHistory.Published;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.NodeRole;

/**
 * P4's deadlines where the replicas' logs say who held what. No time is allowed for an import: a block's clock runs
 * from when most live replicas hold it, for as long as it is on the ledger's branch and the fleet can advance.
 */
final class HeldBlocksCheck {
    private final Run run;
    private final Spread spread;
    private final List<Published> blocks;
    private final List<Period> cannotAdvance;
    private final Violations violations;

    HeldBlocksCheck(Run run, Conditions conditions, Spread spread, List<Published> blocks, Violations violations) {
        this.run = run;
        this.spread = spread;
        this.blocks = blocks;
        this.cannotAdvance = conditions.heldBlockMayWait(spread::hasWholeLog);
        this.violations = violations;
    }

    /** Fault or no fault, whoever lacks a block gets 3 s from when most hold it. Returns what was measured. */
    String checkEveryBlock() {
        long longestSpread = 0;
        long longestWait = 0;
        long reported = Long.MIN_VALUE;
        for (Published block : blocks) {
            Period due = due(block);
            Period spreading = new Period(block.accepted(), Math.min(due.start(), due.end()));
            longestSpread = Math.max(
                    longestSpread, spreading.longestOutside(cannotAdvance).length());
            Period wait = due.longestOutside(cannotAdvance);
            longestWait = Math.max(longestWait, wait.length());
            long deadline = Math.max(wait.start() + Limits.RELEASE, lastUpset(wait.end()) + Limits.CATCH_UP);
            if (wait.length() > 0 && wait.end() > deadline + run.clockSlack() && wait.end() != reported) {
                reported = wait.end();
                violations.add(
                        "the tip waited %s from %s, although most replicas held %s",
                        Times.span(wait.length()), Times.moment(wait.start()), block.name());
            }
        }
        checkStandstills();
        return "by the logs of %,d replicas, most lacked a block for up to %s, and the tip then took up to %s"
                .formatted(spread.witnesses(), Times.span(longestSpread), Times.span(longestWait));
    }

    /** Holds the blocks from the first that a faulty replica lacks against the clocks that began at {@code start}. */
    void checkFault(String subject, long start, Published missed) {
        long limit = Limits.RELEASE;
        for (Published block : blocks.subList(missed.order(), blocks.size())) {
            long servedBy = servedBy(block);
            if (limit == Limits.CATCH_UP && servedBy > start + limit) {
                return;
            }
            long deadline = Math.max(start + limit, servedBy);
            long end = due(block).end();
            if (end > deadline + run.clockSlack() && !new Period(start, deadline).overlapsAny(cannotAdvance)) {
                violations.add(
                        limit == Limits.RELEASE
                                ? "%s: the tip was held for %s, although most replicas held %s after %s"
                                : "%s: the tip took %s to reach %s, which most replicas held after %s",
                        subject,
                        Times.span(end - start),
                        block.name(),
                        Times.span(spread.of(block).most() - start));
                return;
            }
            // A fork does not restart the clock: the new branch must show that the replica has let go.
            limit = end == run.seenOrEnd(block) ? Limits.CATCH_UP : limit;
        }
    }

    /** A ledger that abandons each block before its time is up must not hide a tip that never moves. */
    private void checkStandstills() {
        long counted = Long.MIN_VALUE;
        long waited = 0;
        for (Published block : blocks) {
            Period due = due(block);
            Period more = new Period(Math.max(counted, due.start()), due.end());
            waited += more.longestOutside(cannotAdvance).length();
            counted = more.length() > 0 ? more.end() : counted;
            boolean last = block.order() == blocks.size() - 1;
            if (last || run.seenOrEnd(blocks.get(block.order() + 1)) > run.seenOrEnd(block)) {
                if (waited > Limits.CATCH_UP + run.clockSlack()) {
                    violations.add(
                            "the tip stood still until %s, for %s of which most replicas held a successor",
                            Times.moment(run.seenOrEnd(block)), Times.span(waited));
                }
                waited = 0;
            }
        }
    }

    /** When the tip could have been this block, and was not yet. */
    private Period due(Published block) {
        return new Period(
                Math.max(spread.of(block).most(), run.watched().start()),
                Math.min(run.seenOrEnd(block), run.ledger().abandonedAt(block)));
    }

    /** By when clients must see the block, given who held it and what else failed. */
    private long servedBy(Published block) {
        Spread.Held held = spread.of(block);
        long handedOver = held.all() + Limits.HANDOVER;
        if (faultStarts(NodeRole.COORDINATOR)
                .anyMatch(new Period(held.all() - Limits.ELECTION, handedOver)::contains)) {
            handedOver += Limits.ELECTION;
        }
        long usual = Math.min(handedOver, held.most() + Limits.RELEASE);
        // A replica that fails before then has its own 3 s.
        return faultStarts(NodeRole.REPLICA)
                .filter(start -> start < usual)
                .map(start -> start + Limits.RELEASE)
                .reduce(usual, Math::max);
    }

    private LongStream faultStarts(NodeRole role) {
        return run.log().faults().stream()
                .filter(fault -> !fault.nodes(role).isEmpty())
                .mapToLong(Fault::startMicros);
    }

    /** When the last fault before this moment began, or the fleet last became able to advance. */
    private long lastUpset(long before) {
        return LongStream.concat(
                        run.log().faults().stream().mapToLong(Fault::startMicros),
                        cannotAdvance.stream().mapToLong(Period::end))
                .filter(moment -> moment < before)
                .max()
                .orElse(0);
    }
}
