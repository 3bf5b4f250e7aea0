package tipfleet.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.ReportPlot;
import tipfleet.lab.report.ReportText;
import tipfleet.lab.report.Results;
import tipfleet.lab.report.TimeRange;
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "merge",
        description = {
            "Makes one report from the --results files of load clients and of the publisher.",
            "Exits with 1 if any answer was wrong or stale."
        })
final class LoadMergeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "PATH", description = "Result files, or folders to search for *.jsonl.")
    private List<Path> places;

    @Option(
            names = "--range",
            paramLabel = "NAME=FROM-TO",
            description = "Also report on these seconds of the run, counted from the end of the warm-up. Repeatable.")
    private @Nullable List<String> ranges;

    @Option(names = "--json", paramLabel = "FILE", description = "Write every figure there, second by second too.")
    private @Nullable Path json;

    @Option(names = "--svg", paramLabel = "FILE", description = "Plot the run there.")
    private @Nullable Path svg;

    @Override
    public Integer call() throws IOException {
        List<TimeRange> parts =
                SetupException.validated(() -> Objects.requireNonNullElse(ranges, List.<String>of()).stream()
                        .map(TimeRange::parse)
                        .toList());
        LoadReport report = Results.read(places).report(parts);
        PrintWriter out = spec.commandLine().getOut();
        out.print(ReportText.of(report));
        out.flush();
        if (json != null) {
            Files.write(json, Mappers.JSON.writeValueAsBytes(report));
        }
        if (svg != null) {
            Files.writeString(svg, ReportPlot.of(report));
        }
        return report.everyAnswerRight() ? 0 : 1;
    }
}
