package tipfleet.testing.suite;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.testing.LogTails;
import tipfleet.testing.ThreadDumps;
import tipfleet.testing.suite.Job.Kind;

/** What {@code scripts/test} runs once it has built everything. See journal/test-lanes.md. */
@Command(
        name = "scripts/test",
        description = "Checks the format and lint, and runs the short tests, each job on cores of its own.")
public final class Suite implements Callable<Integer> {
    /** Ends a job that hangs, while there is still time to report it. */
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    @Option(
            names = "--all",
            description =
                    "Add the classes in scripts/long-tests.txt and the tests tagged tools, and give each job its own namespaces.")
    private boolean all;

    @Option(names = "--times", paramLabel = "N", description = "Run each class N times. Any failure fails the whole.")
    private int times = 1;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean help;

    @Parameters(
            paramLabel = "CLASS",
            description = "Run only these classes, long or short, such as ForksIT, and no lint.")
    private Set<String> names = new TreeSet<>();

    private final Path home = Path.of("").toAbsolutePath();
    private final long startNanos = System.nanoTime();
    private TestTally total = TestTally.NONE;

    public static void main(String[] arguments) {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
        System.exit(new CommandLine(new Suite()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        List<Integer> cores = Lanes.allowedCores();
        Plan plan = new Plan(home, all, cores.size());
        List<Class<?>> empty = plan.withoutTests();
        if (!empty.isEmpty()) {
            System.err.println("No tests in " + empty);
            return 1;
        }
        List<Job> tests = plan.tests(names);
        Set<String> unknown = new TreeSet<>(names);
        tests.forEach(job -> unknown.remove(job.name()));
        if (!unknown.isEmpty() || times < 1) {
            System.err.println(
                    times < 1
                            ? "--times must be at least 1"
                            : "No tests in " + unknown + (all ? "" : " without --all"));
            return CommandLine.ExitCode.USAGE;
        }
        List<Job> jobs = new ArrayList<>(names.isEmpty() ? List.of(plan.lint()) : List.of());
        IntStream.rangeClosed(1, times)
                .forEach(run -> tests.forEach(job -> jobs.add(times == 1 ? job : job.numbered(run))));
        System.out.printf("Running %d jobs on %d cores.%n", jobs.size(), cores.size());

        Lanes.run(jobs, cores, this::run);

        System.out.println();
        Failure.digest(total.failures()).forEach(System.out::println);
        System.out.println(total.counts());
        return total.failures().isEmpty() && total.passed() + total.skipped() > 0 ? 0 : 1;
    }

    private void run(Job job, List<Integer> cores) throws IOException, InterruptedException {
        // Some tests run programs as another user.
        Path folder = Files.createTempDirectory(
                "tipfleet-test-", PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-xr-x")));
        Path output = folder.resolve("output.txt");
        ProcessBuilder builder = new ProcessBuilder(inLane(job, cores, folder))
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        // For nodes that live for seconds, the optimising compiler only takes cores.
        builder.environment().put("JAVA_OPTS", "-XX:TieredStopAtLevel=1");
        long beganNanos = System.nanoTime();
        Process process = builder.start();
        if (!process.waitFor(PATIENCE)) {
            ThreadDumps.takeBelow(process.toHandle());
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        int status = process.waitFor();
        Optional<TestTally> reported = job.kind() == Kind.LINT ? Optional.of(TestTally.NONE) : TestTally.read(folder);
        TestTally tally = status == 0 && reported.isPresent() ? reported.get() : died(job, status, output);
        report(job, tally, secondsSince(beganNanos), folder);
        if (tally.failures().isEmpty()) {
            new ProcessBuilder("rm", "-rf", folder.toString())
                    .inheritIO()
                    .start()
                    .waitFor();
        }
    }

    private List<String> inLane(Job job, List<Integer> cores, Path folder) {
        List<String> command = new ArrayList<>(job.command());
        if (job.kind() != Kind.LINT) {
            command.add(1, "-Djava.io.tmpdir=" + folder);
            if (all) {
                command.addFirst("scripts/isolate");
            }
        }
        command.addAll(
                0,
                List.of(
                        "taskset",
                        "--cpu-list",
                        cores.stream().map(String::valueOf).collect(joining(","))));
        return command;
    }

    private static TestTally died(Job job, int status, Path output) throws IOException {
        List<String> end = LogTails.of(output, Failure.DIGEST_LINES - 1);
        String what = "%s, which ended with status %d".formatted(job.name(), status);
        return new TestTally(0, 0, List.of(new Failure(what, String.join("\n", end), List.of(), end)));
    }

    private synchronized void report(Job job, TestTally tally, long seconds, Path folder) {
        total = total.plus(tally);
        long now = secondsSince(startNanos);
        System.out.printf("%2d:%02d %-36s %4d s  %s%n", now / 60, now % 60, job.name(), seconds, tally.counts());
        for (Failure failure : tally.failures()) {
            System.out.printf("FAILED %s; its output is in %s%n%s%n", failure.test(), folder, failure.trace());
        }
    }

    private static long secondsSince(long nanos) {
        return Duration.ofNanos(System.nanoTime() - nanos).toSeconds();
    }
}
