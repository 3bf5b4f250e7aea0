package tipfleet.lab.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tipfleet.protocol.poll.ClockWitness;

/** A front's links to replicas. Every exchange on one also reads that replica's clock, if the fleet uses leases. */
final class WitnessLinks {
    private final Front front;
    private final World world;
    private final Map<ReplicaHost, ClockWitness> witnesses = new HashMap<>();

    WitnessLinks(Front front, World world) {
        this.front = front;
        this.world = world;
    }

    ClockWitness link(ReplicaHost replica) {
        return witnesses.computeIfAbsent(replica, this::open);
    }

    private void ping(ReplicaHost replica) {
        this.<String, String>call(replica, "ping", (_, back) -> back.accept("pong"), _ -> {});
    }

    /** The handler runs on the replica, and is given a way to reply. */
    <Q, A> void call(ReplicaHost replica, Q query, BiConsumer<Q, Consumer<A>> handler, Consumer<A> onReply) {
        record Reply<R>(R answer, long reading) {}
        Host host = front.host;
        ClockWitness witness = link(replica);
        long question = front.poller.question(witness, host.clock());
        var back = world.network.<Reply<A>>link(replica, host, reply -> {
            onReply.accept(reply.answer());
            front.poller.witnessed(witness, question, reply.reading(), host.clock());
        });
        world.network
                .<Q>link(
                        host,
                        replica,
                        asked -> handler.accept(asked, answer -> back.send(new Reply<>(answer, replica.clock()))))
                .send(query);
    }

    private ClockWitness open(ReplicaHost replica) {
        ClockWitness witness =
                new ClockWitness(replica.clockId.machine(), () -> front.host.after(0, () -> ping(replica)));
        if (world.setup.leases() && replica.isAlive()) {
            front.poller.addWitness(witness);
            replica.onDeath(() -> front.host.after(0, () -> front.poller.removeWitness(witness)));
        }
        return witness;
    }
}
