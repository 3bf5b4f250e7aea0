package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tipfleet.lab.check.Summary.Named;
import tipfleet.lab.check.Summary.Sighting;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.FaultLog;
import tipfleet.lab.record.Holding;

/** The summaries and the fault log of one run, joined on one time line. */
final class Run {
    /** When clients first got an answer from a tip. */
    record TipChange(Named tip, long seen) {}

    private final List<Summary> summaries;
    private final List<Holding> holdings;
    private final FaultLog log;
    private final LedgerHistory ledger;
    private final List<Slice> slices;
    private final List<TipChange> tipChanges;
    private final Map<String, List<AnswerRun>> answerRuns = new TreeMap<>();
    private final long[] reachedByOrder;

    Run(Summaries evidence, FaultLog log) {
        this.summaries = evidence.list();
        this.holdings = evidence.holdings();
        this.log = log;
        ledger = new LedgerHistory(all(Summary::publications).toList());

        Map<Long, Slice> merged = new TreeMap<>();
        all(Summary::slices).forEach(slice -> merged.merge(slice.start(), slice, Slice::plus));
        slices = List.copyOf(merged.values());

        Map<Named, Long> firstSeen = new HashMap<>();
        for (Sighting sighting : all(Summary::sightings).toList()) {
            firstSeen.merge(sighting.tip(), sighting.firstFinished().received(), Math::min);
        }
        tipChanges = firstSeen.entrySet().stream()
                .map(tip -> new TipChange(tip.getKey(), tip.getValue()))
                .sorted(Comparator.comparingLong(TipChange::seen))
                .toList();
        reachedByOrder = whenReached(ledger, tipChanges);

        Map<String, String> names = new HashMap<>();
        all(Summary::answerRuns)
                .forEach(run -> answerRuns
                        .computeIfAbsent(names.computeIfAbsent(run.replica(), log::nameOf), _ -> new ArrayList<>())
                        .add(run));
    }

    private static long[] whenReached(LedgerHistory ledger, List<TipChange> changes) {
        long[] reached = new long[ledger.blocks().size()];
        Arrays.fill(reached, Fault.NEVER);
        int next = 0;
        for (TipChange change : changes) {
            while (next <= ledger.order(change.tip().block())) {
                reached[next++] = change.seen();
            }
        }
        return reached;
    }

    List<Summary> summaries() {
        return summaries;
    }

    <T> Stream<T> all(Function<Summary, List<T>> part) {
        return summaries.stream().flatMap(summary -> part.apply(summary).stream());
    }

    long sum(ToLongFunction<Summary> count) {
        return summaries.stream().mapToLong(count).sum();
    }

    List<Holding> holdings() {
        return holdings;
    }

    FaultLog log() {
        return log;
    }

    LedgerHistory ledger() {
        return ledger;
    }

    /** The slices in which any attempt ended, in order. */
    List<Slice> slices() {
        return slices;
    }

    Slice total(Period period) {
        return slices.stream()
                .filter(slice -> slice.period().overlaps(period))
                .reduce(Slice.empty(period.start()), Slice::plus);
    }

    /** The time in which clients were watching. */
    Period watched() {
        return slices.isEmpty()
                ? new Period(0, 0)
                : new Period(
                        slices.getFirst().start(), slices.getLast().period().end());
    }

    List<TipChange> tipChanges() {
        return tipChanges;
    }

    /** Whether the tip change with this index is known to have left the chain of the tip before. */
    boolean switchesBranch(int index) {
        return index > 0
                && !ledger.blocks().isEmpty()
                && !ledger.isOnChainOf(
                        tipChanges.get(index - 1).tip().block(),
                        tipChanges.get(index).tip().block());
    }

    /** When clients first got an answer from this block or a newer one, or {@link Fault#NEVER}. */
    long reached(LedgerHistory.Published block) {
        return reachedByOrder[block.order()];
    }

    /** The same, but no later than the end of the run. */
    long seenOrEnd(LedgerHistory.Published block) {
        return Math.min(reached(block), watched().end());
    }

    /** The runs of answers of each replica, by its name. */
    Map<String, List<AnswerRun>> answerRuns() {
        return answerRuns;
    }

    /** When the replica first answered from this moment on, or {@link Fault#NEVER}. */
    long firstAnswer(String replica, long from) {
        return answerRuns.getOrDefault(replica, List.of()).stream()
                .filter(run -> run.last().received() >= from)
                .mapToLong(run -> Math.max(from, run.first().received()))
                .min()
                .orElse(Fault.NEVER);
    }

    /** The most by which the times of two different clocks can seem to differ from what they truly do. */
    long clockSlack() {
        long worst = summaries.stream()
                .mapToLong(summary -> summary.source().clockErrorMicros())
                .max()
                .orElse(0);
        return worst + Math.max(worst, log.clockErrorMicros());
    }
}
