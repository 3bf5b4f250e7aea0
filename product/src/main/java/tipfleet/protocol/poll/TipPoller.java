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
 * <p>A front that has a {@link ClockWitness} also asks for a {@link TipLease} with each poll. Under the lease, a question to any
 * witness does what a poll would, and the two are numbered in one series. Requests go back to polls while the tip changes,
 * and when no witness has replied within {@link #PATIENCE}.
 *
 * <p>Calls must not overlap. After each, the host arranges a {@link #tick} at {@link #nextDeadlineNanos}.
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
        /** Requests that arrive from now on need a later number than this. Every thread must see that on return. */
        void pollBegins(long poll);

        void ask(String node, Poll poll);

        /** Each result covers more tickets than the last. */
        void decided(PollResult result);
    }

    private record Waiting(long ticket, long since) {}

    private final Host host;
    private final List<PolledNode> nodes;
    private final LeaseHolder lease;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private List<AgreeingNodes> majorities = List.of();
    private long spacing = LEAST_SPACING;

    /** The number of the last poll or question. */
    private long sent;

    private Poll poll = new Poll(0, null);
    private long polledAt = Timing.LONG_AGO;
    private long questionedAt = Timing.LONG_AGO;
    private long decided;
    private long deadline = Timing.NEVER;

    public TipPoller(Collection<String> nodeNames, long machine, Host host) {
        this.host = host;
        this.nodes = nodeNames.stream().map(PolledNode::new).toList();
        this.lease = new LeaseHolder(machine, PATIENCE);
    }

    /** The ticket of a request that arrives now. */
    public long ticket() {
        return sent + 1;
    }

    /**
     * Some request has this ticket. A result will cover it within {@link #MAX_WAIT}, if none has yet. Nothing is sent before
     * the next tick, since the request's own call to a replica may bring its proof.
     */
    public void want(long ticket, long now) {
        if (ticket > wanted()) {
            waiting.add(new Waiting(ticket, now));
        }
        lease.requestArrived(now);
        deadline = Math.min(deadline, Math.min(nextPollAt(now), nextQuestionAt(now)));
    }

    public void linkChanged(String node, boolean open, long now) {
        named(node).linkChanged(open);
        tick(now);
    }

    /** The reply must be to a poll of this poller, and not to one of an earlier process at the same address. */
    public void replied(String node, PollReceipt receipt, PollReply reply, long now) {
        if (named(node).replied(receipt, reply, now)) {
            majorities = AgreeingNodes.among(nodes);
        }
        boolean needsLeader = !followersSuffice(now);
        spacing = LEAST_SPACING;
        for (PolledNode each : nodes) {
            spacing = Math.max(spacing, each.leads() && !needsLeader ? 0 : each.wantedSpacing(poll.number()));
        }
        spacing = Math.min(spacing, MOST_SPACING);
        for (AgreeingNodes majority : majorities) {
            lease.agreed(majority);
            decide(new PollResult(majority.poll(), majority.tip()));
        }
        tick(now);
    }

    /** A node wants its lease on the tip of this rank back. */
    public void recalled(long rank, long now) {
        lease.recalled(rank);
        tick(now);
    }

    /** The front is about to stop. It gives up its lease, so that no tip waits for that to be counted out, and takes no other. */
    public void leave(long now) {
        recalled(Long.MAX_VALUE, now);
    }

    public void addWitness(ClockWitness witness) {
        lease.add(witness);
    }

    public void removeWitness(ClockWitness witness) {
        lease.remove(witness);
    }

    /** Numbers a message that is about to go to a witness. It sends nothing, and brings no deadline forward. */
    public long question(ClockWitness to, long now) {
        if (lease.isPromising(to, now)) {
            questionedAt = now;
            host.pollBegins(++sent);
        }
        return sent;
    }

    /** The witness read its clock after it had received that question. It sends nothing, and brings no deadline forward. */
    public void witnessed(ClockWitness from, long question, long reading, long now) {
        TipId tip = lease.heard(from, reading, poll.number(), now);
        if (tip != null) {
            decide(new PollResult(question, tip, true));
        }
    }

    public void tick(long now) {
        boolean renews = now >= lease.nextRenewalAt(spacing);
        if (renews || now >= nextPollAt(now)) {
            polledAt = now;
            host.pollBegins(++sent);
            poll = new Poll(sent, lease.request(now));
        }
        if (now >= nextQuestionAt(now)) {
            questionedAt = now;
            lease.askWitness(now);
        }
        // A ticket is refused only once its poll has begun, or later requests would be handed the same refusal.
        while (isPolling() && now >= waiting.getFirst().since() + MAX_WAIT) {
            decide(new PollResult(waiting.getFirst().ticket(), null));
        }
        if (renews || isPolling()) {
            ask(renews, now);
        }
        deadline = Math.min(lease.nextRenewalAt(spacing), Math.min(nextPollAt(now), nextQuestionAt(now)));
        if (isPolling() && now < polledAt + PATIENCE) {
            deadline = Math.min(deadline, polledAt + PATIENCE);
        }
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

    private long nextPollAt(long now) {
        if (waiting.isEmpty()) {
            return Timing.NEVER;
        }
        long at = polledAt + (wanted() > poll.number() ? spacing : Math.max(spacing, PATIENCE));
        return lease.isUsable(now) ? Math.max(at, waiting.getFirst().since() + PATIENCE) : at;
    }

    private long nextQuestionAt(long now) {
        return wanted() > sent && lease.isUsable(now) ? questionedAt + LEAST_SPACING : Timing.NEVER;
    }

    /** While the nodes have room, all are asked. A proof then takes the second reply of three, which hides one node's stall. */
    private void ask(boolean all, long now) {
        boolean spareLeader = !all && spacing > LEAST_SPACING && followersSuffice(now);
        for (PolledNode node : nodes) {
            if (node.mayAsk(poll.number(), now) && !(spareLeader && node.leads())) {
                node.asked(poll.number(), now);
                host.ask(node.name, poll);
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
