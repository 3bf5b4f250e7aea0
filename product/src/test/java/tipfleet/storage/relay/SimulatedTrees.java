package tipfleet.storage.relay;

import static tipfleet.storage.relay.SimulatedNetwork.MILLIS;
import static tipfleet.storage.relay.SpreadSimulation.CHUNKS;
import static tipfleet.storage.relay.SpreadSimulation.CHUNK_BYTES;
import static tipfleet.storage.relay.SpreadSimulation.FEED;

import java.util.ArrayList;
import java.util.List;

/**
 * The rival scheme: chunks are pushed down one pipelined tree, or dealt over several trees in which different replicas
 * relay. A replica whose parent falls silent, or trickles, moves to its grandparent.
 */
final class SimulatedTrees {
    private static final long REPAIR_NANOS = 100 * MILLIS;
    private static final double TRICKLE_BYTES_PER_NANO = 0.015;

    private final SpreadSimulation fleet;
    private final int stripes;
    private final List<Branch> branches = new ArrayList<>();

    static SpreadSimulation.Scheme scheme(int stripes, int fanOut) {
        return fleet -> new SimulatedTrees(fleet, stripes).start(fanOut);
    }

    private SimulatedTrees(SpreadSimulation fleet, int stripes) {
        this.fleet = fleet;
        this.stripes = stripes;
    }

    private int start(int fanOut) {
        int replicas = fleet.scenario.replicas();
        for (int stripe = 0; stripe < stripes; stripe++) {
            Branch root = new Branch(FEED, stripe, null);
            List<Branch> tree = new ArrayList<>();
            for (int place = 0; place < replicas; place++) {
                // Rotating by a stripe's share makes each replica an inner node of about one tree.
                int node = 1 + (place + stripe * replicas / stripes) % replicas;
                tree.add(new Branch(node, stripe, place == 0 ? root : tree.get((place - 1) / fanOut)));
            }
            branches.addAll(tree);
        }
        for (Branch branch : branches) {
            fleet.network.after(0, branch.node, () -> {
                branch.attach(branch.parent);
                branch.watch();
            });
        }
        return 1;
    }

    /** One replica's place in one tree. */
    private final class Branch {
        final int node;
        final int stripe;
        final List<Branch> children = new ArrayList<>();
        Branch parent;
        /** Counts the stripe's chunks through all blocks. */
        int received;

        int receivedAtLastLook;
        int sent;

        Branch(int node, int stripe, Branch parent) {
            this.node = node;
            this.stripe = stripe;
            this.parent = parent;
            received = node == FEED ? total() : 0;
        }

        int total() {
            return Math.ceilDiv(fleet.scenario.blocks() * CHUNKS - stripe, stripes);
        }

        void attach(Branch to) {
            parent.children.remove(this);
            parent = to;
            sent = received;
            to.children.add(this);
            pump();
        }

        /** Keeps a socket buffer's worth in flight from the parent. */
        void pump() {
            while (fleet.network.isRunning(parent.node) && sent < parent.received && sent < received + 8) {
                int index = sent++;
                fleet.network.send(parent.node, node, CHUNK_BYTES, () -> receive(index));
            }
        }

        void receive(int index) {
            if (index == received) {
                int chunk = received++ * stripes + stripe;
                fleet.store(node, chunk / CHUNKS, chunk % CHUNKS);
                children.forEach(Branch::pump);
                pump();
            }
        }

        /** Only a replica whose parent is at fault moves, which flatters the trees: a real one could not tell. */
        void watch() {
            fleet.network.after(REPAIR_NANOS, node, () -> {
                double rate = (double) (received - receivedAtLastLook) * CHUNK_BYTES * stripes / REPAIR_NANOS;
                if (rate < TRICKLE_BYTES_PER_NANO && fleet.isFaulty(parent.node)) {
                    attach(parent.parent);
                }
                receivedAtLastLook = received;
                if (received < total()) {
                    watch();
                }
            });
        }
    }
}
