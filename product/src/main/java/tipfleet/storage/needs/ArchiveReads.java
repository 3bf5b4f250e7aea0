package tipfleet.storage.needs;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedMembers;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.PartSearches;
import tipfleet.storage.run.Head;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.search.Supply.Failure;

/** What needs read in the archive. Any thread may use it. */
final class ArchiveReads {
    private final RangeReader archive;
    private final PartSearches parts;
    private final LongAdder count;

    /** Null in a gateway. */
    private final @Nullable ArchivedRuns ownRuns;

    ArchiveReads(RangeReader archive, @Nullable ArchivedRuns ownRuns, long cacheBytes, LongAdder count) {
        this.archive = archive;
        this.ownRuns = ownRuns;
        this.count = count;
        parts = new PartSearches(cacheBytes);
    }

    /** The entries of a run that is no base. */
    CompletableFuture<List<RunEntry>> entries(SortedRun run, Shards shards, Search search, OpenRound round) {
        return search(run.partOf(search.key().point()), shards, round, reader -> {
            List<RunEntry> found = new ArrayList<>();
            reader.find(search, found);
            return found;
        });
    }

    CompletableFuture<Head> head(SortedRun base, Shards shards, Search search, OpenRound round) {
        return search(base.partOf(search.key().point()), shards, round, reader -> reader.findHead(search));
    }

    /** Exactly that many bytes of a block's file. */
    CompletableFuture<byte[]> block(BlockInfo block, long position, int length, OpenRound round) {
        return read(ArchiveKeys.block(block.hash(), block.digest()), position, length, round)
                .thenApply(bytes -> {
                    if (bytes.length != length) {
                        throw new OpenRound.Unmet(Failure.SUSPECT);
                    }
                    return bytes;
                });
    }

    CompletableFuture<byte[]> bundle(long lastHeight, OpenRound round) {
        return read(ArchivedMembers.key(lastHeight), 0, ArchivedMembers.LONGEST_BUNDLE_BYTES, round);
    }

    private CompletableFuture<byte[]> read(String key, long position, int length, OpenRound round) {
        return round.read(counted(archive), key, position, length, Failure.SUSPECT);
    }

    /** A replica's {@link ArchivedRuns} finds out later whether an error was an outage or damage. */
    private <R> CompletableFuture<R> search(
            Part part, Shards shards, OpenRound round, Parallel.Call<PartReader, R> search) {
        String key = ArchivedRuns.key(part);
        ArchivedRuns runs = ownRuns;
        RangeReader reader = counted(runs == null ? archive : range -> runs.read(part, range));
        Failure onError = runs == null ? Failure.SUSPECT : Failure.UNAVAILABLE;
        return parts.search(
                part, shards, (position, length) -> round.read(reader, key, position, length, onError), search);
    }

    private RangeReader counted(RangeReader reader) {
        return range -> {
            count.increment();
            return reader.read(range);
        };
    }
}
