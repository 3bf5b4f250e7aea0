package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tipfleet.coordinator.raft.PeerMessage.Inquiry;
import tipfleet.coordinator.raft.PeerMessage.Report;

/** Real members, MicroRaft included, on a seeded network and clock. Whoever thinks it leads keeps writing and reading. */
final class SimulatedCluster {
    final Timeline timeline = new Timeline();
    final History history = new History();
    final Map<SimulatedMachine, Envelope> lastSentBy = new HashMap<>();
    final Random random;
    final List<SimulatedMachine> machines;
    double lossChance;
    /** The chance that a message takes up to two seconds, and so is overtaken. */
    double lateChance;

    /** Plants the bug "a vote from an old disk": every inquiry is answered at once, in its peer's name, with no news. */
    boolean skipRecovery;

    Filter drop = (from, to, message) -> false;

    interface Filter {
        boolean matches(SimulatedMachine from, SimulatedMachine to, PeerMessage message);
    }

    private final long seed;
    private final Set<List<String>> cutLinks = new HashSet<>();

    SimulatedCluster(int size, long seed) {
        this.seed = seed;
        this.random = new Random(seed);
        List<String> seats = IntStream.range(0, size).mapToObj(i -> "c" + i).toList();
        this.machines = seats.stream()
                .map(seat -> new SimulatedMachine(this, new Group(seat, seats)))
                .toList();
        work();
    }

    static SimulatedCluster started(int size, long seed) {
        SimulatedCluster cluster = new SimulatedCluster(size, seed);
        cluster.machines.forEach(SimulatedMachine::start);
        cluster.awaitProgress(2000);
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
                "progress",
                limitMillis,
                () -> !history.commands.isEmpty()
                        && history.commands.getLast() > command
                        && history.roundsConfirmed > rounds);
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
        cutLinks.add(List.of(from.name(), to.name()));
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

    void transmit(String from, String to, Envelope envelope) {
        lastSentBy.put(machine(from), envelope);
        if (skipRecovery && envelope.message() instanceof Inquiry inquiry) {
            MemberStatus noNews = new MemberStatus(
                    MemberStatus.Role.FOLLOWER, 0, LogImage.Position.START, false, 0, 0, new Reach(0, false), null);
            deliver(to, from, new Envelope(0, 0, 0, 0, new Report(inquiry.start(), noNews, null)));
        } else if (!drop.matches(machine(from), machine(to), envelope.message())
                && !cutLinks.contains(List.of(from, to))
                && random.nextDouble() >= lossChance) {
            long delay = random.nextLong(millis(1) / 5, random.nextDouble() < lateChance ? millis(2000) : millis(1));
            timeline.at(timeline.now() + delay, () -> deliver(from, to, envelope));
        }
    }

    private void deliver(String from, String to, Envelope envelope) {
        SimulatedMachine receiver = machine(to);
        receiver.post(() -> receiver.member().receive(from, envelope));
    }

    private SimulatedMachine machine(String seat) {
        return machines.get(Integer.parseInt(seat.substring(1)));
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
