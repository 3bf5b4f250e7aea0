package tipfleet.lab.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.record.FaultLogWriter;

/** Logs when healed nodes are ready again. A node that ends by itself is logged as a crash, and started again. */
final class Supervisor {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MAX_CRASHES = 10;
    private static final int EXIT_SETUP = 2;

    private final Testbed testbed;
    private final FaultLogWriter log;
    private final Set<LocalNode> faulty = new HashSet<>();
    private final Set<LocalNode> recovering = ConcurrentHashMap.newKeySet();
    private final Set<LocalNode> damaged = ConcurrentHashMap.newKeySet();
    private int crashes;

    Supervisor(Testbed testbed, FaultLogWriter log) {
        this.testbed = testbed;
        this.log = log;
    }

    /** Leaves the nodes alone until they are released. */
    synchronized void handOver(List<LocalNode> nodes, FaultKind kind) {
        faulty.addAll(nodes);
        if (kind == FaultKind.DAMAGE) {
            damaged.addAll(nodes);
        }
    }

    /** Starts the node if it is not running, as after a kill, or if it would not go on with a full disk. */
    synchronized void release(LocalNode node) throws IOException {
        if (!node.isAlive()) {
            testbed.start(node);
        }
        faulty.remove(node);
        recovering.add(node);
    }

    /** Looks at every node once. */
    void patrol() throws IOException, InterruptedException {
        restartCrashed();
        for (LocalNode node : new HashSet<>(recovering)) {
            if (testbed.isReady(node) && recovering.remove(node)) {
                damaged.remove(node);
                log.ready(node.id());
            }
        }
    }

    /** Returns the nodes that were still not ready when patience ran out, or none. */
    List<LocalNode> awaitAllReady(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (true) {
            Set<LocalNode> unready = new HashSet<>(recovering);
            for (LocalNode node : testbed.fleet().nodes()) {
                if (!testbed.isReady(node)) {
                    unready.add(node);
                }
            }
            if (unready.isEmpty() || System.nanoTime() - deadline > 0 || gaveUp()) {
                return testbed.fleet().nodes().stream()
                        .filter(unready::contains)
                        .toList();
            }
            Thread.sleep(POLL);
        }
    }

    private static boolean disownsFolder(LocalNode node) throws IOException {
        return node.exitStatus() == EXIT_SETUP
                && Files.readAllLines(node.log()).getLast().matches("tipfleet: the data folder .* is of another .*");
    }

    private synchronized boolean gaveUp() {
        return crashes >= MAX_CRASHES;
    }

    private synchronized void restartCrashed() throws IOException, InterruptedException {
        for (LocalNode node : testbed.fleet().nodes()) {
            if (!node.isAlive() && !faulty.contains(node) && !gaveUp() && !testbed.isClosed()) {
                crashes++;
                LOG.warn("{} ended by itself with status {}; see {}", node, node.exitStatus(), node.log());
                // A node that cannot tell whose folder it has must ask its operator, who would empty it.
                boolean askedForHelp = damaged.remove(node) && disownsFolder(node);
                log.began(askedForHelp ? FaultKind.WIPE : FaultKind.CRASH, List.of(node.id()));
                if (askedForHelp) {
                    DiskContents.wipe(node.data());
                }
                log.healing(List.of(node.id()));
                release(node);
            }
        }
    }
}
