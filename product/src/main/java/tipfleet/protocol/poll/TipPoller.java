package tipfleet.protocol.poll;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import tipfleet.protocol.Timing;

/**
 * Proves the tip to a front's requests. One poll serves every request that arrived before it, and needs no clock.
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
 * <p>A poll goes to a bare majority, since its packets are most of its cost. The other nodes are asked when those differ or one is late.
 *
 * <p>A front that is linked to a {@link PollMerger} sends its polls there. It asks the nodes too once that one is late.
 *
 * <p>Calls must not overlap. After each, the host arranges a {@link #tick} at {@link #nextDeadlineNanos}.
 */
public final class TipPoller {
    /** Long enough to ride out a stall or an election, and short enough to leave the client time for another front. */
    public static final long MAX_WAIT = 700 * Timing.MILLISECOND;

    /** A node gets this long before another is asked in its place, and a poll that proves nothing is repeated. */
    private static final long PATIENCE = 3 * Timing.MILLISECOND;

    /**
     * Longer than a node's usual stall, or every front would go round its merger at once. If they do, the nodes ask for a wide spacing,
     * which slows the mergers too. So twice the merger's spacing is added, or the fronts would never come back.
     */
    static final long MERGER_PATIENCE = 20 * Timing.MILLISECOND;

    /** A poll leaves at once if none is out, and otherwise this long after the last. */
    private static final long OVERLAP = Timing.MILLISECOND;

    /** Leaves a request time for a second poll, as it needs when the tip moves. */
    static final long MOST_SPACING = MAX_WAIT / 4;

    /** What a poller asks of its host. No method may block, or call the poller before returning. */
    public interface Host {
        /** Requests that arrive from now on need a later number than this. Every thread must see that on return. */
        void pollBegins(long poll);

        void ask(String node, Poll poll);

        void askMerger(Poll poll);

        /** Each result covers more tickets than the last. */
        void decided(PollResult result);
    }

    private record Waiting(long ticket, long since) {}

    private final Host host;
    private final List<PolledNode> nodes;
    private final PolledNode merger = new PolledNode("merger");
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private List<AgreeingNodes> majorities = List.of();
    private long spacing;
    private long mergerSpacing;
    private long leastSpacing;
    private Poll poll = new Poll(0);
    private long polledAt = Timing.LONG_AGO;

    private long decided;
    private long deadline = Timing.NEVER;

    public TipPoller(Collection<String> nodeNames, Host host) {
        this.host = host;
        this.nodes = nodeNames.stream().map(PolledNode::new).toList();
    }

    /** The ticket of a request that arrives now. */
    public long ticket() {
        return poll.number() + 1;
    }

    /**
     * Some request has this ticket. A result will cover it within {@link #MAX_WAIT}, if none has yet. Nothing is sent before
     * the next tick, so that requests which are read together share a poll.
     */
    public void want(long ticket, long now) {
        if (ticket > wanted()) {
            waiting.add(new Waiting(ticket, now));
        }
        deadline = Math.min(deadline, nextPollAt());
    }

    public void linkChanged(String node, boolean open, long now) {
        named(node).linkChanged(open);
        tick(now);
    }

    public void mergerLinkChanged(boolean open, long now) {
        merger.linkChanged(open);
        tick(now);
    }

    /** The reply must be to a poll of this poller, and not to one of an earlier process at the same address. */
    public void replied(String node, long to, PollReply reply, long now) {
        if (named(node).replied(to, reply, now)) {
            majorities = AgreeingNodes.among(nodes);
        }
        for (AgreeingNodes majority : majorities) {
            decide(new PollResult(majority.poll(), majority.tip()));
        }
        tick(now);
    }

    /** The same holds for a merger's. */
    public void merged(MergedProof proof, long now) {
        merger.replied(proof.poll(), PollReply.SILENT, now);
        mergerSpacing = proof.spacingNanos();
        decide(new PollResult(proof.poll(), proof.tip()));
        tick(now);
    }

