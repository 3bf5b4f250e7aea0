package tipfleet.storage.needs;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Head;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SettledRecord;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.run.TransactionValue;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.Need.Sequel;
import tipfleet.storage.search.Supply.Extras;
import tipfleet.storage.search.Supply.Span;

/**
 * Follows the entries that a search has found to their blocks' headers and their transactions' bytes, which saves the call two rounds on its
 * link. Whatever cannot be had is left out, and the replica then asks for it by name. Any thread may use it.
 */
final class Sequels {
    /** More than a usual page of a history has. */
    private static final int MOST_FOLLOWED = 128;

    /** A power of two. */
    private static final int CACHED_HEADERS = 8192;

    /** A base's name has a hash of its blocks, so a height in it means one block whatever the fleet has rewound or restored. */
    private record Cached(SortedRun base, Settled header) {}

    private final ArchiveReads archive;
    private final BlockRanges blocks;

    /** By height. Most old headers are asked for once, so a cache that kept count of them would cost more than it saves. */
    private final AtomicReferenceArray<@Nullable Cached> headers = new AtomicReferenceArray<>(CACHED_HEADERS);

    Sequels(ArchiveReads archive, BlockRanges blocks) {
        this.archive = archive;
        this.blocks = blocks;
    }

    /** The result never fails. */
    CompletableFuture<Extras> follow(List<RunEntry> entries, Sequel sequel, int branch, OpenRound round) {
        Map<Long, CompletableFuture<Optional<Settled>>> byHeight = new HashMap<>();
        List<CompletableFuture<Optional<Span>>> spans = new ArrayList<>();
        for (RunEntry entry : entries.subList(0, Math.min(entries.size(), MOST_FOLLOWED))) {
            if (entry.height() < sequel.belowHeight() && sequel.headers().covers(entry.height())) {
                var header = byHeight.computeIfAbsent(entry.height(), height -> header(height, sequel, branch, round));
                if (entry.index() != RunEntry.MORE && !TransactionValue.isWhole(entry)) {
                    spans.add(header.thenCompose(
                                    found -> span(found.orElseThrow().block(), TransactionValue.position(entry), round))
                            .exceptionally(_ -> Optional.empty()));
                }
            }
        }
        return present(List.copyOf(byHeight.values())).thenCombine(present(spans), Extras::new);
    }

    private CompletableFuture<Optional<Settled>> header(long height, Sequel sequel, int branch, OpenRound round) {
        SortedRun base = sequel.headers();
        int slot = (int) (height & (CACHED_HEADERS - 1));
        Cached cached = headers.get(slot);
        if (cached != null
                && cached.header().block().height() == height
                && cached.base().equals(base)) {
            return CompletableFuture.completedFuture(Optional.of(cached.header()));
        }
        RunKey key = RunKey.ofHeight(sequel.shards(), height);
        Search search = new Search(Indexes.BLOCKS, key, ScanRange.down(height, height, 1), branch);
        return round.ask(round.keepers.withAsker().holders(base.kind(), key.point()), search)
                .thenCompose(found -> found.complete(search)
                        ? CompletableFuture.completedFuture(found.entries())
                        : archive.head(base, sequel.shards(), search, round).thenApply(Head::newest))
                .thenApply(found -> {
                    Settled header = Objects.requireNonNull(
                            SettledRecord.decode(found.getFirst().value().array()));
                    headers.set(slot, new Cached(base, header));
                    return Optional.of(header);
                })
                .exceptionally(_ -> Optional.empty());
    }

    private CompletableFuture<Optional<Span>> span(BlockInfo block, int position, OpenRound round) {
        int length = Math.clamp(block.sizeBytes() - position, 0, Need.SHORTEST_RANGE_BYTES);
        return blocks.read(block, position, length, round)
                .thenApply(bytes -> trimmed(block, position, bytes).map(kept -> new Span(block, position, kept)));
    }

    /**
     * Keeps only what a reader of that transaction asks for, since a replica pays for every packet. It keeps nothing of one that is damaged, or
     * is longer than these bytes.
     */
    private static Optional<Bytes> trimmed(BlockInfo block, int position, Bytes bytes) {
        int[] longest = {0};
        try {
            new BlockFile(block, (_, into) -> {
                        if (into.length > bytes.length()) {
                            throw new EOFException();
                        }
                        System.arraycopy(bytes.array(), 0, into, 0, into.length);
                        longest[0] = into.length;
                    })
                    .transaction(position);
            return Optional.of(Bytes.wrap(Arrays.copyOf(bytes.array(), longest[0])));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static <T> CompletableFuture<List<T>> present(List<CompletableFuture<Optional<T>>> each) {
        return OpenRound.all(each)
                .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
    }
}
