package tipfleet.coordinator.node;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.net.Network;
import tipfleet.serving.control.MergedPolls;

/** A gateway's or a replica's real polls over real links, with nothing to answer. */
public final class HollowFront implements AutoCloseable {
    private record Request(long ticket, Consumer<TipId> proved) {}

    public final MergedPolls merged;
    public final EventLoop loop;

    final TipPolls polls;
    private final Queue<Request> waiting = new ArrayDeque<>();

    public HollowFront(Role role, String name, Network network, EventLoop loop, Seats seats) {
        this.loop = loop;
        polls = role == Role.GATEWAY ? TipPolls.start(network, loop, seats) : TipPolls.ofReplica(network, loop, seats);
        merged = new MergedPolls(network, polls, role, name);
        polls.onResult(() -> {
            while (!waiting.isEmpty() && polls.latest().covers(waiting.element().ticket())) {
                waiting.remove().proved().accept(polls.latest().tip());
            }
        });
    }

    /** Only for the loop. The callback gets null for a refusal. */
    public void request(Consumer<TipId> proved) {
        waiting.add(new Request(polls.ticket(), proved));
    }

    @Override
    public void close() {
        merged.close();
        polls.close();
    }
}
