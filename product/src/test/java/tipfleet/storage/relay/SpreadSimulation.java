package tipfleet.storage.relay;

import static tipfleet.storage.relay.SimulatedNetwork.MILLIS;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tipfleet.storage.blockfile.ChunkDigests;

/** Spreads 25 MB blocks over a simulated fleet by some scheme, and times each healthy replica. */
final class SpreadSimulation {
    static final int BLOCK_BYTES = 25_000_000;
    static final int CHUNK_BYTES = ChunkDigests.CHUNK_BYTES;
    static final int CHUNKS = Math.ceilDiv(BLOCK_BYTES, CHUNK_BYTES);
    static final int FEED = 0;
    private static final long DEADLINE_NANOS = 30_000 * MILLIS;

    enum Fault {
        NONE,
        /** Sends and receives at 5 MB/s. */
        SLOW,
        /** Stops at some moment in the first 300 ms, with its connections open. */
        PAUSED,
        /** Was gone before the block came, and is not yet out of the topology. */
        DEAD
    }

    /**
     * @param faulty how many replicas have the fault; the first is always one that the feed sends to
     * @param blocks how many blocks the feed has at the start
     */
    record Scenario(int replicas, Fault fault, int faulty, int blocks, int extraRoundTripMillis) {}

    /** Times are until a healthy replica has every block. */
    record Result(
            long medianMillis, long lastMillis, double feedCopies, double copiesPerReplica, long offersPerReplica) {}

    interface Scheme {
        /** Wires up the fleet and starts sending. Returns one of the feed's sinks. */
        int start(SpreadSimulation fleet);
    }

    final Scenario scenario;
    final SimulatedNetwork network;
    final SplittableRandom random;
    private final BitSet[] held;
    private final long[] doneNanos;
    private final BitSet faulty = new BitSet();
    private int waiting;

    private SpreadSimulation(Scenario scenario, long seed) {
        this.scenario = scenario;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(scenario.replicas + 1, scenario.extraRoundTripMillis * MILLIS, random);
        held = IntStream.rangeClosed(0, scenario.replicas)
                .mapToObj(_ -> new BitSet())
                .toArray(BitSet[]::new);
        held[FEED].set(0, scenario.blocks * CHUNKS);
        doneNanos = new long[scenario.replicas + 1];
        Arrays.fill(doneNanos, DEADLINE_NANOS);
        waiting = scenario.replicas - scenario.faulty;
    }

    static Result run(Scheme scheme, Scenario scenario, long seed) {
        SpreadSimulation fleet = new SpreadSimulation(scenario, seed);
        fleet.injectFaults(scheme.start(fleet));
        boolean running = true;
        while (running && fleet.waiting > 0) {
            running = fleet.network.step(DEADLINE_NANOS);
        }
        return fleet.result();
    }

    boolean holds(int node, int block, int chunk) {
        return held[node].get(block * CHUNKS + chunk);
    }

    boolean isFaulty(int node) {
        return faulty.get(node);
    }

    boolean isDone(int node) {
        return held[node].cardinality() == scenario.blocks * CHUNKS;
    }

    /** Returns whether the chunk is new to the node. */
    boolean store(int node, int block, int chunk) {
        if (holds(node, block, chunk)) {
            return false;
        }
        held[node].set(block * CHUNKS + chunk);
        if (isDone(node) && !faulty.get(node)) {
            doneNanos[node] = network.nowNanos();
            waiting--;
        }
        return true;
    }

    private void injectFaults(int first) {
        for (int node = first; faulty.cardinality() < scenario.faulty; node = 1 + random.nextInt(scenario.replicas)) {
            faulty.set(node);
            switch (scenario.fault) {
                case NONE -> throw new IllegalArgumentException("faulty replicas need a fault");
                case SLOW -> network.limit(node, 5);
                case PAUSED -> network.stop(node, random.nextLong(300 * MILLIS));
                case DEAD -> network.stop(node, 0);
            }
        }
    }

    private Result result() {
        long[] millis = IntStream.rangeClosed(1, scenario.replicas)
                .filter(node -> !faulty.get(node))
                .mapToLong(node -> doneNanos[node] / MILLIS)
                .sorted()
                .toArray();
        double copyBytes = (double) scenario.blocks * CHUNKS * CHUNK_BYTES;
        return new Result(
                millis[millis.length / 2],
                millis[millis.length - 1],
                network.sentBytes[FEED] / copyBytes,
                Arrays.stream(network.sentBytes).sum() / copyBytes / scenario.replicas,
                network.offersSent / scenario.replicas);
    }
}
