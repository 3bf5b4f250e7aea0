package tipfleet.lab.simulation;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.poll.PollReply;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipPoller;

/** A process's poller, with its links to the coordinator nodes and the requests that wait for it. */
final class Front implements TipPoller.Host {
    private record Waiting(long ticket, Consumer<PollResult> callback) {}

    final Host host;

    private final SimulatedLinks network;
    private final TipPoller poller;
    private final Map<String, Outbox<Long>> links = new HashMap<>();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private PollResult latest = PollResult.NONE;

    Front(Host host, World world) {
        this.host = host;
        network = world.network;
        poller = new TipPoller(
                IntStream.range(0, world.setup.coordinators())
                        .mapToObj(SimulatedCoordinator::nameOf)
                        .toList(),
                this);
    }

    void connect(SimulatedCoordinator node) {
        record Reply(long poll, PollReply reply) {}
        Outbox<Reply> down =
                network.link(node, host, reply -> poller.replied(node.name, reply.poll(), reply.reply(), host.clock()));
        Outbox<Long> up = network.link(host, node, poll -> down.send(new Reply(poll, node.pollReply())));
        host.run(() -> {
            links.put(node.name, up);
            poller.linkChanged(node.name, true, host.clock());
        });
    }

    /** For a request that arrives now. */
    void poll(Consumer<PollResult> callback) {
        long ticket = poller.ticket();
        waiting.add(new Waiting(ticket, callback));
        poller.want(ticket, host.clock());
    }

    PollResult latest() {
        return latest;
    }

    long deadline() {
        return poller.nextDeadlineNanos();
    }

    void tick() {
        poller.tick(host.clock());
    }

    @Override
    public void pollBegins(long poll) {}

    @Override
    public void ask(String node, long poll) {
        links.get(node).send(poll);
    }

    @Override
    public void decided(PollResult result) {
        latest = result;
        while (!waiting.isEmpty() && result.covers(waiting.element().ticket())) {
            Consumer<PollResult> callback = waiting.remove().callback();
            host.after(0, () -> callback.accept(result));
        }
    }
}
