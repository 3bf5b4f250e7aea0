package tipfleet.lab.bench;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.Installation;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.SetupException;

/** Makes the JVM's ahead-of-time cache for replicas, by watching one import and answer in a throw-away fleet. */
public final class Training {
    private static final LedgerSettings LEDGER = LedgerSettings.of(1, 2_000_000, Duration.ofMillis(500));
    private static final Workload TRAFFIC = Workload.standard(2000, Duration.ofSeconds(10), Duration.ofSeconds(10));
    private static final long DISK_BYTES = 1L << 30;
    private static final String ROLE = Role.REPLICA.toString();

    private Training() {}

    /** Returns the cache. Replicas that are running keep the one that they started with. */
    public static Path run(Path scratchParent) throws IOException, InterruptedException {
        Path cache = Installation.aotCache(ROLE);
        if (!Files.isWritable(cache.getParent())) {
            throw new SetupException("cannot write " + cache + "; run this as the owner of that folder");
        }
        Path unfinished = Path.of(cache + ".new");
        try (var scratch = Scratch.create(scratchParent, DISK_BYTES)) {
            String recording = "-XX:AOTConfiguration=" + scratch.directory().resolve("recording");
            watchReplica(scratch.directory().resolve("fleet"), "-XX:AOTMode=record", recording);
            List<String> command = withJvmOptions(
                    Installation.command(ROLE, ROLE),
                    "-XX:AOTMode=create",
                    recording,
                    "-XX:AOTCache=" + unfinished,
                    // Machine code would fit only this kind of processor.
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:-AOTAdapterCaching");
            Process maker =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            List<String> output = maker.inputReader().readAllLines();
            if (maker.waitFor() != 0) {
                throw new IOException("the JVM could not make the cache:\n" + String.join("\n", output));
            }
            return Files.move(unfinished, cache, ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(unfinished);
        }
    }

    private static void watchReplica(Path directory, String... jvmOptions) throws IOException, InterruptedException {
        try (var fleet = LocalFleet.start(FleetSettings.onFreePorts(directory, OneCorePhase.REPLICAS, 1));
                var api = new ApiClient(fleet.credentials());
                var _ = Publisher.start(
                        LEDGER,
                        new FeedDestination(api, fleet.feedUrls()),
                        Publisher.ENDLESS,
                        new PublishLog(_ -> {}, null))) {
            LocalNode watched = fleet.nodes(Role.REPLICA).getFirst();
            watched.stop();
            watched.start(process -> process.command(withJvmOptions(process.command(), jvmOptions)));
            watched.awaitListening();
            var urls = List.of(watched.url());
            try (var ledger = FollowedLedger.of(urls, TRAFFIC.warmUp().plus(TRAFFIC.duration()))) {
                new Meter().measure(ledger, urls, TRAFFIC, _ -> {});
            }
            // The recording is written as the process exits.
            watched.stop();
        }
    }

    /** They take the place of an earlier cache. */
    private static List<String> withJvmOptions(List<String> command, String... options) {
        List<String> changed = new ArrayList<>(command);
        changed.removeIf(word -> word.startsWith("-XX:AOTCache="));
        changed.addAll(1, List.of(options));
        return changed;
    }
}
