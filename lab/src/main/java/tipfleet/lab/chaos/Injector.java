package tipfleet.lab.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.record.FaultLogWriter;
import tipfleet.runtime.control.Role;

/** Does one step to its nodes: makes the fault, logs it, waits, and heals them. */
final class Injector {
    private static final Logger LOG = LoggerFactory.getLogger(Injector.class);

    /** How far the fleet moves on between the copying of a disk and its return. */
    private static final Duration AGEING = Duration.ofSeconds(5);

    private static final Duration RESTORE_PATIENCE = Duration.ofMinutes(2);
    private static final int MAX_RESTART_GAP_MILLIS = 700;

    private final Testbed testbed;
    private final Supervisor supervisor;
    private final FaultLogWriter log;
    private final Firewall firewall;
    private final @Nullable DelayLine delayLine;

    Injector(Sandbox sandbox, FaultSchedule schedule, Testbed testbed, Supervisor supervisor, FaultLogWriter log)
            throws IOException, InterruptedException {
        this.testbed = testbed;
        this.supervisor = supervisor;
        this.log = log;
        firewall = new Firewall(sandbox, testbed.fleet().nodes());
        delayLine = schedule.has(FaultKind.DELAY)
                ? new DelayLine(sandbox, testbed.fleet().nodes())
                : null;
    }

    void inject(Step step, List<LocalNode> nodes, RandomGenerator random) throws IOException, InterruptedException {
        if (step.kind() == FaultKind.CLOCK_STEP) {
            stepClocks(nodes, step.amount());
            log.began(FaultKind.CLOCK_STEP, ids(nodes));
            Thread.sleep(step.lasts());
            stepClocks(nodes, Duration.ZERO);
            log.clocksRight(ids(nodes));
            return;
        }
        supervisor.handOver(nodes, step.kind());
        if (step.kind() == FaultKind.OLD_DISK) {
            keepCopies(nodes);
        }
        LOG.info("{} {}", step.kind(), nodes);
        Undo undo = begin(step, nodes);
        if (step.kind() == FaultKind.DELAY) {
            log.beganDelay(ids(nodes), step.amount());
        } else {
            log.began(step.kind(), ids(nodes));
        }
        for (LocalNode node : nodes) {
            finishBeginning(step.kind(), node, random);
        }
        Thread.sleep(step.lasts());
        if (step.kind().endsProcess()) {
            restartInAnyOrder(nodes, random);
            if (step.kind() == FaultKind.WIPE
                    && nodes.containsAll(testbed.fleet().nodes(Role.COORDINATOR))) {
                restore(testbed);
            }
        } else {
            log.healing(ids(nodes));
            undo.run();
            for (LocalNode node : nodes) {
                supervisor.release(node);
            }
        }
    }

    /** As an operator does, it tries again until the nodes are up and the archive answers. */
    static void restore(Testbed testbed) throws IOException, InterruptedException {
        for (long deadline = System.nanoTime() + RESTORE_PATIENCE.toNanos(); ; Thread.sleep(Duration.ofSeconds(1))) {
            try {
                LOG.info(
                        "{}",
                        Tools.tipfleet(
                                "restore",
                                "--force",
                                "--dir",
                                testbed.fleet().settings().directory()));
                return;
            } catch (IOException e) {
                if (System.nanoTime() - deadline > 0) {
                    throw e;
                }
            }
        }
    }

    private void stepClocks(List<LocalNode> nodes, Duration offset) throws IOException, InterruptedException {
        LOG.info("clock-step {} to {} s off", nodes, offset.toSeconds());
        Tasks.together(nodes, node -> testbed.setClock(node, offset));
    }

    /** Returns once the fault has taken effect, so that the time logged for it is never too early. */
    private Undo begin(Step step, List<LocalNode> nodes) throws IOException, InterruptedException {
        return switch (step.kind()) {
            case KILL, WIPE, OLD_DISK, DAMAGE -> each(nodes, LocalNode::kill, _ -> {});
            case STOP -> Undo.NOTHING;
            case PAUSE -> each(nodes, LocalNode::pause, LocalNode::resume);
            case POWER_LOSS -> {
                // Frozen first, so that no node sees its disk or another node fail.
                Tasks.together(nodes, LocalNode::pause);
                Tasks.together(nodes, node -> testbed.volumes().cutPower(node.data()));
                yield each(nodes, LocalNode::kill, _ -> {});
            }
            case PARTITION, MUTE, DEAF, ISOLATE, LOSSY -> firewall.separate(nodes, step.kind());
            case DELAY -> Objects.requireNonNull(delayLine).delay(nodes, step.amount());
            case STALL -> each(nodes, node -> testbed.stallImports(node, step.lasts()), _ -> {});
            case HUNG_DISK ->
                each(
                        nodes,
                        node -> testbed.hangingDisks().hang(node.data()),
                        node -> testbed.hangingDisks().resume(node.data()));
            case FULL_DISK -> {
                List<Undo> undos = Collections.synchronizedList(new ArrayList<>());
                Tasks.together(nodes, node -> undos.add(testbed.volumes().fill(node.data())));
                yield () -> Tasks.together(undos, Undo::run);
            }
            case CLOCK_STEP, CRASH, REWIND -> throw new IllegalArgumentException(step.kind() + " is not made here");
        };
    }

    /** The slow part of a fault, which comes after its time has been logged. */
    private void finishBeginning(FaultKind kind, LocalNode node, RandomGenerator random)
            throws IOException, InterruptedException {
        switch (kind) {
            case STOP -> node.stop();
            case WIPE -> DiskContents.wipe(node.data());
            case OLD_DISK -> DiskContents.replace(node.data(), copyOf(node));
            case DAMAGE -> LOG.info("damaged {}", DiskContents.damage(node.data(), random));
            case POWER_LOSS -> testbed.volumes().restorePower(node.data());
            default -> {}
        }
    }

    /** A node's first old disk is a few seconds old. Later ones are that same copy, by then much older. */
    private void keepCopies(List<LocalNode> nodes) throws IOException, InterruptedException {
        List<LocalNode> uncopied =
                nodes.stream().filter(node -> !Files.exists(copyOf(node))).toList();
        if (uncopied.isEmpty()) {
            return;
        }
        Tasks.together(uncopied, LocalNode::pause);
        log.began(FaultKind.PAUSE, ids(uncopied));
        Tasks.together(uncopied, node -> DiskContents.replace(copyOf(node), node.data()));
        log.healing(ids(uncopied));
        Tasks.together(uncopied, LocalNode::resume);
        Thread.sleep(AGEING);
    }

    private void restartInAnyOrder(List<LocalNode> nodes, RandomGenerator random)
            throws IOException, InterruptedException {
        List<LocalNode> order = new ArrayList<>(nodes);
        Collections.shuffle(order, random);
        for (LocalNode node : order) {
            log.healing(List.of(node.id()));
            supervisor.release(node);
            Thread.sleep(node.equals(order.getLast()) ? 0 : random.nextInt(MAX_RESTART_GAP_MILLIS));
        }
    }

    private static Undo each(List<LocalNode> nodes, Tasks.Task<LocalNode> fault, Tasks.Task<LocalNode> heal)
            throws IOException, InterruptedException {
        Tasks.together(nodes, fault);
        return () -> Tasks.together(nodes, heal);
    }

    private static Path copyOf(LocalNode node) {
        return node.data().resolveSibling(node.id() + ".old");
    }

    private static List<String> ids(List<LocalNode> nodes) {
        return nodes.stream().map(LocalNode::id).toList();
    }
}
