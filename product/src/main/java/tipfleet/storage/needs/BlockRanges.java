package tipfleet.storage.needs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.shard.HistoryHosts;
import tipfleet.storage.index.BlockBytesIndex;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;

/**
 * Reads block files at their {@link HistoryHosts}, or else in the archive. Hosts are asked by searches of {@link BlockBytesIndex}. Nothing
 * vouches for the bytes but the file's own checksums, which the replica checks, so none are cached here. Any thread may use it.
 */
final class BlockRanges {
    private static final int MOST_REPORTED = 4096;

    /** A host needs a few seconds to verify a file and fetch it again. */
    private static final Duration REPORT_INTERVAL = Duration.ofMinutes(1);

    private final ArchiveReads archive;

    /** The blocks whose bytes have lately failed a replica's check. */
    private final Cache<BlockInfo, Boolean> reported = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MOST_REPORTED)
            .expireAfterWrite(REPORT_INTERVAL)
            .build();

    BlockRanges(ArchiveReads archive) {
        this.archive = archive;
    }

    /** Bytes of that block have failed a replica's check. The archive is read while its hosts verify their files. */
    void damaged(BlockInfo block, OpenRound round) {
        if (reported.asMap().putIfAbsent(block, true) == null) {
            // A read of no bytes has a host verify its file.
            for (String host : hostsOf(block, round)) {
                var _ = round.keepers.ask(List.of(host), search(block, 0, 0));
            }
        }
    }

    CompletableFuture<Bytes> read(BlockInfo block, long position, int length, OpenRound round) {
        if (length == 0) {
            return CompletableFuture.completedFuture(Bytes.EMPTY);
        }
        List<String> hosts = reported.getIfPresent(block) == null ? hostsOf(block, round) : List.of();
        return round.ask(hosts, search(block, position, length))
                .handle((found, failure) -> failure != null || found.entries().isEmpty()
                        ? Bytes.EMPTY
                        : found.entries().getFirst().value())
                .thenCompose(hosted -> hosted.length() == length
                        ? CompletableFuture.completedFuture(hosted)
                        : archive.block(block, position, length, round).thenApply(Bytes::wrap));
    }

    private static List<String> hostsOf(BlockInfo block, OpenRound round) {
        return round.keepers.hosts(HistoryHosts.slotOfBlock(block.height()));
    }

    private static Search search(BlockInfo block, long position, int length) {
        ByteBuffer key = block.digest()
                .write(ByteBuffer.allocate(BlockBytesIndex.INSTANCE.keyBytes()))
                .putLong(position)
                .putInt(length);
        return new Search(
                BlockBytesIndex.INSTANCE,
                new RunKey(0, Bytes.wrap(key.array())),
                ScanRange.down(block.height(), block.height(), 1));
    }
}
