package tipfleet.serving.gateway;

import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Metrics;
import tipfleet.serving.link.Meeter;
import tipfleet.serving.peer.OwnerSearches;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.DiskRank;
import tipfleet.storage.index.Index;
import tipfleet.storage.needs.Keepers;
import tipfleet.storage.needs.NeedFrames;
import tipfleet.storage.needs.NeedMeeter;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.Supply;

/**
 * Meets the needs of a gateway's calls, through its links to owners and history hosts, and from the archive. The work is done on the loops that
 * read the archive, so the hub only passes bytes on. Any thread may use it.
 */
final class GatewayNeeds {
    /** The directories of a base of 50 million accounts take 1.5 GB. */
    private static final long LARGEST_CACHE_BYTES = 2L << 30;

    private final NeedMeeter meeter;
    private final Counter met;
    private final List<OwnerSearches> allSearches = new CopyOnWriteArrayList<>();

    GatewayNeeds(GatewayArchive archive, PrometheusRegistry registry) {
        LongAdder reads = new LongAdder();
        meeter = NeedMeeter.ofGateway(archive, cacheBytes(), reads);
        met = Counter.builder()
                .name("tipfleet_gateway_needs_total")
                .help("What replicas have lacked for this gateway's calls, and how that ended.")
                .labelNames("need", "outcome")
                .withoutExemplars()
                .register(registry);
        met.initLabelValues("run", "declined");
        Metrics.counter(
                registry, "tipfleet_gateway_archive_reads_total", "Reads of the archive for needs.", reads::sum);
        Metrics.counter(
                registry,
                "tipfleet_gateway_owner_searches_total",
                "Searches sent to owners and history hosts.",
                () -> allSearches.stream().mapToLong(OwnerSearches::sent).sum());
        Metrics.gauge(
                registry,
                "tipfleet_gateway_archive_trouble",
                "1 while its archive is out of reach, or of another fleet.",
                () -> archive.hasTrouble() ? 1 : 0);
    }

    Meeter meeterOf(Hub hub) {
        return new OfHub(hub);
    }

    private ByteBuffer finish(List<Need> needs, List<Supply> supplies) {
        for (int i = 0; i < needs.size(); i++) {
            String outcome = supplies.get(i) instanceof Supply.Failure failure
                    ? failure.name().toLowerCase(Locale.ROOT)
                    : "met";
            met.labelValues(label(needs.get(i)), outcome).inc();
        }
        ByteBuf out = Unpooled.buffer();
        NeedFrames.writeSupplies(out, supplies);
        return out.nioBuffer().slice();
    }

    private static String label(Need need) {
        return switch (need) {
            case Need.AtOwners _ -> "owners";
            case Need.InRun _ -> "run";
            case Need.BlockRange _ -> "block";
            case Need.Bundle _ -> "bundle";
        };
    }

    /** A gateway searches every shard's parts, where a replica mostly searches its own. So it gives their indexes a quarter of what its heap leaves. */
    private static long cacheBytes() {
        long machine =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((machine - Runtime.getRuntime().maxMemory()) / 4, 0, LARGEST_CACHE_BYTES);
    }

    /** Searches go over the links of the hub whose call has the need. */
    private final class OfHub implements Meeter {
        private final OwnerSearches searches;
        private final Supplier<Owners> owners;

        /** Takes the needs and findings of one of the hub's turns to a loop that reads the archive, with one wake-up. */
        private final Executor offHub;

        OfHub(Hub hub) {
            searches = new OwnerSearches(hub.loop(), hub.ownerLinks(), hub.budget());
            allSearches.add(searches);
            owners = hub::owners;
            Executor batches = HandOff.toAnyOf(hub.loop(), Transport::archiveLoop);
            offHub = task -> {
                if (hub.loop().inEventLoop()) {
                    batches.execute(task);
                } else {
                    task.run();
                }
            };
        }

        /** Even while the archive is away, it spares replicas their searches at owners. It then declines the other needs one by one. */
        @Override
        public boolean readsArchive() {
            return true;
        }

        @Override
        public CompletableFuture<ByteBuffer> meet(
                byte[] encoded, String replicaId, InetAddress client, long deadlineNanos) {
            CompletableFuture<ByteBuffer> result = new CompletableFuture<>();
            offHub.execute(() -> {
                try {
                    List<Need> needs = NeedFrames.readNeeds(Unpooled.wrappedBuffer(encoded));
                    var round = meeter.meet(needs, new KeepersFor(replicaId, false), client, deadlineNanos);
                    var _ = result.whenComplete((_, _) -> round.cancel(false));
                    var _ = round.thenAccept(supplies -> result.complete(finish(needs, supplies)));
                } catch (RuntimeException malformed) {
                    result.completeExceptionally(malformed);
                }
            });
            return result;
        }

        /** The hub puts them in order, and leaves out those that it has no link to. */
        private final class KeepersFor implements Keepers {
            private final String asker;
            private final boolean withAsker;

            KeepersFor(String asker, boolean withAsker) {
                this.asker = asker;
                this.withAsker = withAsker;
            }

            @Override
            public List<String> holders(Index kind, long point) {
                int slot = Shards.slot(point);
                Owners placed = owners.get();
                List<String> holders = new ArrayList<>();
                if (kind.rank() != DiskRank.SPARE) {
                    addAll(placed.of(kind.shard(slot)), holders);
                }
                return Duties.isHosted(kind) ? addAll(placed.hosts().of(slot), holders) : holders;
            }

            @Override
            public List<String> hosts(int slot) {
                return addAll(owners.get().hosts().of(slot), new ArrayList<>());
            }

            @Override
            public Keepers withAsker() {
                return new KeepersFor(asker, true);
            }

            @Override
            public CompletableFuture<Findings> ask(List<String> replicas, Search search) {
                return searches.ask(replicas, asker, search).thenApplyAsync(found -> found, offHub);
            }

            private List<String> addAll(List<String> replicas, List<String> into) {
                for (String id : replicas) {
                    if ((withAsker || !id.equals(asker)) && !into.contains(id)) {
                        into.add(id);
                    }
                }
                return into;
            }
        }
    }
}
