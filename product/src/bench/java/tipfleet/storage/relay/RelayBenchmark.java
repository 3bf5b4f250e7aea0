package tipfleet.storage.relay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.mesh.SpreadTrees;
import tipfleet.storage.relay.TestFleet.Node;
import tipfleet.storage.relay.TestFleet.TestBlock;

/**
 * Times full-size blocks through real relays on loopback, all in this process. The arguments are an empty folder, the
 * number of replicas, how many of the trees' roots are paused in the middle of each block, and the pace in MB/s: 0 for full speed, or -1 to use the mesh alone. Then one more replica fetches history.
 */
final class RelayBenchmark {
    private static final int WARM_UP_BLOCKS = 10;
    private static final int BLOCKS = 15;
    private static final int BLOCK_BYTES = 19_650_000;
    private static final int OLD_BLOCKS_AT_ONCE = 4;

    private record Run(double medianMillis, double lastMillis, double cpuMillis, double feedCopies, double packets) {}

    private RelayBenchmark() {}

    static void main(String[] args) throws Exception {
        try (TestFleet fleet = new TestFleet(Path.of(args[0]))) {
            Node feed = fleet.node("feed");
            List<Node> replicas = IntStream.range(0, Integer.parseInt(args[1]))
                    .mapToObj(n -> fleet.node("replica-" + n))
                    .toList();
            Map<String, Sources> plan = new SpreadTrees()
                    .plan(
                            List.of(feed.peer),
                            replicas.stream().map(node -> node.peer).toList(),
                            Set.of());
            long pace = Long.parseLong(args[3]);
            feed.relay.pushAt(pace * 1_000_000);
            replicas.forEach(node -> node.relay.sources(
                    pace < 0 ? plan.get(node.peer.id()).withParents(List.of()) : plan.get(node.peer.id())));
            List<Node> paused = replicas.stream()
                    .filter(node -> plan.get(node.peer.id()).parents().stream()
                            .anyMatch(parent -> parent.peer().equals(feed.peer)))
                    .limit(Integer.parseInt(args[2]))
                    .toList();
            Run[] runs = new Run[WARM_UP_BLOCKS + BLOCKS];
            for (int n = 0; n < runs.length; n++) {
                runs[n] = spread(TestBlock.of(n, BLOCK_BYTES), feed, replicas, paused, pace >= 0);
            }
            List<Run> timed = Arrays.asList(runs).subList(WARM_UP_BLOCKS, runs.length);
            System.out.printf(
                    "medians of %d blocks: median replica %.0f ms, last %.0f ms, CPU a replica %.0f ms, feed copies %.1f, packets a chunk %.2f%n",
                    BLOCKS,
                    median(timed.stream().map(Run::medianMillis).toList()),
                    median(timed.stream().map(Run::lastMillis).toList()),
                    median(timed.stream().map(Run::cpuMillis).toList()),
                    median(timed.stream().map(Run::feedCopies).toList()),
                    median(timed.stream().map(Run::packets).toList()));
            rebuild(fleet.node("empty"), replicas.subList(0, Math.min(3, replicas.size())));
        }
    }

    private static Run spread(TestBlock block, Node feed, List<Node> replicas, List<Node> paused, boolean push)
            throws IOException, InterruptedException {
        feed.store(block);
        double sentBefore = feed.metric("sent_bytes");
        long packetsBefore = packets();
        Duration cpuBefore = cpu();
        long startNanos = System.nanoTime();
        if (push) {
            feed.pushStored(block, new Deltas());
        } else {
            feed.relay.seed(block.info(), block.manifest(), feed.path(block));
        }
        List<CompletableFuture<Double>> fetches = replicas.stream()
                .map(node -> node.fetch(block).thenApply(_ -> (System.nanoTime() - startNanos) / 1e6))
                .toList();
        Thread.sleep(20);
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        paused.forEach(node -> node.loop.execute(resumed::join));
        List<Double> millis = IntStream.range(0, replicas.size())
                .filter(n -> !paused.contains(replicas.get(n)))
                .mapToObj(n -> fetches.get(n).join())
                .sorted()
                .toList();
        resumed.complete(null);
        fetches.forEach(CompletableFuture::join);
        double cpuMillis = (double) cpu().minus(cpuBefore).toMillis() / replicas.size();

        double packets = (double) (packets() - packetsBefore)
                / replicas.size()
                / block.manifest().count();
        Files.delete(feed.path(block));
        for (Node node : replicas) {
            Files.delete(node.path(block));
        }
        return new Run(
                median(millis),
                millis.getLast(),
                cpuMillis,
                (feed.metric("sent_bytes") - sentBefore) / BLOCK_BYTES,
                packets);
    }

    private static void rebuild(Node empty, List<Node> serving) throws IOException, InterruptedException {
        List<BlockInfo> history = new ArrayList<>();
        for (int n = 0; n < BLOCKS; n++) {
            TestBlock block = TestBlock.of(1000 + n, BLOCK_BYTES);
            history.add(block.info());
            for (Node node : serving) {
                node.store(block);
            }
        }
        List<Peer> peers = serving.stream().map(node -> node.peer).toList();
        empty.relay.sources(new Sources(peers, peers));
        Semaphore inFlight = new Semaphore(OLD_BLOCKS_AT_ONCE);
        long startNanos = System.nanoTime();
        for (BlockInfo block : history) {
            inFlight.acquire();
            empty.relay.fetchOld(block, empty.path(block)).thenRun(inFlight::release);
        }
        inFlight.acquire(OLD_BLOCKS_AT_ONCE);
        System.out.printf(
                "old blocks from %d peers: %.0f MB/s%n",
                peers.size(), 1e3 * BLOCKS * BLOCK_BYTES / (System.nanoTime() - startNanos));
    }

    /** All TCP segments that this network namespace has sent, so the benchmark needs one of its own. */
    private static long packets() throws IOException {
        List<List<String>> rows = Files.readAllLines(Path.of("/proc/net/snmp")).stream()
                .filter(line -> line.startsWith("Tcp:"))
                .map(line -> List.of(line.split(" ")))
                .toList();
        return Long.parseLong(rows.getLast().get(rows.getFirst().indexOf("OutSegs")));
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static double median(List<Double> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }
}
