package tipfleet.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tipfleet.lab.fleet.Cores;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.Workload;
import tipfleet.lab.report.Results;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.runtime.os.CachedPages;

/**
 * Compares a request's cost and wait with nginx's. <b>N</b> is nginx's processor time for a constant body.
 *
 * <p>A machine's speed drifts, so nginx and the node that it is compared with fill one core together, and each figure is the median
 * of its ratio over many short turns. Versions are compared by the lines that this prints, so their form must not change.
 */
public final class CostBench {
    /** What can be measured, in the order in which it is. */
    public enum Part {
        COST,
        PROXY,
        DIRECT,
        WAITS,
        COLD,
        CLIENT,
        START
    }

    /**
     * One run.
     *
     * @param step the time of one measurement, which all other times are multiples of
     */
    public record Settings(Path installation, Path scratch, LedgerSettings ledger, Set<Part> parts, Duration step) {}

    private static final int STEPS_IN_ALL = 17;
    private static final int TURNS_IN_A_STEP = 20;

    /** Of each block: at the feed, at the replica and in the archive, and its runs in the last two. */
    private static final int STORED_COPIES = 5;

    private static final int CONNECTIONS = 192;
    private static final int WAIT_RATE = 10_000;
    private static final int WAIT_ROUNDS = 2;
    private static final int COLD_RATE = 2_000;
    private static final int COLD_ROUNDS = 7;
    private static final int EVICTIONS = 10;
    private static final int CLIENT_RATE = 30_000;

    private static final Workload MIX = Workload.standard(CLIENT_RATE, Duration.ofSeconds(1), Duration.ZERO);
    private static final Workload BALANCES = new Workload(
            MIX.rate(), MIX.duration(), MIX.warmUp(), Map.of(Workload.Kind.BALANCE, 1.0), MIX.keys(), List.of());

    private final CostRig rig;
    private final FollowedLedger ledger;
    private final Duration step;
    private final PrintWriter out;
    private final PinnedProcess nginx;
    private final List<Traffic> sent = new ArrayList<>();
    private PinnedProcess replica;
    private PinnedProcess gateway;

    private CostBench(
            CostRig rig,
            PinnedProcess nginx,
            PinnedProcess replica,
            PinnedProcess gateway,
            FollowedLedger ledger,
            Duration step,
            PrintWriter out) {
        this.rig = rig;
        this.nginx = nginx;
        this.replica = replica;
        this.gateway = gateway;
        this.ledger = ledger;
        this.step = step;
        this.out = out;
    }

    /** Prints each figure as it becomes known, and throws at the first wrong answer. */
    public static void run(Settings settings, PrintWriter out) throws IOException, InterruptedException {
        Duration time = settings.step().multipliedBy(STEPS_IN_ALL);
        long diskBytes = settings.ledger().blocksIn(time) * settings.ledger().blockBytes() * STORED_COPIES;
        try (var scratch = Scratch.create(settings.scratch(), diskBytes);
                var rig = new CostRig(settings.installation(), scratch.directory(), Cores.allowed())) {
            out.printf("Measuring %s%nLedger: %s%n", settings.installation(), settings.ledger());
            PinnedProcess nginx = rig.startConstant();
            rig.startLedger(settings.ledger());
            PinnedProcess replica = rig.startReplica();
            PinnedProcess gateway = rig.startGateway().awaitListening();
            try (var ledger = FollowedLedger.of(List.of(replica.awaitListening().url()), time)) {
                Cores.move(ProcessHandle.current(), rig.clientCores);
                new CostBench(rig, nginx, replica, gateway, ledger, settings.step(), out).measure(settings.parts());
            }
        }
    }

    private void measure(Set<Part> parts) throws IOException, InterruptedException {
        warmUp();
        for (Part part : parts.stream().sorted().toList()) {
            switch (part) {
                case COST -> cost();
                case PROXY -> proxy();
                case DIRECT -> direct();
                case WAITS -> waits();
                case COLD -> cold();
                case CLIENT -> client();
                case START -> start();
            }
        }
        print(
                "every answer right: yes, of %,d; %,d refusals were retried",
                sent.stream().mapToLong(traffic -> traffic.answers.sum()).sum(),
                sent.stream().mapToLong(traffic -> traffic.refusals.sum()).sum());
    }

    /** The nodes may use every core meanwhile, so that their compilers finish. */
    private void warmUp() throws IOException, InterruptedException {
        FollowedLedger.awaitServing(List.of(gateway.url()));
        Cores.move(gateway.process().toHandle(), rig.allCores);
        Cores.move(replica.process().toHandle(), rig.allCores);
        fill(2.5, new Traffic(gateway, MIX), new Traffic(replica, MIX));
        Cores.move(gateway.process().toHandle(), rig.gatewayCore);
        Cores.move(replica.process().toHandle(), rig.replicaCore);
    }

