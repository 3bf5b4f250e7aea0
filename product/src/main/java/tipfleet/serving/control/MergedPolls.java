package tipfleet.serving.control;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import tipfleet.protocol.poll.MergedProof;
import tipfleet.protocol.poll.Mergers;
import tipfleet.protocol.poll.Poll;
import tipfleet.protocol.poll.PollMerger;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.runtime.control.PollServices;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Metrics;
import tipfleet.runtime.os.MonotonicClock;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.http.ProtocolSwitch;
import tipfleet.serving.http.Upgrade;

/**
 * Links a front to its merger, while the nodes ask for that. On a replica's query port it also merges other fronts' polls. Its state
 * belongs to the polling loop, and any thread may call it.
 */
public final class MergedPolls implements Upgrade, AutoCloseable {
    private final Network network;
    private final TipPolls polls;
    private final EventLoop loop;
    private final Mergers mergers;
    private final UpgradeDialer<Poll, MergedProof> dialer;
    private final PollMerger merger = new PollMerger();
    private Roster roster = Roster.EMPTY;
    private final AtomicInteger fronts = new AtomicInteger();
    private final LongAdder merged = new LongAdder();
    private boolean closed;

    public MergedPolls(Network network, TipPolls polls, Role role, String name) {
        this.network = network;
        this.polls = polls;
        loop = polls.loop();
        dialer = new UpgradeDialer<>(network, loop, PollServices.TO_MERGER, polls::mergerLink);
        mergers = new Mergers(role.toString(), name, network.zone());
        polls.onResult(() -> merger.decided(polls.latest(), polls.spacingNanos()));
        polls.onMergersChanged(() -> change(() -> {}));
    }

    public void describeIn(PrometheusRegistry metrics) {
        Metrics.gauge(metrics, "tipfleet_replica_merged_fronts", "Fronts that poll through this replica.", fronts::get);
        Metrics.counter(metrics, "tipfleet_replica_merged_polls_total", "Their polls.", merged::sum);
    }

    public void rosterChanged(Roster newest) {
        change(() -> roster = newest);
    }

    @Override
    public String protocol() {
        return PollServices.TO_MERGER.name();
    }

    /** The link moves to the polling loop, so that no query delays a poll. */
    @Override
    public void take(Channel channel, HttpRequest request, Backend backend) {
        ProtocolSwitch.acceptOn(loop, channel, network, PollServices.TO_MERGER.handledBy(new Fronts()));
    }

    @Override
    public void close() {
        change(() -> closed = true);
    }

    private void change(Runnable change) {
        Loops.offer(loop, Lifecycle.orCrash(() -> {
            change.run();
            dial();
        }));
    }

    /** A merger asks the nodes itself, so no poll takes a third hop. */
    private void dial() {
        RosterEntry chosen = closed || fronts.get() > 0 ? null : mergers.choose(roster, polls.mergers());
        dialer.switchTo(chosen == null ? null : chosen.addresses().queries());
    }

    private final class Fronts implements LinkHandler<Poll, MergedProof> {
        @Override
        public void opened(Link<MergedProof> link) {
            change(fronts::incrementAndGet);
        }

        @Override
        public void received(Link<MergedProof> link, Poll poll) {
            merged.increment();
            merger.polled(link::send, poll, polls.ticket(), MonotonicClock.nanos());
        }

        @Override
        public void closed(Link<MergedProof> link) {
            change(fronts::decrementAndGet);
        }
    }
}
