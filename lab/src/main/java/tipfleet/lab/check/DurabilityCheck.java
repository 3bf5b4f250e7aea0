package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.List;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.FaultLog;
import tipfleet.lab.record.NodeRole;

/** P5. A block that became the tip is never lost: not by a restart of everything, nor by wiped or old disks. */
final class DurabilityCheck {
    private DurabilityCheck() {}

    static PromiseResult judge(Run run) {
        Violations violations = new Violations();
        List<String> findings = new ArrayList<>();
        FaultLog log = run.log();
        List<Fault> threats = log.faults().stream()
                .filter(fault -> fault.kind().losesData() || restartsQuorum(log, fault))
                .toList();
        for (StepBack step : OrderCheck.stepsBack(run)) {
            threats.stream()
                    .filter(fault -> step.between().overlaps(new Period(fault.startMicros(), fault.endMicros())))
                    .findFirst()
                    .ifPresent(fault -> violations.add("the tip moved back across '%s': %s", fault, step));
        }
        for (Fault fault : threats) {
            if (restartsQuorum(log, fault) && fault.endMicros() != Fault.NEVER) {
                findings.add(timeRestart(run, fault, violations));
            }
        }
        for (FaultLog.Export export : log.exports()) {
            if (!export.intact()) {
                violations.add("the former tip %s could not be exported as it was published", export.block());
            }
        }
        findings.add("%d restarts of a quorum or losses of a disk; %d former tips exported"
                .formatted(threats.size(), log.exports().size()));
        return PromiseResult.of(
                PromiseResult.Promise.P5, !threats.isEmpty() || !log.exports().isEmpty(), findings, violations);
    }

    private static boolean restartsQuorum(FaultLog log, Fault fault) {
        return fault.kind().endsProcess() && fault.nodes(NodeRole.COORDINATOR).size() >= log.quorum();
    }

    private static String timeRestart(Run run, Fault fault, Violations violations) {
        String subject = Times.moment(fault.startMicros()) + " " + fault;
        long started = fault.endMicros();
        long serving = run.answerRuns().keySet().stream()
                .mapToLong(replica -> run.firstAnswer(replica, started))
                .min()
                .orElse(Fault.NEVER);
        long waited = Math.min(serving, run.watched().end()) - started;
        if (waited > Limits.RETURN + run.clockSlack()) {
            violations.add("%s: no tip was served for %s after the last node started", subject, Times.span(waited));
        }
        return serving == Fault.NEVER
                ? subject + ": not serving when the run ended"
                : "%s: serving %s after the last node started".formatted(subject, Times.span(waited));
    }
}
