package tipfleet.lab.modelcheck;

import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The timing of one front's lease on the old tip, from three nodes. Right clocks tick together, and a wrong one whenever it
 * likes, or never. The lease must not answer a request that arrived after most nodes had named the new tip. The nodes' wait is
 * as short as the front's use, so the product's margin plays no part.
 *
 * <p>A renewal is a new lease that only lengthens the nodes' waits, so the front follows one poll at a time.
 */
final class LeaseModel implements StateExplorer.State<LeaseModel>, Cloneable {
    enum Clock {
        A,
        B,
        C,
        FRONT,
        WITNESS
    }

    enum Flaw {
        NONE,
        FRONT_TRUSTS_ITS_OWN_CLOCK,
        FRONT_TRUSTS_ITS_WITNESS,
        WITNESS_FIRST_READ_AFTER_THE_POLL,
        WITNESS_LAST_READ_BEFORE_THE_REQUEST,
        NODE_TRUSTS_ITS_OWN_CLOCK,
        NODE_TRUSTS_A_PEERS_CLOCK,
        PEER_FIRST_READ_BEFORE_THE_GRANT,
        ONE_GRANT_SUFFICES,
        USED_AFTER_IT_WAS_GIVEN_UP,
        RESTARTED_NODE_DOES_NOT_WAIT
    }

    /** @param ticks the length of a lease */
    record Setup(Set<Clock> wrong, Flaw flaw, int ticks) {}

    /** A timer that has not been started. */
    private static final int UNSET = -1;

    private static final int NODES = 3;
    private static final Clock[] CLOCKS = Clock.values();

    private enum Phase {
        FREE,
        BOUND,
        RESTARTED,
        NAMES_THE_NEW_TIP
    }

    /**
     * @param waited the ticks of its own clock since its wait began
     * @param peer whose clock it has read since then, or null
     */
    private record Node(Phase phase, int waited, Clock peer, int peerWaited) {
        static Node in(Phase phase) {
            return new Node(phase, phase == Phase.BOUND || phase == Phase.RESTARTED ? 0 : UNSET, null, UNSET);
        }
    }

    private final Setup setup;
    private Node[] nodes = new Node[NODES];
    /** A bit for each node that has granted the front's poll. That outlives a restart. */
    private int grants;

    private int frontAge = UNSET;
    private int witnessAge = UNSET;
    private boolean givenUp;
    private boolean arrived;
    private boolean vouched;

    LeaseModel(Setup setup) {
        this.setup = setup;
        Arrays.fill(nodes, Node.in(Phase.FREE));
    }

    @Override
    public void steps(BiConsumer<String, LeaseModel> next) {
        step(
                next,
                true,
                "the right clocks tick",
                s -> Arrays.stream(CLOCKS)
                        .filter(clock -> !setup.wrong().contains(clock))
                        .forEach(s::tick));
        setup.wrong().forEach(clock -> step(next, true, clock + "'s clock ticks", s -> s.tick(clock)));
        frontSteps(next);
        for (int node = 0; node < NODES; node++) {
            nodeSteps(next, node);
        }
    }

    private void frontSteps(BiConsumer<String, LeaseModel> next) {
        step(next, frontAge != UNSET, "the front drops its lease", s -> {
            s.frontAge = s.witnessAge = UNSET;
            s.vouched = false;
            s.grants = 0;
        });
        boolean mayRead = frontAge == UNSET || has(Flaw.WITNESS_FIRST_READ_AFTER_THE_POLL);
        step(next, mayRead && witnessAge == UNSET, "the witness's first reading arrives", s -> s.witnessAge = 0);
        step(next, frontAge == UNSET, "the front polls", s -> s.frontAge = 0);
        step(next, true, "the front gives the old tip up", s -> s.givenUp = true);
        long moved = Arrays.stream(nodes)
                .filter(node -> node.phase == Phase.NAMES_THE_NEW_TIP)
                .count();
        step(next, moved > NODES / 2, "a client gets the new tip, and then a request arrives", s -> s.arrived = true);
        boolean asked = arrived || has(Flaw.WITNESS_LAST_READ_BEFORE_THE_REQUEST);
        step(next, asked && isRunning(witnessAge), "the witness reads its clock in time", s -> s.vouched = true);
    }

