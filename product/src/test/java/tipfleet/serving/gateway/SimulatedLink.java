package tipfleet.serving.gateway;

import static tipfleet.protocol.Timing.MILLISECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Status;
import tipfleet.serving.gateway.SimulatedFleet.SimulatedGateway;
import tipfleet.serving.link.CallLink;
import tipfleet.serving.link.LinkClock;
import tipfleet.serving.link.LinkWindow;
import tipfleet.serving.link.WindowSizer;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** Both ends of a link, on the product's {@link LinkClock}. Its gateway meets a call's needs at the key's owner and at the archive. */
final class SimulatedLink implements CallLink {
    /** After this, a search that has no reply is left to the archive. */
    private static final long SEARCH_PATIENCE_NANOS = 100 * MILLISECOND;

    private static final long SIGN_OF_LIFE_NANOS = 20 * MILLISECOND;
    private static final long REDIAL_NANOS = 2000 * MILLISECOND;
    private static final Answer ANSWER = new Answer(Status.OK, ByteBuffer.allocate(0));

    /** The first attempts, hedges and retries that it has carried. */
    int sentCalls;

    int searches;

    /** A part of a frame: what it costs the replica, and what the gateway does once the reply has come. */
    private record Item(boolean isCall, long nanos, Runnable replied) {}

    private final SimulatedFleet fleet;
    private final SimulatedGateway gateway;
    private final SimulatedReplica replica;
    private final Endpoint endpoint;
    private final Runnable heard;
    private final boolean crossesZones;
    private final long oneWayNanos;
    private final LinkClock clock;
    private final WindowSizer.Account account;
    private final Map<Integer, Caller> callers = new HashMap<>();
    private List<Item> next = new ArrayList<>();
    private LinkWindow window = LinkWindow.FIRST;
    private boolean ready;
    private boolean turnWanted;
    private boolean turnScheduled;
    private long replies;

    SimulatedLink(
            SimulatedFleet fleet,
            SimulatedGateway gateway,
            SimulatedReplica replica,
            Endpoint endpoint,
            Runnable heard) {
        this.fleet = fleet;
        this.gateway = gateway;
        this.replica = replica;
        this.endpoint = endpoint;
        this.heard = heard;
        crossesZones = !replica.id.startsWith(gateway.zone);
        oneWayNanos = crossesZones ? MILLISECOND : MILLISECOND / 4;
        clock = new LinkClock(gateway.slots, fleet.nowNanos);
        account = replica.windows.open();
        wantTurn();
    }

    @Override
    public int send(TipId tip, Call call, Caller caller, long nowNanos) {
        int id = ++sentCalls;
        callers.put(id, caller);
        replica.calls++;
        replica.callsFromOtherZones += crossesZones ? 1 : 0;
        if (replica.damaged) {
            add(new Item(true, 0, () -> end(id, refused -> refused.refused(Refusals.DAMAGED))));
            return id;
        }
        int shard = gateway.forwarder.shardOf(call);
        boolean old = shard != ReplicaChooser.NO_SHARD && fleet.random.nextDouble() < SimulatedReplica.OLD_SHARE;
        List<String> owners = old ? gateway.share().owners().of(shard) : List.of(replica.id);
        boolean own = owners.contains(replica.id);
        long archiveNanos = fleet.random.nextDouble() < SimulatedReplica.ARCHIVE_SHARE ? fleet.archiveNanos : 0;
        add(new Item(true, SimulatedReplica.CALL_NANOS + (old && own ? SimulatedReplica.SEARCH_NANOS : 0), () -> {
            if (own && archiveNanos == 0) {
                answer(id);
            } else if (callers.containsKey(id)) {
                caller.waitsElsewhere();
                caller.meeting(true);
                Runnable supply = () -> fleet.after(archiveNanos, () -> supply(id));
                if (own) {
                    supply.run();
                } else {
                    askOwner(owners, supply);
                }
            }
        }));
        return id;
    }

    private void askOwner(List<String> owners, Runnable found) {
        List<String> ordered = gateway.owners.inOrder(owners, replica.id);
        boolean[] done = {false};
        Runnable once = () -> {
            if (!done[0]) {
                done[0] = true;
                found.run();
            }
        };
        fleet.after(fleet.archiveNanos + (ordered.isEmpty() ? 0 : SEARCH_PATIENCE_NANOS), once);
        if (!ordered.isEmpty()) {
            SimulatedLink owner = gateway.links.get(ordered.getFirst());
            owner.searches++;
            owner.add(new Item(false, SimulatedReplica.SEARCH_NANOS, once));
        }
    }

