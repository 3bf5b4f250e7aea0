package tipfleet.lab.bench;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tipfleet.lab.fleet.Cores;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.Installation;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.fleet.S3Server;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.FolderStore;

/**
 * Makes the JVM's ahead-of-time cache for replicas or gateways, by watching one at work in a throw-away fleet. The JVM compiles early only
 * what it has seen run. So this fleet's history soon outgrows its disks, and queries go through a gateway to peers and a bucket.
 */
public final class Training {
    private static final LedgerSettings LEDGER = LedgerSettings.of(1, 200_000, Duration.ofMillis(50));
    private static final Workload TRAFFIC = Workload.standard(2000, Duration.ofSeconds(30), Duration.ofSeconds(15));
    private static final String REPLICA_DISK = "40MB";
    private static final long DISK_BYTES = 2L << 30;

    private Training() {}

    /**
     * Returns the cache. Nodes that are running keep the one that they started with.
     *
     * @param forOneCore whether it is for hosts with one core, even if this one has more
     */
    public static Path run(Role role, boolean forOneCore, Path scratchParent) throws IOException, InterruptedException {
        if (role != Role.REPLICA && role != Role.GATEWAY) {
            throw new SetupException("only a replica or a gateway can be trained");
        }
        boolean oneCore = role == Role.GATEWAY && (forOneCore || Cores.allowed().size() == 1);
        String options = role + (oneCore ? "-one-core" : "");
        List<String> launch = Installation.command(options, role.toString());
        Path cache = Installation.aotCache(options);
        if (!Files.isWritable(cache.getParent())) {
            throw new SetupException("cannot write " + cache + "; run this as the owner of that folder");
        }
        Path unfinished = Path.of(cache + ".new");
        try (var scratch = Scratch.create(scratchParent, DISK_BYTES)) {
            String recording = "-XX:AOTConfiguration=" + scratch.directory().resolve("recording");
            watch(role, scratch.directory(), withJvmOptions(launch, "-XX:AOTMode=record", recording));
            List<String> command = withJvmOptions(
                    launch,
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

    private static void watch(Role role, Path directory, List<String> launch) throws IOException, InterruptedException {
        var shape = FleetSettings.onFreePorts(directory.resolve("fleet"), OneCorePhase.REPLICAS, 1)
                .withGateway()
                .with(Role.REPLICA, "--disk-budget", REPLICA_DISK);
        try (var objects = new FolderStore(directory.resolve("archive"));
                var bucket =
                        new S3Server(objects, () -> "", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                var fleet = LocalFleet.start(shape.withArchive(bucket.location(directory)));
                var api = new ApiClient(fleet.credentials())) {
            LocalNode watched = fleet.nodes(role).getFirst();
            try (var _ = Publisher.start(
                    LEDGER,
                    new FeedDestination(api, fleet.feedUrls()),
                    Publisher.ENDLESS,
                    new PublishLog(_ -> {}, null))) {
                watched.stop();
                watched.start(process -> {
                    List<String> command = process.command();
                    command.subList(0, command.indexOf(role.toString()) + 1).clear();
                    command.addAll(0, launch);
                });
                watched.awaitListening();
                var urls = List.of(fleet.nodes(Role.GATEWAY).getFirst().url(), watched.url());
                try (var ledger = FollowedLedger.of(urls, TRAFFIC.warmUp().plus(TRAFFIC.duration()))) {
                    new Meter().measure(ledger, urls, TRAFFIC, _ -> {});
                }
            }
            // The recording is written as the process exits. On one core the other nodes would leave it too little
            // time.
            Stream.of(Role.values())
                    .flatMap(each -> fleet.nodes(each).stream())
                    .filter(node -> !node.equals(watched))
                    .forEach(LocalNode::kill);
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
