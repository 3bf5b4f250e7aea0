package tipfleet.lab.simulation;

import static tipfleet.lab.simulation.Violation.require;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tipfleet.coordinator.raft.MemoryLogFile;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.coordinator.raft.SimulatedArchive;
import tipfleet.protocol.Terms;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.poll.PollAnswer;
import tipfleet.protocol.poll.TipId;

/** The product's log, with its elections, records, rejoins and foundings, on simulated disks and links. */
final class RealRaft extends Raft {
    /** The promises give a fleet this long to serve again by itself. */
    private static final long RECOVERY_NANOS = 30 * SECOND;

    private static final long OPERATORS_PATIENCE_NANOS = 500 * MILLISECOND;

    static {
        System.setProperty("org.slf4j.simpleLogger.log.tipfleet.coordinator.raft", "off");
    }

    final List<MemoryLogFile> disks = new ArrayList<>();
    final SimulatedArchive records;

    private final World world;
    private final Scheduler scheduler;
    private final Map<String, Boolean> wantedDrains = new LinkedHashMap<>();
    private final List<Runnable> stalledWork = new ArrayList<>();
    private final Map<String, Long> namedAndServed = new LinkedHashMap<>();
    private int diskStalls;

    RealRaft(World world) {
        this.world = world;
        this.scheduler = world.scheduler;
        records =
                new SimulatedArchive(
                        (task, delay) -> scheduler.after(delay, task), new Random(scheduler.random.nextLong())) {
                    @Override
                    protected boolean isAway() {
                        return world.archive.isAway();
                    }

                    @Override
                    protected long longestCallNanos() {
                        return (long) (world.archive.slowestMillis * MILLISECOND);
                    }
                };
        for (int i = 0; i < world.setup.coordinators(); i++) {
            disks.add(formatted());
        }
        repeatDrains();
    }

    @Override
    SimulatedCoordinator newNode(int index) {
        RealNode node = new RealNode(index, this, world);
        realNodes().stream().filter(Host::isAlive).forEach(node::linkWith);
        return node;
    }

    @Override
    void membersChanged() {
        // The nodes find out by themselves.
    }

    @Override
    void elect() {
        realNodes().forEach(node -> node.run(() -> node.member().handOver()));
    }

    @Override
    void submit(Command.Drain command) {
        wantedDrains.put(command.replica(), command.drained());
        proposeDrains();
    }

    @Override
    Runnable stallDisks() {
        diskStalls++;
        return () -> {
            if (--diskStalls == 0) {
                List<Runnable> due = List.copyOf(stalledWork);
                stalledWork.clear();
                due.forEach(Runnable::run);
            }
        };
    }

    @Override
    Runnable backUp() {
        List<byte[]> copies = disks.stream().map(disk -> disk.content).toList();
        return () -> {
            for (int i = 0; i < copies.size(); i++) {
                disks.get(i).content = copies.get(i);
            }
        };
    }

    @Override
    TipId startedInThisGeneration() {
        TipId started = state.started();
        return started != null && started.generation() == Terms.generation(state.term()) ? started : null;
    }

    /** If every disk has been emptied, the operator runs the one command that the promises allow. */
    @Override
    void awaitLeader() {
        realNodes().forEach(node -> node.run(() -> node.member().restore()));
        boolean recovered = scheduler.runUntil(
                () -> realNodes().stream().allMatch(node -> node.applied() != null)
                        && realNodes().stream().anyMatch(RealNode::leads),
                RECOVERY_NANOS);
        require(recovered, "P4 recovery", "the coordinator has not recovered: %s", realNodes());
    }

    /** Runs a task of a node's log thread, unless the disks hold it up. */
    void onDisk(RealNode node, Runnable task) {
        if (diskStalls > 0) {
            stalledWork.add(() -> node.run(task));
        } else {
            task.run();
        }
    }

    /** A leader applies each command before anyone else does. */
    void leaderApplied(RealNode node, ReplicatedState its, Command command) {
        if (its.term() >= state.term()) {
            scheduler.trace(() -> node.name + " committed " + command);
            leader = node;
            state = its;
            log.add(command);
            followSettled();
        }
    }

    /**
     * What makes any two polls agree: no node ever names a tip older than a served one that it has named before. Clients
     * would seldom catch a breach, which may last only milliseconds.
     */
    void mayBePolled(String node, PollAnswer answer) {
        if (answer != null && !answer.tip().isRewinding()) {
            long epoch = answer.tip().epoch();
            long before = namedAndServed.getOrDefault(node, 0L);
            require(epoch >= before, "P2 polls", "%s names epoch %d after epoch %d", node, epoch, before);
            namedAndServed.put(node, Math.min(epoch, world.promises.newestEpoch()));
        }
    }

    List<RealNode> realNodes() {
        return nodes.stream().map(RealNode.class::cast).toList();
    }

    private void repeatDrains() {
        proposeDrains();
        scheduler.after(OPERATORS_PATIENCE_NANOS, this::repeatDrains);
    }

    private void proposeDrains() {
        wantedDrains.forEach((replica, drained) -> {
            if (state.isDrained(replica) != drained) {
                realNodes().forEach(node -> node.run(() -> node.submit(new Command.Drain(replica, drained))));
            }
        });
    }

    private static MemoryLogFile formatted() {
        MemoryLogFile file = new MemoryLogFile();
        try {
            RaftMember.format(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file;
    }
}
