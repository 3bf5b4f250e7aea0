package tipfleet.serving.replica;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import tipfleet.runtime.os.Metrics;
import tipfleet.serving.background.UpkeepThreads;
import tipfleet.serving.peer.SearchLinks;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreUsage;

/** What the operator sees of a replica's disk and history. */
final class HistoryMetrics {
    private HistoryMetrics() {}

    static void register(PrometheusRegistry registry, BlockStore store, UpkeepThreads upkeep, SearchLinks peers) {
        registerUsage(registry, store);
        HistoryCounters counters = store.counters();
        counter(registry, "archive_reads", "Ranged reads of the archive.", counters.archiveReads);
        Metrics.counter(
                registry, "tipfleet_history_peer_calls_total", "Searches sent to other owners, hedges included.", () ->
                        (double) peers.calls());
        counter(registry, "uploaded_bytes", "Runs and blocks sent to the archive.", counters.uploadedBytes);
        counter(registry, "downloaded_bytes", "Runs and blocks copied from the archive.", counters.downloadedBytes);
        counter(registry, "merged_bytes", "What merges and folds have written here.", counters.mergedBytes);
        counter(registry, "scrubbed_bytes", "Stored bytes that were checked for damage.", counters.scrubbedBytes);
        counter(
                registry,
                "archive_mended",
                "Bad objects in the archive that were uploaded again.",
                counters.archiveMended);
        counter(
                registry,
                "archive_lost",
                "Bad objects in the archive of which this replica had no copy.",
                counters.archiveLost);
        counter(
                registry,
                "archive_refused",
                "Objects that the archive refused to give, as it does those in cold storage, and a scrub could not replace.",
                counters.archiveRefused);
        counter(registry, "collected_objects", "Replaced parts deleted from the archive.", counters.collectedObjects);
        Metrics.counter(
                registry,
                "tipfleet_history_cpu_seconds_total",
                "Processor time of the threads that cut, merge, upload and refill history.",
                upkeep::cpuSeconds);
        Metrics.counter(
                registry,
                "tipfleet_history_damaged_parts_total",
                "Parts of runs that were found damaged on this disk, and dropped.",
                () -> store.usage().damagedParts());
        Metrics.counter(
                registry,
                "tipfleet_disk_oversized_refusals_total",
                "Refusals of a block or part that alone is larger than the disk's room.",
                () -> store.usage().oversizedRefusals());
        Metrics.gauge(
                registry,
                "tipfleet_history_unindexed_blocks",
                "Sealed blocks that a newer index does not cover yet.",
                () -> (double) store.upkeep().unindexedBlocks());
        Metrics.gauge(
                registry,
                "tipfleet_history_unindexed_topic_blocks",
                "Sealed blocks whose topics are not indexed, which `tipfleet index` starts.",
                () -> (double) store.upkeep().unindexedTopicBlocks());
        Metrics.gauge(
                registry,
                "tipfleet_history_unprotected_blocks",
                "Sealed blocks that are not yet known to have parity in the archive.",
                () -> (double) store.upkeep().unprotectedBlocks());
        Metrics.gauge(
                registry,
                "tipfleet_history_trouble",
                "1 while sealing, merging or refilling history fails; the log says why.",
                () -> upkeep.hasTrouble() ? 1 : 0);
    }

    private static void registerUsage(PrometheusRegistry registry, BlockStore store) {
        record Gauge(String name, String help, ToLongFunction<StoreUsage> value) {}
        for (Gauge gauge : List.of(
                new Gauge("disk_budget_bytes", "The most that the data folder may hold.", StoreUsage::budgetBytes),
                new Gauge("disk_used_bytes", "What it holds, with downloads under way.", StoreUsage::usedBytes),
                new Gauge(
                        "disk_offloaded_blocks",
                        "Unsealed blocks that are read from the archive, for want of room.",
                        StoreUsage::offloadedBlocks),
                new Gauge(
                        "history_borrowed_blocks",
                        "Unsealed blocks that are read from the archive, since this replica was away when they came.",
                        StoreUsage::borrowedBlocks),
                new Gauge(
                        "history_unsealed_bytes",
                        "The files of blocks that are not sealed in the archive yet.",
                        StoreUsage::unsealedBytes),
                new Gauge(
                        "history_unsealed_blocks",
                        "Settled blocks that are not sealed in the archive yet.",
                        StoreUsage::unsealedEntries),
                new Gauge("history_sealed_height", "The highest height that is sealed.", StoreUsage::sealedHeight),
                new Gauge("history_run_bytes", "Parts of runs on this disk.", StoreUsage::runBytes),
                new Gauge(
                        "history_missing_bytes",
                        "Parts of this replica's share that it has yet to download.",
                        StoreUsage::missingBytes))) {
            Metrics.gauge(registry, "tipfleet_" + gauge.name(), gauge.help(), () ->
                    (double) gauge.value().applyAsLong(store.usage()));
        }
    }

    private static void counter(PrometheusRegistry registry, String name, String help, LongAdder value) {
        Metrics.counter(registry, "tipfleet_history_" + name + "_total", help, value::doubleValue);
    }
}
