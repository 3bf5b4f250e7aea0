package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tipfleet.lab.check.Summary.ChainStep;
import tipfleet.lab.check.Summary.Named;
import tipfleet.lab.check.Summary.Sighting;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.Entry;
import tipfleet.lab.record.Publication;
import tipfleet.lab.record.Reply;
import tipfleet.lab.record.Source;

/** Reduces the entries of one process, given roughly in time order, to a {@link Summary}. */
final class Summarizer {
    private record Chain(int file, int number) {}

    private record Request(long query, long dueMicros) {}

    private record Move(Named from, Named to) {}

    private record ReplicaSecond(String replica, long second) {}

    private final List<Publication> publications = new ArrayList<>();
    private final Map<Named, Sighting> sightings = new LinkedHashMap<>();
    private final Map<Chain, Named> chainEnds = new HashMap<>();
    private final Map<Move, ChainStep> chainSteps = new LinkedHashMap<>();
    private final AnswerRun.Builder answerRuns = new AnswerRun.Builder();
    private final Map<Long, Slice.Builder> slices = new TreeMap<>();
    private final Violations wrongAnswers = new Violations();
    private final Violations badRefusals = new Violations();
    private final BodyComparison bodies = new BodyComparison(wrongAnswers);
    private final Map<String, Long> refusalCodes = new TreeMap<>();
    private final Map<ReplicaSecond, Witness> slowFailures = new LinkedHashMap<>();
    private final Set<Request> lackingHistory = new HashSet<>();
    private long compared;
    private long slowestRefusal;

    /** Adds an entry of the file with this number; chains are numbered within a file. */
    void add(int file, Entry entry) {
        switch (entry) {
            case Publication publication -> publications.add(publication);
            case Attempt attempt -> add(file, attempt, Witness.of(attempt));
        }
    }

    private void add(int file, Attempt attempt, Witness exchange) {
        long sliceStart = exchange.received() - Math.floorMod(exchange.received(), Slice.LENGTH);
        slices.computeIfAbsent(sliceStart, _ -> new Slice.Builder()).add(attempt, noteLackOfHistory(attempt));
        switch (attempt.reply()) {
            case Reply.Answer answer -> {
                Named tip = new Named(answer.block(), answer.epoch());
                noteContent(attempt, answer);
                noteOrder(tip, exchange);
                if (attempt.chain() != Attempt.NO_CHAIN) {
                    noteChainRead(new Chain(file, attempt.chain()), tip, exchange);
                }
                answerRuns.add(exchange);
            }
            case Reply.Refusal refusal -> {
                refusalCodes.merge(refusal.code(), 1L, Long::sum);
                slowestRefusal = Math.max(slowestRefusal, exchange.duration());
                noteIfSlow(exchange);
            }
            case Reply.Malformed malformed -> {
                boolean meantAsAnswer = malformed.status() < 429;
                (meantAsAnswer ? wrongAnswers : badRefusals)
                        .add("status %d from %s: %s", malformed.status(), exchange, malformed.problem());
            }
            case Reply.None _ -> noteIfSlow(exchange);
        }
    }

    /** Whether the attempt ends a request that some server has refused for want of old history. */
    private boolean noteLackOfHistory(Attempt attempt) {
        Request request = new Request(attempt.query(), attempt.dueMicros());
        if (attempt.reply().equals(Reply.NO_HISTORY)) {
            lackingHistory.add(request);
        }
        return attempt.last() && lackingHistory.remove(request);
    }

    private void noteContent(Attempt attempt, Reply.Answer answer) {
        if (attempt.verdict() != Attempt.Correctness.UNCHECKED) {
            compared++;
        }
        if (attempt.verdict() == Attempt.Correctness.WRONG) {
            wrongAnswers.add(
                    "the model disagrees with %s at %s: %s", Witness.of(attempt), answer.block(), attempt.note());
        }
        long response = answer.bodyFingerprint() ^ answer.status();
        bodies.add(new Summary.Body(answer.block(), attempt.query(), response, attempt.replica()));
    }

    private void noteOrder(Named tip, Witness exchange) {
        sightings.merge(
                tip,
                new Sighting(tip, exchange, exchange),
                (seen, _) -> new Sighting(
                        tip,
                        exchange.received() < seen.firstFinished().received() ? exchange : seen.firstFinished(),
                        exchange.sent() > seen.lastStarted().sent() ? exchange : seen.lastStarted()));
    }

    private void noteChainRead(Chain chain, Named tip, Witness exchange) {
        Named before = chainEnds.put(chain, tip);
        if (before != null && !before.equals(tip)) {
            chainSteps.putIfAbsent(new Move(before, tip), new ChainStep(before, tip, exchange));
        }
    }

    private void noteIfSlow(Witness exchange) {
        if (exchange.duration() > Limits.PROMPT_REFUSAL) {
            slowFailures.putIfAbsent(new ReplicaSecond(exchange.replica(), exchange.sent() / Times.SECOND), exchange);
        }
    }

    Summary finish(Source source, int filesCutShort) {
        return new Summary(
                source,
                publications,
                List.copyOf(sightings.values()),
                List.copyOf(chainSteps.values()),
                answerRuns.build(),
                slices.entrySet().stream()
                        .map(slice -> slice.getValue().build(slice.getKey()))
                        .toList(),
                bodies.finish(),
                compared,
                wrongAnswers.found(),
                badRefusals.found(),
                refusalCodes,
                slowestRefusal,
                List.copyOf(slowFailures.values()),
                filesCutShort);
    }
}