    private void supply(int id) {
        if (callers.containsKey(id)) {
            callers.get(id).meeting(false);
            Refused why = fleet.needsFail ? Refusals.NEEDS_UNMET : Refusals.NO_HISTORY;
            Runnable refuse = () -> end(id, caller -> caller.refused(why));
            add(new Item(
                    false,
                    SimulatedReplica.RERUN_NANOS,
                    fleet.needsFail || replica.cutOff ? refuse : () -> answer(id)));
        }
    }

    private void answer(int id) {
        end(id, caller -> caller.answered(false, ANSWER));
    }

    private void end(int id, Consumer<Caller> tell) {
        Caller caller = callers.remove(id);
        if (caller != null) {
            tell.accept(caller);
        }
    }

    private void add(Item item) {
        next.add(item);
        wantTurn();
    }

    private void wantTurn() {
        turnWanted = true;
        scheduleTurn();
    }

    private void scheduleTurn() {
        if (turnWanted && !turnScheduled && !clock.isInFlight()) {
            turnScheduled = true;
            fleet.after(clock.nanosUntilTurn(fleet.nowNanos), this::takeTurn);
        }
    }

    private void takeTurn() {
        List<Item> frame = next;
        next = new ArrayList<>();
        turnScheduled = false;
        turnWanted = false;
        clock.sent(fleet.nowNanos);
        long nanos = SimulatedReplica.FRAME_NANOS
                + frame.stream().mapToLong(Item::nanos).sum();
        long calledNanos =
                frame.stream().filter(Item::isCall).mapToLong(Item::nanos).sum();
        long seenNanos = (long) (SimulatedReplica.SEEN_SHARE * calledNanos);
        fleet.after(
                oneWayNanos,
                () -> replica.whenRunning(() -> {
                    showLife(replies);
                    replica.work(nanos - seenNanos, () -> serve(frame, seenNanos));
                }));
    }

    /** Only now does the replica count the frame's calls. */
    private void serve(List<Item> frame, long nanos) {
        long arrivedNanos = fleet.nowNanos;
        long turnNanos = replica.bookSlot();
        List<Item> calls = frame.stream().filter(Item::isCall).toList();
        calls.forEach(_ -> account.received());
        replica.workNext(nanos, () -> {
            replies++;
            calls.forEach(_ -> account.settle());
            LinkWindow told = account.window();
            long waitNanos = Math.max(0, turnNanos - fleet.nowNanos);
            long heldNanos = fleet.nowNanos - arrivedNanos;
            fleet.after(oneWayNanos, () -> {
                clock.heard(fleet.nowNanos);
                clock.receipt(waitNanos, heldNanos);
                clock.setFull(replica.isFull());
                window = told;
                ready = true;
                frame.forEach(item -> item.replied().run());
                heard.run();
                scheduleTurn();
            });
        });
    }

    private void showLife(long untilAfterReplies) {
        fleet.after(SIGN_OF_LIFE_NANOS, () -> {
            if (replies == untilAfterReplies) {
                if (!replica.isPaused()) {
                    clock.heard(fleet.nowNanos);
                }
                showLife(untilAfterReplies);
            }
        });
    }

    @Override
    public void cancel(int id) {
        callers.remove(id);
    }

    @Override
    public void check(long nowNanos) {
        ready &= clock.silenceNanos(nowNanos) < REDIAL_NANOS;
        if (clock.needsBeat(outstanding() > 0, nowNanos)) {
            wantTurn();
        }
    }

    @Override
    public long silenceNanos(long nowNanos) {
        return clock.silenceNanos(nowNanos);
    }

    @Override
    public long delayNanos(long nowNanos) {
        return clock.delayNanos(nowNanos);
    }

    @Override
    public boolean isFull() {
        return clock.isFull();
    }

    @Override
    public int window() {
        return clock.room(window);
    }

    @Override
    public int unsettled() {
        return sentCalls - window.settled();
    }

    @Override
    public int outstanding() {
        return callers.size();
    }

    @Override
    public Endpoint endpoint() {
        return endpoint;
    }

    @Override
    public String replicaId() {
        return replica.id;
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public boolean isReady() {
        return ready;
    }

    @Override
    public Refused lostRefusal() {
        return Refusals.LEDGER_LOST;
    }

    @Override
    public boolean lacksShare() {
        return false;
    }

    @Override
    public LedgerStatus ledger() {
        return LedgerStatus.FOLLOWED;
    }

    @Override
    public int level() {
        return FeatureLevel.SUPPORTED;
    }

    @Override
    public long takeReceivedBytes() {
        return 0;
    }

    @Override
    public boolean takesSearches() {
        return true;
    }

    @Override
    public boolean search(Search search, Consumer<Findings> answer) {
        throw new AssertionError("simulated searches have no content");
    }

    @Override
    public void close() {
        throw new AssertionError("simulated shares never change");
    }
}
