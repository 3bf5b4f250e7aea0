package tipfleet.lab.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tipfleet.lab.record.FaultLog;

/** The verdict on each promise for one run. */
public final class CheckReport {
    private final Run run;
    private final List<PromiseResult> verdicts;

    public CheckReport(Summaries summaries, FaultLog faults) {
        run = new Run(summaries, faults);
        Conditions conditions = new Conditions(run);
        verdicts = List.of(
                IdenticalAnswersCheck.judge(run),
                OrderCheck.judge(run),
                RefusalCheck.judge(run, conditions),
                ProgressCheck.judge(run, conditions),
                DurabilityCheck.judge(run),
                ServiceCheck.judge(run, conditions));
    }

    public List<PromiseResult.Promise> with(PromiseResult.Status status) {
        return verdicts.stream()
                .filter(verdict -> verdict.status() == status)
                .map(PromiseResult::promise)
                .toList();
    }

    public boolean anyBroken() {
        return !with(PromiseResult.Status.BROKEN).isEmpty();
    }

    /** Writes one HTML file, which needs nothing else, with the timeline and the verdicts. */
    public void writeTimeline(Path file) throws IOException {
        Files.writeString(file, TimelinePage.render(run, verdicts));
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        for (PromiseResult verdict : verdicts) {
            text.append("%-8s%-9s%s\n"
                    .formatted(
                            verdict.promise(),
                            verdict.status(),
                            verdict.promise().text()));
            verdict.findings().forEach(line -> text.append("    " + printable(line) + "\n"));
            verdict.evidence().forEach(line -> text.append("  ! " + printable(line) + "\n"));
            long more = verdict.violations() - verdict.evidence().size();
            if (more > 0) {
                text.append("  ! and %,d more\n".formatted(more));
            }
        }
        return text + (anyBroken() ? "Broken: " + with(PromiseResult.Status.BROKEN) : "No violation.");
    }

    /** Evidence quotes servers, and their words must not drive the terminal. */
    private static String printable(String line) {
        return line.replaceAll("\\p{Cc}", "?");
    }
}
