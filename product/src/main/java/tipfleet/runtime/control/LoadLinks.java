package tipfleet.runtime.control;

import static tipfleet.runtime.net.CredentialRole.GATEWAY;

import io.netty.channel.EventLoop;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.roster.GatewayLoad;
import tipfleet.protocol.roster.GatewayLoads;
import tipfleet.protocol.roster.GatewayReport;
import tipfleet.protocol.roster.LoadStretch;
import tipfleet.runtime.control.Downlink.ForLoad;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Service;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.MonotonicClock;

/** How a gateway learns its part of the load: it tells every coordinator node its rate, and each replies. */
public final class LoadLinks implements AutoCloseable {
    public static final Service<GatewayLoad, ForLoad> SERVICE =
            Service.of("load/1", GatewayLoad.class, ForLoad.class, 1 << 16).dialledBy(GATEWAY);

    private static final LoadStretch UNHEARD = new LoadStretch(0, 1, 0);

    /** A starved gateway reports at each look, so that it soon stands aside, and soon returns if the others cannot carry its load. */
    private static final int LOOKS_PER_REPORT = 5;

    private final long id = ThreadLocalRandom.current().nextLong();
    private final Map<Outbox<GatewayLoad>, LoadStretch> nodes = new LinkedHashMap<>();
    private final @Nullable String zone;
    private final BooleanSupplier takesShare;
    private final LongSupplier requests;
    private final BooleanSupplier starved;
    private final IntSupplier stalls;
    private final Supplier<@Nullable GatewayReport> reports;
    private final Consumer<LoadStretch> listener;
    private final CoordinatorLinks links;
    private final Future<?> timer;
    private long looks;
    private long counted;
    private long countedNanos = MonotonicClock.nanos();
    private long perSecond;
    private @Nullable GatewayReport latest;

    /**
     * @param takesShare while it is false the gateway is counted, but reports no rate, so that the cells are dealt to the others
     * @param requests counts all that the gateway has had
     * @param reports is asked once a second, on the loop
     * @param listener runs on the loop, and must not block. The last stretch stands during an outage
     */
    public LoadLinks(
            Network network,
            EventLoop loop,
            Seats seats,
            BooleanSupplier takesShare,
            LongSupplier requests,
            BooleanSupplier starved,
            IntSupplier stalls,
            Supplier<@Nullable GatewayReport> reports,
            Consumer<LoadStretch> listener) {
        zone = network.zone();
        this.takesShare = takesShare;
        this.requests = requests;
        this.starved = starved;
        this.stalls = stalls;
        this.reports = reports;
        this.listener = listener;
        links = new CoordinatorLinks(network, loop, seats, SERVICE, this::opened, this::replied, nodes::remove);
        long interval = GatewayLoads.REPORT_INTERVAL / LOOKS_PER_REPORT;
        timer = loop.scheduleWithFixedDelay(Lifecycle.orCrash(this::look), interval, interval, TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        timer.cancel(false);
        links.close();
    }

    private void opened(Outbox<GatewayLoad> node) {
        nodes.put(node, UNHEARD);
        tell(node);
    }

    private void tell(Outbox<GatewayLoad> node) {
        long rate = takesShare.getAsBoolean() ? perSecond : 0;
        node.send(new GatewayLoad(id, rate, zone, stalls.getAsInt(), starved.getAsBoolean(), latest));
    }

    private void look() {
        boolean isDue = ++looks % LOOKS_PER_REPORT == 0;
        if (isDue) {
            measure();
        }
        if (isDue || starved.getAsBoolean()) {
            nodes.keySet().stream().toList().forEach(this::tell);
        }
    }

    private void measure() {
        long count = requests.getAsLong();
        long nowNanos = MonotonicClock.nanos();
        perSecond = (perSecond + Math.round((count - counted) * 1e9 / (nowNanos - countedNanos))) / 2;
        counted = count;
        countedNanos = nowNanos;
        latest = reports.get();
    }

    /** A node that has just started, or is cut off from some gateways, knows fewer than another. */
    private void replied(Outbox<GatewayLoad> node, LoadStretch stretch) {
        nodes.put(node, stretch);
        int most = nodes.values().stream()
                .map(LoadStretch::gateways)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        if (stretch.gateways() == most) {
            listener.accept(stretch);
        }
    }
}