    public void tick(long now) {
        long mergerPatience = MERGER_PATIENCE + 2 * mergerSpacing;
        boolean mergerSuffices = merger.isPrompt(mergerPatience, now)
                && !(isPolling() && now - waiting.getFirst().since() >= mergerPatience);
        spacing = mergerSuffices ? mergerSpacing : Math.min(MOST_SPACING, nodesSpacing(now));
        spacing = Math.max(spacing, leastSpacing);
        if (now >= nextPollAt()) {
            polledAt = now;
            poll = new Poll(poll.number() + 1);
            host.pollBegins(poll.number());
        }
        // A ticket is refused only once its poll has begun, or later requests would be handed the same refusal.
        while (isPolling() && now >= waiting.getFirst().since() + MAX_WAIT) {
            decide(new PollResult(waiting.getFirst().ticket(), null));
        }
        if (isPolling() && merger.mayAsk(poll.number(), now)) {
            merger.asked(poll.number(), now);
            host.askMerger(poll);
        }
        if (isPolling() && !mergerSuffices) {
            askNodes(now);
        }
        deadline = nextPollAt();
        long patience = mergerSuffices ? mergerPatience : nodePatience();
        if (isPolling() && now < polledAt + patience) {
            deadline = Math.min(deadline, polledAt + patience);
        }
    }

    /** From the next tick on, keeps polls this far apart even if the nodes would take more. */
    public void spaceAtLeast(long nanos) {
        leastSpacing = nanos;
    }

    /** How far apart it keeps its polls now. */
    public long spacingNanos() {
        return spacing;
    }

    public long nextDeadlineNanos() {
        return deadline;
    }

    private long wanted() {
        return waiting.isEmpty() ? decided : waiting.getLast().ticket();
    }

    private boolean isPolling() {
        return !waiting.isEmpty() && waiting.getFirst().ticket() <= poll.number();
    }

    private long nextPollAt() {
        if (waiting.isEmpty()) {
            return Timing.NEVER;
        } else if (!isPolling()) {
            return polledAt + spacing;
        }
        return polledAt + Math.max(spacing, wanted() > poll.number() ? OVERLAP : PATIENCE);
    }

    /** A front that can wait that long for its next poll can wait as long for a node, before it spends packets on the others. */
    private long nodePatience() {
        return Math.max(PATIENCE, leastSpacing);
    }

    private long nodesSpacing(long now) {
        long widest = 0;
        for (PolledNode node : chooseNodes(now)) {
            widest = Math.max(widest, node.wantedSpacing(poll.number()));
        }
        return widest;
    }

    private void askNodes(long now) {
        for (PolledNode node : chooseNodes(now)) {
            if (node.mayAsk(poll.number(), now)) {
                node.asked(poll.number(), now);
                host.ask(node.name, poll);
            }
        }
    }

    /** The quickest majority that agrees and is prompt, or all the nodes if there is none. */
    private List<PolledNode> chooseNodes(long now) {
        List<PolledNode> chosen = nodes;
        long least = Timing.NEVER;
        for (AgreeingNodes majority : majorities) {
            long slowest = 0;
            for (PolledNode node : majority.nodes()) {
                slowest = Math.max(slowest, costOfAsking(node, now));
            }
            if (slowest < least) {
                least = slowest;
                chosen = majority.nodes();
            }
        }
        return chosen;
    }

    /** The leader has other work, so it replaces only a follower that is much slower. */
    private long costOfAsking(PolledNode node, long now) {
        if (!node.isPrompt(nodePatience(), now)) {
            return Timing.NEVER;
        }
        return node.wasAsked(poll.number()) ? 0 : 1 + node.roundTripNanos() + (node.leads() ? PATIENCE : 0);
    }

    private void decide(PollResult result) {
        if (result.covers(decided + 1)) {
            decided = result.poll();
            while (!waiting.isEmpty() && result.covers(waiting.getFirst().ticket())) {
                waiting.removeFirst();
            }
            host.decided(result);
        }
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
