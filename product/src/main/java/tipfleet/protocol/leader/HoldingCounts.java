package tipfleet.protocol.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Registered;

/** Who holds what, in a form whose questions cost the same at any size of fleet. Answers are orders, or 0. */
final class HoldingCounts {
    private final Policy policy;
    private final Replay log;
    private final Feeds feeds;
    private final Map<Member, Count> counted = new HashMap<>();
    private final Tally serving = new Tally();
    /** The serving and the benched. Counting the benched keeps the fleet from being halved again and again. */
    private final Tally fleet = new Tally();

    private final Tally live = new Tally();

    /** Those that have a replica in {@link #fleet}. */
    private final Map<String, ZoneCounts> zones = new TreeMap<>();

    private int complete;

    private record ZoneCounts(Tally serving, Tally fleet) {}

    private record Count(String zone, ReplicaState state, boolean drained, long progress, boolean complete) {}

    HoldingCounts(Policy policy, Replay log, Feeds feeds) {
        this.feeds = feeds;
        this.policy = policy;
        this.log = log;
    }

    /** Must follow every change to the member's state or holdings, and every fork. */
    void recount(Member member, long lastFork) {
        if (member.state == ReplicaState.GONE) {
            add(counted.remove(member), -1);
            return;
        }
        boolean isComplete = member.holdings != null && member.holdings.complete() && !member.holdings.released();
        Count count = new Count(member.zone(), member.state, member.drained, member.progress(lastFork), isComplete);
        Count old = counted.put(member, count);
        if (!count.equals(old)) {
            add(old, -1);
            add(count, 1);
        }
    }

    FleetStatus.Copies copies() {
        Registered head = log.chain().head();
        long ofTip = counted.keySet().stream()
                .filter(member -> member.holdsTip(log.tipOrder()))
                .count();
        return head == null
                ? new FleetStatus.Copies(0, 0, 0)
                : new FleetStatus.Copies(
                        log.tipOrder() == 0 ? 0 : (int) ofTip,
                        live.holdersOf(head.order()),
                        feeds.copiesOf(head.block()));
    }

    long heldByAny() {
        return live.heldBy(1);
    }

    /**
     * The newest block that a replica holds and that has two durable copies, as has each ancestor that is not yet served.
     * Copies at feeds and in the archive count, so one surviving replica can carry the tip on.
     */
    long durable() {
        long durable = live.heldBy(2);
        long heldByOne = live.heldBy(1);
        if (heldByOne <= Math.max(durable, log.tipOrder()) || log.chain().isCrossing()) {
            return heldByOne;
        }
        for (Registered entry : log.headBranch()) {
            // A skipped block has its parent's order.
            boolean atTwoReplicas = entry.skipped() ? entry.order() < durable : entry.order() <= durable;
            if (entry.order() > heldByOne || !(atTwoReplicas || entry.served() || feeds.backUp(entry.block()))) {
                break;
            }
            durable = Math.max(durable, entry.order());
        }
        return durable;
    }

    /**
     * The newest block that could be the tip now. With nobody serving that is any durable one, which lets the holders
     * of a successor carry on when the tip's holders are gone.
     */
    long heldByAllServing() {
        return serving.size() == 0 ? durable() : Math.min(durable(), serving.heldBy(serving.size()));
    }

    /** The newest durable block that at least half the fleet holds. */
    long heldByHalf() {
        return Math.min(durable(), fleet.heldBy(Math.ceilDiv(fleet.size(), 2)));
    }

    /** The newest block that could be the tip with no more than a small share benched in all. */
    long heldByAllButFew() {
        return Math.max(heldByAllServing(), Math.min(heldByHalf(), serving.heldBy(fleet.size() - few())));
    }

    /** The same, if a whole zone may be benched too. */
    long heldByAllButFewOutside(@Nullable String zone) {
        ZoneCounts spared = zone == null ? null : zones.get(zone);
        long others = spared == null
                ? 0
                : serving.heldBy(fleet.size() - spared.fleet().size() - few(), spared.serving());
        return Math.max(heldByAllButFew(), Math.min(heldByHalf(), others));
    }

    /** The zone in which more than a few lack a block that could be the tip but for them. */
    @Nullable
    String zoneHoldingBack() {
        long possible = Math.max(log.tipOrder(), heldByAllButFew());
        if (zones.size() < 2 || heldByHalf() <= possible) {
            return null;
        }
        for (Map.Entry<String, ZoneCounts> zone : zones.entrySet()) {
            int lacking =
                    zone.getValue().fleet().size() - zone.getValue().serving().holdersOf(possible + 1);
            if (lacking > few() && heldByAllButFewOutside(zone.getKey()) > possible) {
                return zone.getKey();
            }
        }
        return null;
    }

    /**
     * Whether three fifths of the live replicas serve outside this zone, which is two zones of three, less a few. A fleet has room to
     * lose one zone, so it can spare none while another is away or catching up.
     */
    boolean canSpare(String zone) {
        return 5 * (serving.size() - servingIn(zone)) >= 3 * Math.max(1, live.size());
    }

    boolean manyAreBenchedIn(String zone) {
        return benchedIn(zone) > few();
    }

    /** Whether a copy in the second zone is a second copy of one in the first. In the same zone it is only while no other serves, or, if none serves at all, while no other has a live replica. */
    boolean backsUp(String zone, String second) {
        return !zone.equals(second)
                || (serving.size() > 0
                        ? serving.size() == servingIn(zone)
                        : counted.values().stream()
                                .allMatch(count -> count.zone().equals(zone)));
    }

    /** How long the last few get, given how much longer than the first half the others took. */
    long shortGraceNanos(long spreadNanos) {
        return policy.shortShare() * fleet.size() < 1 ? policy.doubleGraceNanos() : policy.graceNanos(spreadNanos);
    }

    /** Whether more are benched than the fleet can spare, outside a slow zone. Their queries would make the others late in turn. */
    boolean needsTheBenched(@Nullable String slowZone) {
        return fleet.size() - serving.size() - (slowZone == null ? 0 : benchedIn(slowZone)) > few();
    }

    boolean mostAreBenched() {
        return 2 * serving.size() < fleet.size();
    }

    /** Whether some live replica can supply every abandoned block. */
    boolean anyComplete() {
        return complete > 0;
    }

    /** Whether more than half of the live replicas can. */
    boolean mostAreComplete() {
        return 2 * complete > counted.size();
    }

    /** How many the fleet can spare: its share, or one, but never one of two. */
    private int few() {
        return Math.max(fleet.size() > 2 ? 1 : 0, (int) (policy.shortShare() * fleet.size()));
    }

    private int servingIn(String zone) {
        ZoneCounts there = zones.get(zone);
        return there == null ? 0 : there.serving().size();
    }

    private int benchedIn(String zone) {
        ZoneCounts there = zones.get(zone);
        return there == null ? 0 : there.fleet().size() - there.serving().size();
    }

    private void add(@Nullable Count count, int change) {
        if (count == null) {
            return;
        }
        live.add(count.progress(), change);

        complete += count.complete() ? change : 0;
        ZoneCounts zone = zones.computeIfAbsent(count.zone(), _ -> new ZoneCounts(new Tally(), new Tally()));
        if (count.state() != ReplicaState.CATCHING_UP && !count.drained()) {
            fleet.add(count.progress(), change);
            zone.fleet().add(count.progress(), change);
        }
        if (count.state() == ReplicaState.SERVING) {
            serving.add(count.progress(), change);
            zone.serving().add(count.progress(), change);
        }
        if (zone.fleet().size() + zone.serving().size() == 0) {
            zones.remove(count.zone());
        }
    }
}
