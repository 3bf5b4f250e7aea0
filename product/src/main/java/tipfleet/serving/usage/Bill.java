package tipfleet.serving.usage;

import java.nio.ByteBuffer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.RequestTrace;
import tipfleet.serving.api.EventStream;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.query.CostClass;
import tipfleet.serving.rpc.RpcCost;

/**
 * What one request costs its client, and what it waits for. Its event loop owns it, but for what a {@link RequestTrace} hears.
 *
 * <p>What the request shows of its cost is taken from the allowance before any work is done, so requests that are sent together cannot all pass on the
 * same unit. Calls to the upstream node are taken before the first is made, and those that are never made are given back. Bytes are taken with the answer.
 */
public final class Bill implements RequestTrace {
    /** The message repeats the code, since JSON-RPC has only a number for that. */
    public static final Refused OVER_QUOTA = new Refused("over_quota", "over_quota: rate limit reached; retry later");

    private static final int BYTES_PER_UNIT = 16 << 10;

    /** With the call's own unit, as much as a scan. */
    private static final int UNITS_PER_NODE_CALL = CostClass.SCAN.units - 1;

    /** What a call is to its client. */
    public enum Kind {
        REQUEST,
        /** A later turn of an event stream or a subscription. */
        TURN,
        /** A later part of a large result. It is never refused, since a body that has begun must arrive whole. */
        PART
    }

    final Sender sender;
    final Call call;
    final Waits waits;

    /** How many requests its waits stand for in the metrics, which may be none. See {@link RequestSampler}. */
    final int weight;

    private final RequestMeter meter;
    private final Client client;
    private final Kind kind;
    private final long arrivedNanos;
    private final ClientQuotas.@Nullable Account account;
    private final @Nullable Allowance allowance;

    /** Zero until it is needed, since a batch must be parsed for it. */
    private int shownCost;

    private long laterCost;

    /** What has been taken for calls of the node that are yet to be made. */
    private long plannedCost;

    private boolean admitted;
    private boolean ended;

    Bill(RequestMeter meter, Client client, Sender sender, Call call, Kind kind, long arrivedNanos, int weight) {
        this.weight = weight;
        waits = new Waits(kind == Kind.REQUEST && (weight > 0 || meter.needsWaits(sender)));
        this.meter = meter;
        this.client = client;
        this.sender = sender;
        this.call = call;
        this.kind = kind;
        this.arrivedNanos = arrivedNanos;
        account = meter.quotas.accountOf(client, sender);
        allowance = account == null ? null : account.allowance();
    }

    public Client client() {
        return client;
    }

    /** Whether the client's quota allows the call. One that is begun again is not charged again. */
    public boolean admit() {
        if (admitted || account == null || allowance == null || kind == Kind.PART) {
            admitted = true;
        } else if (kind == Kind.TURN ? allowance.allowsTurn() : allowance.tryBegin()) {
            admitted = true;
            allowance.spend(shownCost() - 1);
        } else {
            account.usage().refusals().increment();
        }
        return admitted;
    }

    public boolean wasAdmitted() {
        return admitted;
    }

    /** Only the first outcome counts. A slow client's request may be answered twice, if the first answer had to be given up. */
    public void answered(Status status, ByteBuffer body) {
        if (ended) {
            return;
        }
        boolean isNews = kind == Kind.TURN && !EventStream.saysNothingNew(body);
        charge(body.remaining() / BYTES_PER_UNIT + (isNews ? 1 : 0));
        if (account != null) {
            account.usage().cost().add(cost());
        }
        end(status == Status.OK || status == Status.PARTIAL ? "200" : Integer.toString(status.code));
    }

    public void unanswered(String why) {
        end(why);
    }

    /** All that it has cost so far. */
    public long cost() {
        return shownCost() + laterCost;
    }

    /** Until a client that was over its quota would be let in. */
    public long secondsToWait() {
        return allowance == null ? 1 : allowance.secondsToWait();
    }

    /** The value of {@code Server-Timing}. */
    public String timing() {
        return waits.millis(System.nanoTime() - arrivedNanos).entrySet().stream()
                .map(each -> each.getKey() + ";dur=" + each.getValue())
                .collect(Collectors.joining(", "));
    }

    @Override
    public void awaitsProof() {
        waits.awaitsProof();
    }

    @Override
    public void proved() {
        waits.proved();
    }

    @Override
    public void waitsFor(Wait wait) {
        waits.waitsFor(wait);
    }

    @Override
    public void asked(String replicaId) {
        waits.asked(replicaId);
    }

    @Override
    public void plansNodeCalls(int calls) {
        if (calls == 0 || account == null || allowance == null) {
            return;
        }
        long cost = (long) calls * UNITS_PER_NODE_CALL;
        if (laterCost > 0) {
            // Its work at the node has begun, and a refusal would waste that.
            allowance.spend(cost);
        } else if (!allowance.trySpendMore(shownCost(), cost)) {
            account.usage().refusals().increment();
            throw new RefusalException(OVER_QUOTA);
        }
        plannedCost += cost;
    }

    @Override
    public void callsNode() {
        plannedCost -= UNITS_PER_NODE_CALL;
        laterCost += UNITS_PER_NODE_CALL;
    }

    @Override
    public void leavesNode() {
        if (allowance != null && plannedCost > 0) {
            allowance.giveBack(plannedCost);
        }
        plannedCost = 0;
    }

    @Override
    public void searchedFor(int accounts) {
        charge(accounts);
    }

    private void charge(long cost) {
        laterCost += cost;
        if (allowance != null) {
            allowance.spend(cost);
        }
    }

    private int shownCost() {
        if (shownCost == 0 && kind == Kind.REQUEST) {
            shownCost = switch (call.route()) {
                case Route.Rpc rpc
                when rpc.call() == null -> RpcCost.of(call.body().array());
                case Route.Translated _
                when !call.body().isEmpty() -> RpcCost.of(call.body().array());
                default -> call.cost().units;
            };
        }
        return shownCost;
    }

    private void end(String outcome) {
        if (kind == Kind.REQUEST && !ended) {
            waits.end();
            meter.ended(this, outcome, arrivedNanos);
        }
        ended = true;
    }
}