    private void nodeSteps(BiConsumer<String, LeaseModel> next, int i) {
        Node node = nodes[i];
        String name = CLOCKS[i].name();
        if (node.phase == Phase.NAMES_THE_NEW_TIP) {
            return;
        }
        step(next, frontAge != UNSET && node.phase != Phase.RESTARTED, name + " grants the lease", s -> {
            s.grants |= 1 << i;
            s.nodes[i] = has(Flaw.PEER_FIRST_READ_BEFORE_THE_GRANT)
                    ? new Node(Phase.BOUND, 0, node.peer, node.peerWaited)
                    : Node.in(Phase.BOUND);
        });
        move(next, i, node.phase == Phase.FREE, " names the new tip", Node.in(Phase.NAMES_THE_NEW_TIP));
        move(
                next,
                i,
                true,
                " restarts",
                Node.in(has(Flaw.RESTARTED_NODE_DOES_NOT_WAIT) ? Phase.FREE : Phase.RESTARTED));
        for (int peer = 0; peer < NODES; peer++) {
            boolean mayRead = peer != i && node.waited != UNSET && node.peer == null;
            move(
                    next,
                    i,
                    mayRead,
                    " reads " + CLOCKS[peer] + "'s clock",
                    new Node(node.phase, node.waited, CLOCKS[peer], 0));
        }
        boolean over = (node.waited == setup.ticks() || has(Flaw.NODE_TRUSTS_A_PEERS_CLOCK))
                && (node.peerWaited == setup.ticks() || has(Flaw.NODE_TRUSTS_ITS_OWN_CLOCK));
        move(next, i, over, " counts the lease out", Node.in(Phase.FREE));
        move(next, i, givenUp && node.phase == Phase.BOUND, " hears that it is given up", Node.in(Phase.FREE));
    }

    private void tick(Clock clock) {
        frontAge = older(frontAge, clock == Clock.FRONT);
        witnessAge = older(witnessAge, clock == Clock.WITNESS);
        for (int i = 0; i < NODES; i++) {
            Node node = nodes[i];
            nodes[i] = new Node(
                    node.phase,
                    older(node.waited, CLOCKS[i] == clock),
                    node.peer,
                    older(node.peerWaited, node.peer == clock));
        }
    }

    private int older(int age, boolean ticks) {
        return ticks && isRunning(age) ? age + 1 : age;
    }

    private boolean isRunning(int age) {
        return age != UNSET && age < setup.ticks();
    }

    private boolean has(Flaw flaw) {
        return setup.flaw() == flaw;
    }

    private void move(BiConsumer<String, LeaseModel> next, int i, boolean possible, String what, Node after) {
        step(next, possible, CLOCKS[i] + what, s -> s.nodes[i] = after);
    }

    private void step(BiConsumer<String, LeaseModel> next, boolean possible, String what, Consumer<LeaseModel> change) {
        if (possible) {
            try {
                LeaseModel after = (LeaseModel) clone();
                after.nodes = nodes.clone();
                change.accept(after);
                next.accept(what, after);
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }
    }

    @Override
    public Optional<String> violation() {
        boolean answers = arrived
                && Integer.bitCount(grants) > (has(Flaw.ONE_GRANT_SUFFICES) ? 0 : NODES / 2)
                && (!givenUp || has(Flaw.USED_AFTER_IT_WAS_GIVEN_UP))
                && (vouched || has(Flaw.FRONT_TRUSTS_ITS_OWN_CLOCK))
                && (isRunning(frontAge) || has(Flaw.FRONT_TRUSTS_ITS_WITNESS));
        return answers ? Optional.of("the front answers from the old tip") : Optional.empty();
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
    public long fingerprint() {
        long hash = StateExplorer.mix(grants, frontAge, witnessAge, givenUp ? 1 : 0, arrived ? 1 : 0, vouched ? 1 : 0);
        for (Node node : nodes) {
            // Right clocks are alike.
            int peer = node.peer != null && setup.wrong().contains(node.peer) ? node.peer.ordinal() : UNSET;
            hash = StateExplorer.mix(hash, node.phase.ordinal(), node.waited, peer, node.peerWaited);
        }
        return hash;
    }
}
