package tipfleet.serving.gateway;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tipfleet.serving.balance.Exchange;
import tipfleet.serving.balance.Response;
import tipfleet.serving.balance.Target;
import tipfleet.serving.http.Forwarder;

/** A query or a JSON-RPC call, which several replicas may be working on at once. The first answer is passed on. */
final class HedgedRead extends Errand {
    /** Leaves attempts for the retries that refusals call for. */
    static final int MAX_HEDGES = 2;

    /** Time for a sweep and its health check, whose answer shows that a replica is working and has not stalled. */
    static final long HEALTH_CHECK_MICROS = 2 * Upstream.SWEEP_MICROS;

    /** A replica that has sent nothing for this long, despite health checks, is taken to be paused or cut off. */
    static final long DEAD_SILENCE_MICROS = 150_000;

    /** What a replica says to a valid request, unless it refuses. */
    private static final Set<Integer> ANSWERS = Set.of(200, 204, 304, 400, 404, 409, 413, 414, 431);

    private final List<Attempt> running = new ArrayList<>(2);

    HedgedRead(Forwarder.Call call, Forwarder.Recipient recipient, Upstream upstream, long nowMicros) {
        super(call, recipient, upstream, nowMicros);
    }

    @Override
    void advance(long nowMicros) {
        if (hasEnded()) {
            return;
        }
        if (running.stream().allMatch(attempt -> attempt.isHopeless(nowMicros))) {
            askOrRefuse(nowMicros);
        } else if (running.getLast().isLate(nowMicros)) {
            running.forEach(attempt -> upstream.balancer.doubt(attempt.target));
            hedge(nowMicros);
        }
    }

    @Override
    void attempt(Target target, long nowMicros) {
        var attempt = new Attempt(target, nowMicros);
        running.add(attempt);
        upstream.send(attempt);
    }

    /** A JSON-RPC call can be slow because it is a great deal of work, which other replicas must not all repeat. */
    private void hedge(long nowMicros) {
        long stalledMicros = upstream.hedging.delayMicros() + HEALTH_CHECK_MICROS;
        boolean working = isRpc() && running.stream().anyMatch(at -> at.silenceMicros(nowMicros) < stalledMicros);
        Target target = working || attempts() > MAX_HEDGES || isOutOfPatience(nowMicros) ? null : freshTarget();
        if (target != null && upstream.hedging.tryHedge()) {
            upstream.metrics.hedges.inc();
            ask(target, nowMicros);
        }
    }

    /** One replica's chance to answer. */
    final class Attempt extends Exchange {
        private final long overdueBeforeMicros;

        Attempt(Target target, long nowMicros) {
            super(target, call.target(), nowMicros);
            overdueBeforeMicros = target.overdueMicros(nowMicros);
        }

        long lateAtMicros() {
            return sentMicros + upstream.hedging.delayMicros();
        }

        boolean isLate(long nowMicros) {
            return nowMicros >= lateAtMicros();
        }

        /** Its replica is doubted even if another has answered meanwhile. */
        void turnedLate(long nowMicros) {
            upstream.balancer.doubt(target);
            advance(nowMicros);
        }

        private boolean isHopeless(long nowMicros) {
            return silenceMicros(nowMicros) >= DEAD_SILENCE_MICROS
                    || (isOutOfPatience(nowMicros) && seemsLost(nowMicros));
        }

        /**
         * A replica behind a lossy link is heard from often, while TCP may hold one request back for seconds. Its health
         * checks tell it from one that is working on a long call: they are slow for most of the wait.
         */
        private boolean seemsLost(long nowMicros) {
            return !hasBegun() && 2 * (target.overdueMicros(nowMicros) - overdueBeforeMicros) > nowMicros - sentMicros;
        }

        private long silenceMicros(long nowMicros) {
            return nowMicros - Math.max(sentMicros, target.heardMicros());
        }

        @Override
        protected void writeRequest(ByteBuf out) {
            writeCall(out, target);
        }

        @Override
        protected boolean isHead() {
            return call.method().equals("HEAD");
        }

        @Override
        protected void responded(Response response, long nowMicros) {
            running.remove(this);
            if (!ANSWERS.contains(response.status())) {
                upstream.balancer.doubt(target);
                advance(nowMicros);
                return;
            }
            upstream.balancer.trust(target);
            upstream.hedging.answered(nowMicros - sentMicros);
            if (!HedgedRead.this.hasEnded()) {
                HedgedRead.this.end();
                recipient.answered(response.status(), response.endToEndHeaders(), response.body());
            }
        }

        @Override
        protected void unanswered(Failure reason, long nowMicros) {
            running.remove(this);
            upstream.balancer.eject(target);
            advance(nowMicros);
        }
    }
}