    private void cost() throws IOException, InterruptedException {
        var constant = new Traffic(nginx, null);
        var mix = new Traffic(gateway, MIX);
        List<Span> turns = fill(1.2, constant, mix);
        Span whole = Span.over(turns);
        print(
                "N, in microseconds: %s, on a core that was %.0f%% full",
                Samples.of(turns, turn -> turn.cost(constant) / 1000),
                100 * (whole.of(nginx) + whole.of(gateway)) / whole.nanos());
        print("gateway's cost, in N: %s", Samples.of(turns, turn -> turn.cost(mix) / turn.cost(constant)));
        print("replica's cost, in N: %s", Samples.of(turns, turn -> turn.cost(replica, mix) / turn.cost(constant)));
        print(
                "request's cost, in N: %s",
                Samples.of(turns, turn -> (turn.cost(mix) + turn.cost(replica, mix)) / turn.cost(constant)));
        print(
                "its mean, with all imports and sealing, in N: %.2f",
                (whole.cost(mix) + whole.cost(replica, mix)) / whole.cost(constant));
    }

    private void proxy() throws IOException, InterruptedException {
        try (PinnedProcess proxy = rig.startProxy()) {
            print(
                    "gateway's rate, over nginx's as a proxy: %s",
                    rates(new Traffic(gateway, MIX), new Traffic(proxy, MIX)));
        }
    }

    private void direct() throws IOException, InterruptedException {
        Cores.move(nginx.process().toHandle(), rig.replicaCore);
        print(
                "replica's rate of balances, over nginx's: %s",
                rates(new Traffic(replica, BALANCES), new Traffic(nginx, null)));
        Cores.move(nginx.process().toHandle(), rig.gatewayCore);
    }

    private Samples rates(Traffic ours, Traffic theirs) throws IOException, InterruptedException {
        return Samples.of(fill(0.8, ours, theirs), turn -> turn.cost(theirs) / turn.cost(ours));
    }

    private void waits() throws IOException, InterruptedException {
        List<Histogram> ours = new ArrayList<>();
        List<Histogram> theirs = new ArrayList<>();
        for (int round = 0; round < WAIT_ROUNDS; round++) {
            theirs.add(waits(new Traffic(nginx, null), WAIT_RATE, step, List.of()));
            ours.add(waits(new Traffic(gateway, MIX), WAIT_RATE, step, List.of()));
        }
        printWaits("median wait", micros(ours, 50).median(), micros(theirs, 50).median());
        printWaits(
                "worst p99 wait",
                micros(ours, 99).sorted().getLast(),
                micros(theirs, 99).sorted().getLast());
    }

    /** In every other turn, all but the replica's newest files are kept out of memory. */
    private void cold() throws IOException, InterruptedException {
        List<Histogram> warm = new ArrayList<>();
        List<Histogram> cold = new ArrayList<>();
        for (int round = 0; round < COLD_ROUNDS; round++) {
            warm.add(waits(new Traffic(gateway, MIX), COLD_RATE, step.dividedBy(2), List.of()));
            long newestMillis = Instant.now().minus(step.multipliedBy(2)).toEpochMilli();
            List<Path> old = rig.filesOf(replica).stream()
                    .filter(file -> file.toFile().lastModified() < newestMillis)
                    .toList();
            cold.add(waits(new Traffic(gateway, MIX), COLD_RATE, step.dividedBy(2), old));
            old.forEach(file -> CachedPages.readAhead(file, 0, file.toFile().length()));
        }
        double coldMicros = micros(cold, 99).median();
        double warmMicros = micros(warm, 99).median();
        print(
                "cold p99 wait at %,d requests/s, over a warm one's: %.2f (%.0f and %.0f microseconds)",
                COLD_RATE, coldMicros / warmMicros, coldMicros, warmMicros);
    }

    private Histogram waits(Traffic traffic, int rate, Duration time, List<Path> evicted)
            throws IOException, InterruptedException {
        sent.add(traffic);
        evicted.forEach(CachedPages::evict);
        try (var _ = new SpinningClient(ledger, List.of(traffic), CONNECTIONS, rate)) {
            Thread.sleep(step.dividedBy(10));
            traffic.waits.reset();
            for (int turn = 0; turn < EVICTIONS; turn++) {
                evicted.forEach(CachedPages::evict);
                Thread.sleep(time.dividedBy(EVICTIONS));
            }
            return traffic.waits.getIntervalHistogram();
        }
    }

    private static Samples micros(List<Histogram> rounds, double percentile) {
        return Samples.of(rounds, waits -> waits.getValueAtPercentile(percentile) / 1000.0);
    }

    private void printWaits(String name, double ours, double theirs) {
        print(
                "%s at %,d requests/s, over nginx's: %.2f (%.0f and %.0f microseconds)",
                name, WAIT_RATE, ours / theirs, ours, theirs);
    }

