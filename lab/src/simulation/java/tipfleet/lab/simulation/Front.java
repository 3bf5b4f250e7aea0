package tipfleet.lab.simulation;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.poll.LeaseGrantor;
import tipfleet.protocol.poll.Poll;
import tipfleet.protocol.poll.PollReceipt;
import tipfleet.protocol.poll.PollReply;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipPoller;

/** A process's poller, with its links to the coordinator nodes and the requests that wait for it. */
final class Front implements TipPoller.Host {
    private record Waiting(long ticket, Consumer<PollResult> callback) {}

    final Host host;
    final TipPoller poller;

    private final SimulatedLinks network;
    private final Map<String, Outbox<Poll>> links = new HashMap<>();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private PollResult latest = PollResult.NONE;

    Front(Host host, World world) {
        this.host = host;
        network = world.network;
        poller = new TipPoller(
                IntStream.range(0, world.setup.coordinators())
                        .mapToObj(SimulatedCoordinator::nameOf)
                        .toList(),
                host.clockId.machine(),
                this);
    }

    void connect(SimulatedCoordinator node) {
        record Reply(PollReceipt receipt, PollReply reply) {}
        Outbox<Reply> down = network.link(node, host, given -> {
            poller.replied(node.name, given.receipt(), given.reply(), host.clock());
            if (host instanceof SimulatedCoordinator self) {
                self.grantor.heardClock(node.name, given.reply().clock(), given.receipt(), host.clock());
            }
        });
        Outbox<Long> recalls = network.link(node, host, rank -> poller.recalled(rank, host.clock()));
        Outbox<Poll> up = network.link(host, node, poll -> {
            LeaseGrantor.Decision decision = node.grantor.polled(recalls, poll, node.clock());
            down.send(new Reply(
                    decision.receipt(),
                    new PollReply(decision.answer(), node.leads(), node.pollSpacing, node.clockId)));
        });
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
    public void ask(String node, Poll poll) {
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
