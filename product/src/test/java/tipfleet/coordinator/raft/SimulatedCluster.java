package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tipfleet.coordinator.raft.PeerMessage.Inquiry;
import tipfleet.coordinator.raft.PeerMessage.Report;

/** Real members, MicroRaft included, on a seeded network and clock. Whoever thinks it leads keeps writing and reading. */
final class SimulatedCluster {
    static {
        System.setProperty("org.slf4j.simpleLogger.log.tipfleet.coordinator.raft", "off");
    }

    final SimulatedTime timeline = new SimulatedTime();
    final CommitHistory history = new CommitHistory();
    final Map<SimulatedMachine, Envelope> lastSentBy = new HashMap<>();
    final Random random;
    final SimulatedArchive archive;
    final List<SimulatedMachine> machines;
    double lossChance;
    /** The chance that a message takes up to two seconds, and so is overtaken. */
    double lateChance;

    /** Plants the bug "a vote from an old disk": every inquiry is answered at once, in its peer's name, with the asker's own log. */
    boolean resumesFromOwnDisk;

    Filter drop = (from, to, message) -> false;

    LinkDelay linkDelay = (from, to) -> 0;

    interface LinkDelay {
        /** Asked once for each message. */
        long nanos(SimulatedMachine from, SimulatedMachine to);
    }

    interface Filter {
        boolean matches(SimulatedMachine from, SimulatedMachine to, PeerMessage message);
    }

    private final long seed;
    private final Set<List<SimulatedMachine>> cutLinks = new HashSet<>();
    private final Map<Integer, Generation> generations = new HashMap<>();

    SimulatedCluster(int size, long seed) {
        this(size, seed, _ -> null);
    }

    SimulatedCluster(int size, long seed, UnaryOperator<String> zoneOfSeat) {
        this.seed = seed;
        this.random = new Random(seed);
        this.archive = new SimulatedArchive((task, delay) -> timeline.at(timeline.now() + delay, task), random);
        List<String> seats = IntStream.range(0, size).mapToObj(i -> "c" + i).toList();
        this.machines = seats.stream()
                .map(seat -> new SimulatedMachine(this, new Group(seat, seats, zoneOfSeat.apply(seat))))
                .collect(Collectors.toCollection(ArrayList::new));
        if (seed % 3 == 2) {
            // With a date before 2020, only the claims keep a generation's number from being used again.
            machines.forEach(machine -> machine.calendarOffsetNanos = -TimeUnit.DAYS.toNanos(10_000));
        }
        work();
    }

    static SimulatedCluster started(int size, long seed) {
        SimulatedCluster cluster = new SimulatedCluster(size, seed);
        cluster.machines.forEach(SimulatedMachine::start);
        cluster.awaitProgress(3500);
        cluster.run(500);
        return cluster;
    }

    static long millis(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    /** Runs, and fails if a rule has been broken. */
    void run(long millis) {
        timeline.run(millis(millis));
        assertThat(history.violation)
                .as("a broken rule, with %d members and seed %d", machines.size(), seed)
                .isNull();
    }

    /** Returns the milliseconds that it took. */
    long await(String what, long limitMillis, BooleanSupplier condition) {
        long waited = 0;
        for (; !condition.getAsBoolean(); waited++) {
            assertThat(waited)
                    .as(() -> "ms until " + what + ", with seed " + seed + " and " + machines)
                    .isLessThan(limitMillis);
            run(1);
        }
        return waited;
    }

    /** Waits until a command proposed from now on has committed, and a read is confirmed. */
    long awaitProgress(long limitMillis) {
        long command = history.newCommand();
        long rounds = history.roundsConfirmed;
        return await(
                "progress", limitMillis, () -> history.lastCommitted > command && history.roundsConfirmed > rounds);
    }

    Optional<SimulatedMachine> findLeader() {
        return machines.stream().filter(m -> m.isUp() && m.client().leads()).findFirst();
    }

    SimulatedMachine leader() {
        return findLeader().orElseThrow();
    }

    List<SimulatedMachine> followers() {
        return machines.stream().filter(m -> !m.equals(leader())).toList();
    }

    void cut(SimulatedMachine from, SimulatedMachine to) {
        cutLinks.add(List.of(from, to));
    }

    void isolate(SimulatedMachine machine) {
        machines.forEach(other -> {
            cut(machine, other);
            cut(other, machine);
        });
    }

    void heal() {
        cutLinks.clear();
    }

    /** A crash of the process alone, whose sockets then close. */
    void kill(SimulatedMachine victim) {
        victim.crash();
        timeline.at(
                timeline.now() + millis(1),
                () -> machines.forEach(other -> other.post(() -> other.member().disconnected(victim.name()))));
    }

    /** A second process with the machine's name, and an empty disk. Both get what is sent to the name. */
    SimulatedMachine addTwinOf(SimulatedMachine machine) {
        SimulatedMachine twin = new SimulatedMachine(this, machine.group);
        twin.disk = new byte[0];
        machines.add(twin);
        return twin;
    }

    /** From here on, only recorded commands are owed. Runs until all that were owed so far are recorded. */
    void allowOldDisks() {
        history.owesEveryCommit = false;
        run(200);
    }

    void transmit(SimulatedMachine from, String seat, Envelope envelope) {
        lastSentBy.put(from, envelope);
        if (envelope.generation() != null) {
            generations.put(envelope.generation().number(), envelope.generation());
        }
        for (SimulatedMachine to : machines) {
            if (!to.name().equals(seat)) {
                continue;
            }
            if (resumesFromOwnDisk && envelope.message() instanceof Inquiry inquiry) {
                vouchForOwnDisk(to, from, envelope, inquiry.nonce());
            } else if (!drop.matches(from, to, envelope.message())
                    && !cutLinks.contains(List.of(from, to))
                    && random.nextDouble() >= lossChance) {
                long longest = random.nextDouble() < lateChance ? millis(2000) : millis(1);
                long delay = random.nextLong(millis(1) / 5, longest) + linkDelay.nanos(from, to);
                timeline.at(timeline.now() + delay, () -> deliver(from, to, envelope));
            }
        }
    }

    private void vouchForOwnDisk(SimulatedMachine peer, SimulatedMachine asker, Envelope question, long nonce) {
        MemoryLogFile file = new MemoryLogFile();
        file.content = asker.disk;
        DurableLog log;
        try {
            log = DurableLog.open(file, () -> 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Generation generation = generations.get(log.generation());
        if (generation != null) {
            Rejoin.Copy own = new Rejoin.Copy(generation, log.term(), log.seedPosition(), log.image());
            deliver(peer, asker, question.carrying(new Report(nonce, generation, log.term(), own, List.of())));
        }
    }

    private void deliver(SimulatedMachine from, SimulatedMachine to, Envelope envelope) {
        to.post(() -> to.member().receive(from.name(), envelope));
    }

    private void work() {
        for (SimulatedMachine machine : machines) {
            machine.post(() -> {
                machine.client().read(machine.member());
                machine.client().write(machine.member());
            });
        }
        timeline.at(timeline.now() + millis(20), this::work);
    }
}
