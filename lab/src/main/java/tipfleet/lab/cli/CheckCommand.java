package tipfleet.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tipfleet.lab.check.CheckReport;
import tipfleet.lab.check.Summaries;
import tipfleet.lab.record.FaultLog;
import tipfleet.lab.record.FaultLogParser;
import tipfleet.runtime.os.SetupException;

@Command(name = "check", description = "Hold the record of a run against each promise. Exits with 1 if any is broken.")
final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            arity = "1..*",
            paramLabel = "PATH",
            description =
                    "Records and summaries of the clients and the publisher, and the replicas' *.log files, or folders that hold them.")
    private List<Path> paths;

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description =
                    "What was done to the fleet. By default " + FaultLog.FILE_NAME + " in a given folder, if any.")
    private @Nullable Path faults;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Also write an HTML timeline of the run.")
    private @Nullable Path timeline;

    @Option(
            names = "--reduce",
            paramLabel = "FILE" + Summaries.SUFFIX,
            description = "Only reduce this host's records to a small summary, to be checked with other hosts'.")
    private @Nullable Path reduced;

    @Override
    public Integer call() throws IOException {
        if (reduced != null) {
            if (!reduced.toString().endsWith(Summaries.SUFFIX)) {
                throw new SetupException("the name given to --reduce must end in " + Summaries.SUFFIX);
            }
            Summaries.read(paths).write(reduced);
            return 0;
        }
        FaultLog log = faultLog();
        CheckReport report = new CheckReport(Summaries.read(paths), log);
        PrintWriter out = spec.commandLine().getOut();
        out.println(report);
        out.flush();
        if (timeline != null) {
            report.writeTimeline(timeline);
        }
        return report.anyBroken() ? 1 : 0;
    }

    private FaultLog faultLog() throws IOException {
        if (faults != null) {
            return FaultLogParser.read(faults);
        }
        List<Path> found = paths.stream()
                .map(path -> path.resolve(FaultLog.FILE_NAME))
                .filter(Files::exists)
                .toList();
        if (found.size() > 1) {
            throw new SetupException("there are several fault logs, " + found + "; choose one with --faults");
        }
        return found.isEmpty() ? FaultLog.NONE : FaultLogParser.read(found.getFirst());
    }
}
