package tipfleet.protocol.poll;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;

/**
 * A front's polls. It polls only while some request waits, and one poll serves every request that arrived before it.
 * The clock decides when to ask and when to give up, and never which tip is proved.
 *
 * <pre>
 *   poll 7 sent     request arrives     7 proves T0     poll 8 sent     8 proves T1
 *        |----------------|------------------|---------------|---------------|
 *                     ticket 8
 * </pre>
 *
 * <p>The request must wait for poll 8. The nodes may have answered poll 7 before T1 started, and the client may have
 * had T1 from another front before it sent the request.
 *
 * <p>One thread calls every method, and then arranges a {@link #tick} at {@link #nextDeadlineNanos}.
 */
public final class TipPoller {
    /** Long enough to ride out a stall or an election, and short enough to leave the client time for another front. */
    public static final long MAX_WAIT = 700 * Timing.MILLISECOND;

    /** Busy followers get this long before the leader is asked too, and a poll that proves nothing is repeated. */
    private static final long PATIENCE = 3 * Timing.MILLISECOND;

    /** Each poll costs the front two writes and two reads, however few requests share it. */
    private static final long LEAST_SPACING = Timing.MILLISECOND;

    /** Leaves a request time for a second poll, as it needs when the tip moves. */
    private static final long MOST_SPACING = MAX_WAIT / 4;

    /** What a poller asks of its host. No method may block, or call the poller before returning. */
    public interface Host {
        /** Requests that arrive from now on need a later poll than this. Every thread must see that on return. */
        void pollBegins(long poll);

        void ask(String node, long poll);

        /** Each result covers more tickets than the last. */
        void decided(PollResult result);
    }

    private record Waiting(long ticket, long since) {}

    private final Host host;
    private final List<PolledNode> nodes;
    private final Deque<Waiting> waiting = new ArrayDeque<>();

    private List<AgreeingNodes> majorities = List.of();
    private long spacing = LEAST_SPACING;
    private long sent;
    private long sentAt = Timing.LONG_AGO;
    private long decided;
    private long deadline = Timing.NEVER;

    public TipPoller(Collection<String> nodeNames, Host host) {
        this.host = host;
        this.nodes = nodeNames.stream().map(PolledNode::new).toList();
    }

    /** The ticket of a request that arrives now. */
    public long ticket() {
        return sent + 1;
    }

    /** Some request has this ticket. A result will cover it within {@link #MAX_WAIT}, if none has yet. */
    public void want(long ticket, long now) {
        if (ticket > wanted()) {
            waiting.add(new Waiting(ticket, now));
        }
        tick(now);
    }

    public void linkChanged(String node, boolean open, long now) {
        named(node).linkChanged(open);
        tick(now);
    }

    /** The reply must be to a poll of this poller, and not to one of an earlier process at the same address. */
    public void replied(String node, long poll, PollReply reply, long now) {
        if (named(node).replied(poll, reply, now)) {
            majorities = AgreeingNodes.among(nodes);
        }
        boolean needsLeader = !followersSuffice(now);
        spacing = LEAST_SPACING;
        for (PolledNode each : nodes) {
            spacing = Math.max(spacing, each.leads() && !needsLeader ? 0 : each.wantedSpacing(sent));
        }
        spacing = Math.min(spacing, MOST_SPACING);
        for (AgreeingNodes majority : majorities) {
            decide(majority.poll(), majority.tip());
        }
        tick(now);
    }

    public void tick(long now) {
        if (!waiting.isEmpty() && now >= nextPollAt()) {
            sentAt = now;
            host.pollBegins(++sent);
        }
        // A ticket is refused only once its poll has begun, or later requests would be handed the same refusal.
        while (!waiting.isEmpty()
                && waiting.getFirst().ticket() <= sent
                && now >= waiting.getFirst().since() + MAX_WAIT) {
            decide(waiting.getFirst().ticket(), null);
        }
        if (waiting.isEmpty()) {
            deadline = Timing.NEVER;
            return;
        }
        deadline = nextPollAt();
        if (waiting.getFirst().ticket() <= sent) {
            ask(now);
            deadline = now < sentAt + PATIENCE ? Math.min(deadline, sentAt + PATIENCE) : deadline;
        }
    }

    public long nextDeadlineNanos() {
        return deadline;
    }

    private long wanted() {
        return waiting.isEmpty() ? decided : waiting.getLast().ticket();
    }

    private long nextPollAt() {
        return sentAt + (wanted() > sent ? spacing : Math.max(spacing, PATIENCE));
    }

    /** While the nodes have room, all are asked. A proof then takes the second reply of three, which hides one node's stall. */
    private void ask(long now) {
        boolean spareLeader = spacing > LEAST_SPACING && followersSuffice(now);
        for (PolledNode node : nodes) {
            if (node.mayAsk(sent, now) && !(spareLeader && node.leads())) {
                node.asked(sent, now);
                host.ask(node.name, sent);
            }
        }
    }

    private boolean followersSuffice(long now) {
        for (AgreeingNodes majority : majorities) {
            if (majority.arePromptFollowers(PATIENCE, now)) {
                return true;
            }
        }
        return false;
    }

    private void decide(long poll, @Nullable TipId tip) {
        if (poll <= decided) {
            return;
        }
        decided = poll;
        while (!waiting.isEmpty() && waiting.getFirst().ticket() <= poll) {
            waiting.removeFirst();
        }
        host.decided(new PollResult(poll, tip));
    }

    private PolledNode named(String name) {
        for (PolledNode node : nodes) {
            if (node.name.equals(name)) {
                return node;
            }
        }
        throw new IllegalArgumentException("no coordinator node is called " + name);
    }
}
