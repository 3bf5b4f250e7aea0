package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tipfleet.lab.record.FaultKind;

/** P3. A replica that cannot reach the coordinator refuses, and a refusal is prompt and explicit. */
final class RefusalCheck {
    private final Run run;
    private final Conditions conditions;
    private final Violations violations = new Violations();
    private int cutOffs;
    private long latestAnswer;

    private RefusalCheck(Run run, Conditions conditions) {
        this.run = run;
        this.conditions = conditions;
    }

    static PromiseResult judge(Run run, Conditions conditions) {
        return new RefusalCheck(run, conditions).judge();
    }

    private PromiseResult judge() {
        run.answerRuns().forEach(this::checkCutOffs);
        run.summaries().forEach(summary -> violations.addAll(summary.badRefusals()));
        run.all(Summary::slowFailures).forEach(this::checkPrompt);

        Map<String, Long> codes = new TreeMap<>();
        run.summaries()
                .forEach(summary -> summary.refusalCodes().forEach((code, n) -> codes.merge(code, n, Long::sum)));
        long slowest = run.summaries().stream()
                .mapToLong(Summary::slowestRefusal)
                .max()
                .orElse(0);
        List<String> findings = new ArrayList<>();
        findings.add(
                codes.isEmpty()
                        ? "no refusals"
                        : "refusals %s; the slowest, pauses included, took %s".formatted(codes, Times.span(slowest)));
        if (cutOffs > 0) {
            findings.add(
                    "%d times a replica was cut off; the last request that one answered was sent %s after the cut (%s)"
                            .formatted(
                                    cutOffs,
                                    Times.span(latestAnswer),
                                    run.log().leased()
                                            ? "a lease allows " + Times.span(Limits.LEASE)
                                            : "none is allowed"));
        }
        return PromiseResult.of(PromiseResult.Promise.P3, cutOffs > 0 || !codes.isEmpty(), findings, violations);
    }

    private void checkCutOffs(String replica, List<AnswerRun> answers) {
        long grace = (run.log().leased() ? Limits.LEASE : 0) + run.clockSlack();
        for (Period cut : conditions.cutOff(replica)) {
            Period silent = new Period(cut.start() + grace, cut.end() - run.clockSlack());
            if (silent.length() == 0 || !silent.overlaps(run.watched())) {
                continue;
            }
            cutOffs++;
            answers.stream()
                    .filter(answer -> answer.last().within(cut))
                    .forEach(answer ->
                            latestAnswer = Math.max(latestAnswer, answer.last().sent() - cut.start()));
            answers.stream()
                    .filter(answer -> answer.answersWithin(silent))
                    .findFirst()
                    .ifPresent(answer -> violations.add(
                            "%s was cut off from %s to %s, yet answered requests sent from %s to %s",
                            replica,
                            Times.moment(cut.start()),
                            Times.moment(Math.min(cut.end(), run.watched().end())),
                            Times.moment(Math.max(answer.first().sent(), silent.start())),
                            Times.moment(Math.min(answer.last().sent(), silent.end()))));
        }
    }

    private void checkPrompt(Witness slow) {
        Period waited = new Period(slow.sent(), slow.received());
        boolean unreachable = conditions
                .impairmentsOf(run.log().nameOf(slow.replica()))
                .anyMatch(impairment -> hidesFromClients(impairment.kind())
                        && impairment.period().overlaps(waited));
        if (!unreachable) {
            violations.add("%s kept a client waiting %s with no answer", slow, Times.span(slow.duration()));
        }
    }

    private static boolean hidesFromClients(FaultKind kind) {
        return kind.endsProcess() || kind.halts() || kind == FaultKind.ISOLATE;
    }
}