    /** One thread of {@code tipfleet load}. */
    private void client() throws IOException, InterruptedException {
        Duration half = Duration.ofSeconds(Math.ceilDiv(step.toSeconds(), 2));
        var settings = new LoadSettings(
                List.of(gateway.url()), MIX.paced(CLIENT_RATE, half, half), 1, 1, ClientDeadlines.STANDARD, null, null);
        var results = new Results();
        long nanos;
        try (var run = LoadRun.start(settings, ledger, results.newSource()::add)) {
            Thread.sleep(Duration.between(Instant.now(), run.measuredFrom()));
            nanos = -loadThreadNanos();
            run.await();
            nanos += loadThreadNanos();
        }
        if (!results.report(List.of()).everyAnswerRight()) {
            throw new IOException("wrong answers: " + results.report(List.of()).problems());
        }
        var constant = new Traffic(nginx, null);
        Samples unit = Samples.of(fill(0.2, constant, new Traffic(gateway, MIX)), turn -> turn.cost(constant));
        print(
                "load client's cost at %,d requests/s, in N: %.2f",
                CLIENT_RATE, nanos / unit.median() / CLIENT_RATE / half.toSeconds());
    }

    private static long loadThreadNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("load-"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    /** Both nodes start again on their cores, and get all that they can answer from their first answer on. */
    private void start() throws IOException, InterruptedException {
        var warm = new Traffic(gateway, MIX);
        double warmRate = Samples.of(fill(0.4, warm), turn -> turn.rate(warm)).median();
        gateway.close();
        replica.close();
        long startNanos = System.nanoTime();
        replica = rig.startReplica();
        gateway = rig.startGateway().awaitListening();
        FollowedLedger.awaitServing(List.of(gateway.url()));
        double startSeconds = (System.nanoTime() - startNanos) / 1e9;
        var cold = new Traffic(gateway, MIX);
        List<Span> lastTurns = fill(1.6, cold).reversed().subList(0, TURNS_IN_A_STEP / 5);
        print("requests/s through a gateway on one core: %.0f", warmRate);
        print(
                "that rate %.0f s after a first answer, over a warm one's: %.2f; the start took %.1f s",
                1.5 * step.toSeconds(),
                Samples.of(lastTurns, turn -> turn.rate(cold)).median() / warmRate,
                startSeconds);
    }

    /** Sends the servers all that they can answer for so many steps, and returns the turns. */
    private List<Span> fill(double steps, Traffic... servers) throws IOException, InterruptedException {
        sent.addAll(List.of(servers));
        int threads = Math.max(1, rig.clientCores.size() - 2);
        return fill((int) Math.round(steps * TURNS_IN_A_STEP), List.of(servers), threads, CONNECTIONS / threads);
    }

    private List<Span> fill(int count, List<Traffic> servers, int threads, int connections)
            throws IOException, InterruptedException {
        if (threads > 0) {
            try (var _ = new SpinningClient(ledger, servers, connections, SpinningClient.CLOSED_LOOP)) {
                return fill(count, servers, threads - 1, connections);
            }
        }
        List<Span> turns = new ArrayList<>();
        for (Reading from = read(servers);
                turns.size() < count;
                from = turns.getLast().to()) {
            Thread.sleep(step.dividedBy(TURNS_IN_A_STEP));
            turns.add(new Span(from, read(servers)));
        }
        return turns;
    }

    private Reading read(List<Traffic> servers) {
        Map<Object, Long> counts = new HashMap<>();
        Stream.concat(Stream.of(replica), servers.stream().map(traffic -> traffic.server))
                .forEach(process -> counts.put(process, process.processorNanos()));
        servers.forEach(traffic -> counts.put(traffic, traffic.answers.sum()));
        return new Reading(System.nanoTime(), counts);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
    private void print(String format, Object... values) {
        out.println(String.format(Locale.ROOT, format, values));
    }

    /** Each process's processor time and each traffic's answers, at one moment. */
    private record Reading(long nanos, Map<Object, Long> counts) {
        long of(Object counted) {
            return Objects.requireNonNull(counts.get(counted));
        }
    }

    /** What happened between two readings. Costs are in nanoseconds for each answer. */
    private record Span(Reading from, Reading to) {
        static Span over(List<Span> turns) {
            return new Span(turns.getFirst().from(), turns.getLast().to());
        }

        double nanos() {
            return (double) (to.nanos() - from.nanos());
        }

        double of(Object counted) {
            return (double) (to.of(counted) - from.of(counted));
        }

        double cost(PinnedProcess process, Traffic traffic) {
            return of(process) / of(traffic);
        }

        double cost(Traffic traffic) {
            return cost(traffic.server, traffic);
        }

        double rate(Traffic traffic) {
            return 1e9 * of(traffic) / nanos();
        }
    }
}
