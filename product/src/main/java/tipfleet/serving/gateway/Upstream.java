package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.serving.balance.Balancer;
import tipfleet.serving.balance.Owner;
import tipfleet.serving.balance.ReplicaAddress;
import tipfleet.serving.http.Forwarder;

/** One event loop's side towards the replicas: the requests that are out, and the timers that move them on. */
final class Upstream implements Forwarder {
    static final long SWEEP_MICROS = 10_000;

    private static final Duration HEALTH_CHECK_TIMEOUT = Duration.ofMillis(100);

    /** For a replica that goes on passing health checks. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    final Owner owner;
    final Balancer balancer;
    final Hedging hedging = new Hedging();
    final GatewayMetrics metrics;

    /** At most one for each client's connection. */
    private final Set<Errand> errands = new LinkedHashSet<>();

    /** Attempts that are not late yet, oldest first. They share one timer, as all have the same time. */
    private final Deque<HedgedRead.Attempt> young = new ArrayDeque<>();

    private final Runnable findLateAttempts = Lifecycle.orCrash(this::findLateAttempts);
    private boolean timerSet;
    private long servingMicros;

    /** As of the last sweep, for any thread to read. */
    private volatile GatewayMetrics.Reading reading = GatewayMetrics.Reading.NONE;

    Upstream(EventLoop loop, int loops, List<ReplicaAddress> replicas, GatewayMetrics metrics) {
        this.metrics = metrics;
        owner = new Owner(loop, () -> System.nanoTime() / 1000, Lifecycle::crash);
        balancer = new Balancer(owner, loops, HEALTH_CHECK_TIMEOUT, ATTEMPT_TIMEOUT, new SplittableRandom());
        balancer.setReplicas(replicas);
        servingMicros = owner.nowMicros();
        loop.scheduleWithFixedDelay(Lifecycle.orCrash(this::sweep), 0, SWEEP_MICROS, TimeUnit.MICROSECONDS);
    }

    @Override
    public boolean ready() {
        return balancer.serving() > 0;
    }

    @Override
    public Runnable forward(Call call, Recipient recipient) {
        long nowMicros = owner.nowMicros();
        hedging.earn();
        Errand errand = call.stream()
                ? new RelayedStream(call, recipient, this, nowMicros)
                : new HedgedRead(call, recipient, this, nowMicros);
        errands.add(errand);
        errand.askOrRefuse(nowMicros);
        return errand::cancel;
    }

    /** Any thread may call it. */
    void setReplicas(List<ReplicaAddress> replicas) {
        owner.loop().execute(() -> balancer.setReplicas(replicas));
    }

    GatewayMetrics.Reading reading() {
        return reading;
    }

    /** When some replica was last ready. Requests wait through a short outage, but not each anew in a long one. */
    long lastServingMicros(long nowMicros) {
        return ready() ? nowMicros : servingMicros;
    }

    void send(HedgedRead.Attempt attempt) {
        young.add(attempt);
        balancer.send(attempt);
        setTimer(attempt.sentMicros);
    }

    void forget(Errand errand) {
        errands.remove(errand);
    }

    private void findLateAttempts() {
        long nowMicros = owner.nowMicros();
        while (!young.isEmpty()
                && (young.element().hasEnded() || young.element().isLate(nowMicros))) {
            HedgedRead.Attempt attempt = young.remove();
            if (!attempt.hasEnded()) {
                attempt.turnedLate(nowMicros);
            }
        }
        timerSet = false;
        setTimer(nowMicros);
    }

    private void setTimer(long nowMicros) {
        if (!timerSet && !young.isEmpty()) {
            timerSet = true;
            owner.loop().schedule(findLateAttempts, young.element().lateAtMicros() - nowMicros, TimeUnit.MICROSECONDS);
        }
    }

    private void sweep() {
        long nowMicros = owner.nowMicros();
        servingMicros = lastServingMicros(nowMicros);
        hedging.earn();
        List.copyOf(errands).forEach(errand -> errand.advance(nowMicros));
        balancer.sweep(nowMicros);
        reading = new GatewayMetrics.Reading(balancer.targets().size(), balancer.serving(), hedging.delayMicros());
    }
}
