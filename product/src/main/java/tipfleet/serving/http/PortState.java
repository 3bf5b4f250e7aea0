package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.os.LowPriority;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.usage.RequestMeter;

/** What all the event loops of one port share. Any thread may use it. */
final class PortState {
    private static final int COMPRESSOR_NICE = 15;

    final QueryLimits limits;
    final RpcHandler rpc;
    final QueryMetrics metrics;
    final RequestMeter meter;
    final Map<String, Upgrade> upgrades;

    /** Apart from all other work, so that a busy server can still be watched. */
    final Workers scrapers = Workers.threads(1, new DefaultThreadFactory("metrics", true));

    /** Compressing takes longer than making an answer, so it gives way to all other work. */
    final Workers compressors = Workers.threads(2, LowPriority.threads("gzip", COMPRESSOR_NICE));

    final FairBudget largeAnswers;
    final FairBudget connections;
    final LinkPlaces links = new LinkPlaces();
    final IdleConnections idle = new IdleConnections();

    /** What the connections of all loops hold beside their {@link AnswerRoom}s. */
    final AtomicLong heldBytes = new AtomicLong();

    /** When a large answer was last refused for lack of memory. */
    volatile long lackedRoomNanos = Timing.LONG_AGO;

    /** The other threads that its requests need, which {@link Laps} pass through. */
    volatile List<EventLoop> furtherLoops = List.of();

    /** When those last showed that the process is behind. */
    volatile long behindNanos = Timing.LONG_AGO;

    volatile boolean draining;

    /** Set once nothing stands behind the port any more. */
    volatile @Nullable Refused retiredFor;

    PortState(QueryLimits limits, RpcHandler rpc, RequestMeter meter, List<Upgrade> upgrades) {
        this.limits = limits;
        this.largeAnswers = new FairBudget(limits.largeAnswerBytes());
        this.connections = new FairBudget(limits.connections());
        this.rpc = rpc;
        this.meter = meter;
        this.metrics = meter.metrics;
        this.upgrades = upgrades.stream().collect(Collectors.toUnmodifiableMap(Upgrade::protocol, upgrade -> upgrade));
    }
}
