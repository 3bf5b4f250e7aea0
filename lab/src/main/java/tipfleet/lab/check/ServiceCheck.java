package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.FaultKind;

/** A fleet that refused everything would keep P1 to P3. This check is the one that it fails. */
final class ServiceCheck {

    private ServiceCheck() {}

    static PromiseResult judge(Run run, Conditions conditions) {
        Violations violations = new Violations();
        List<Period> mayFail = conditions.readsMayFail();
        Slice total = run.total(run.watched());
        if (total.answered() == 0) {
            violations.add("none of %,d attempts was answered", total.refused() + total.unanswered());
        }
        long longestSilence = checkSilences(run, mayFail, violations);
        long excused = checkFailures(run, Slice::otherFailures, mayFail, violations)
                + checkFailures(run, Slice::historyFailures, conditions.archiveReadsMayFail(), violations);

        List<String> findings = new ArrayList<>();
        findings.add("%,d answers, %,d refusals and %,d attempts with no response in %s"
                .formatted(
                        total.answered(),
                        total.refused(),
                        total.unanswered(),
                        Times.span(run.watched().length())));
        findings.add("%,d requests failed, %,d of them with no quorum, no replica, or no archive for their history"
                .formatted(total.failed(), excused));
        findings.add("otherwise the longest time with no answer was " + Times.span(longestSilence));
        checkReturns(run, conditions, findings, violations);
        long cutShort = run.sum(Summary::filesCutShort);
        if (cutShort > 0) {
            findings.add(cutShort + " record files were cut short, so their last attempts are missing");
        }
        return PromiseResult.of(PromiseResult.Promise.SERVICE, true, findings, violations);
    }

    private static long checkSilences(Run run, List<Period> mayFail, Violations violations) {
        List<Period> silences = new ArrayList<>();
        long lastAnswer = run.watched().start();
        for (Slice slice : run.slices()) {
            if (slice.answered() > 0) {
                lastAnswer = slice.period().end();
            } else {
                if (!silences.isEmpty() && silences.getLast().start() == lastAnswer) {
                    silences.removeLast();
                }
                silences.add(new Period(lastAnswer, slice.period().end()));
            }
        }
        long longest = 0;
        for (Period silence : silences) {
            Period unexcused = silence.longestOutside(mayFail);
            longest = Math.max(longest, unexcused.length());
            if (unexcused.length() > Limits.SILENCE + run.clockSlack()) {
                violations.add(
                        "nothing was answered for %s from %s",
                        Times.span(unexcused.length()), Times.moment(unexcused.start()));
            }
        }
        return longest;
    }

    /** A failure is excused if an outage left the request no more than a lawful silence. Returns how many were. */
    private static long checkFailures(
            Run run, Function<Slice, Slice.Failures> kind, List<Period> mayFail, Violations violations) {
        long excused = 0;
        for (Slice slice : run.slices()) {
            Slice.Failures failures = kind.apply(slice);
            Period life = new Period(failures.lastDue(), slice.period().end());
            if (life.overlapsAny(mayFail) && life.longestOutside(mayFail).length() <= Limits.SILENCE) {
                excused += failures.count();
            } else if (failures.count() > 0) {
                violations.add(
                        "%,d requests failed at %s despite retries", failures.count(), Times.moment(slice.start()));
            }
        }
        return excused;
    }

    private static void checkReturns(Run run, Conditions conditions, List<String> findings, Violations violations) {
        Map<FaultKind, Long> slowest = new TreeMap<>();
        for (Fault fault : run.log().faults()) {
            if (fault.kind() == FaultKind.CRASH) {
                violations.add("%s ended by itself at %s", fault.nodes(), Times.moment(fault.startMicros()));
            }
            if (fault.kind() == FaultKind.CLOCK_STEP) {
                continue;
            }
            List<Period> mayFail =
                    fault.kind().losesData() ? conditions.archiveReadsMayFail() : conditions.readsMayFail();
            for (String replica : fault.fronts()) {
                long back = Math.min(Conditions.backAt(run, fault, replica), nextFaultOrEnd(run, fault, replica));
                Period away = new Period(fault.endMicros(replica), back);
                slowest.merge(fault.kind(), away.length(), Math::max);
                if (away.longestOutside(mayFail).length() > Conditions.returnLimit(fault.kind())) {
                    violations.add(
                            "%s did not answer for %s after '%s' was healed at %s",
                            replica, Times.span(away.length()), fault, Times.moment(away.start()));
                }
            }
        }
        if (!slowest.isEmpty()) {
            List<String> times = new ArrayList<>();
            slowest.forEach((kind, time) -> times.add(kind + " " + Times.span(time)));
            findings.add("the slowest return of a replica or gateway after " + String.join(", ", times));
        }
    }

    private static long nextFaultOrEnd(Run run, Fault fault, String replica) {
        return run.log().faults().stream()
                .filter(next -> next.startMicros() >= fault.endMicros(replica)
                        && next.nodes().contains(replica))
                .mapToLong(Fault::startMicros)
                .reduce(run.watched().end(), Math::min);
    }
}
