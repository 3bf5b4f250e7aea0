package tipfleet.storage.needs;

import java.net.InetAddress;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.Index;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.search.Supply;
import tipfleet.storage.search.Supply.Extras;
import tipfleet.storage.search.Supply.Failure;

/**
 * Gets what queries lack from owners, history hosts and the archive. A gateway has one for the calls that it sends, and a replica has one for
 * all others. Any thread may use it, and no thread waits for a need.
 *
 * <p>It chooses no catalog and caches only under the names that needs give, so it can outlive a rewind or a restore. Whatever goes wrong is a
 * {@link Failure}, and never an empty result. Rounds share no work that is under way, so one call's end never affects another.
 */
public final class NeedMeeter {
    private static final Logger LOG = LoggerFactory.getLogger(NeedMeeter.class);

    /** For each of the two budgets. A need that waits for the archive holds about 30 KiB, so a heap of 1 GiB has room for 2,000. */
    private static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** About what a need's own objects take. */
    private static final int NEED_BYTES = 2048;

    /** Reads have a budget apart, so that a slow archive leaves room for what owners can give. */
    private final FairBudget readMemory;

    private final FairBudget memory;
    private final ArchiveReads archive;
    private final BlockRanges blocks;

    private final Sequels sequels;
    private final boolean isGateways;

    NeedMeeter(ArchiveReads archive, boolean isGateways, long budgetBytes) {
        this.archive = archive;
        memory = new FairBudget(budgetBytes);
        readMemory = new FairBudget(budgetBytes);
        blocks = new BlockRanges(archive);
        sequels = new Sequels(archive, blocks);
        this.isGateways = isGateways;
    }

    /**
     * A replica's own. Its cache of parts' indexes takes a quarter as much as the heap, which on a small machine is enough for five times the
     * parts that its disk holds.
     *
     * @param reads counts the reads of the archive
     */
    public static NeedSource ofReplica(
            PeerSearch peers, Supplier<Duties> duties, ArchivedRuns runs, ObjectStore archive, LongAdder reads) {
        long cacheBytes = Runtime.getRuntime().maxMemory() / 4;
        var meeter = new NeedMeeter(new ArchiveReads(archive::read, runs, cacheBytes, reads), false, BUDGET_BYTES);
        Keepers keepers = Keepers.of(duties, peers);
        return (needs, client, deadlineNanos) -> meeter.meet(needs, keepers, client, deadlineNanos);
    }

    /**
     * A gateway's. What it finds missing, damaged or forbidden is {@link Failure#DECLINED}, since the fault may lie with its own keys, or it may
     * have been given an old copy of the archive. The replica then reads for itself, and can have the object mended.
     *
     * @param cacheBytes for parts' indexes, outside the heap
     */
    public static NeedMeeter ofGateway(RangeReader archive, long cacheBytes, LongAdder reads) {
        return new NeedMeeter(new ArchiveReads(archive, null, cacheBytes, reads), true, BUDGET_BYTES);
    }

    /** Starts a round, as {@link NeedSource#meet} does. The result never fails. */
    public CompletableFuture<List<Supply>> meet(
            List<Need> needs, Keepers keepers, InetAddress client, long deadlineNanos) {
        OpenRound round = new OpenRound(needs.size(), keepers, client, deadlineNanos, memory, readMemory);
        if (!round.tryHold((long) needs.size() * NEED_BYTES)) {
            return CompletableFuture.completedFuture(Collections.nCopies(needs.size(), Failure.UNAVAILABLE));
        }
        var _ = OpenRound.all(needs.stream().map(need -> meet(need, round)).toList())
                .thenAccept(supplies -> {
                    round.release();
                    round.result.complete(supplies);
                });
        return round.result;
    }

    /** It starts within a stage, so that even a need which throws at once gives back its round's memory. */
    private CompletableFuture<Supply> meet(Need need, OpenRound round) {
        return CompletableFuture.completedFuture(need)
                .thenCompose(_ -> switch (need) {
                    case Need.AtOwners asked -> atOwners(asked, round);
                    case Need.InRun asked -> inRun(asked, round);
                    case Need.BlockRange range -> range(range, round);
                    case Need.Bundle bundle -> bundle(bundle, round);
                })
                .exceptionally(failure -> {
                    Failure reason = failureOf(need, Parallel.causeOf(failure));
                    return isGateways && reason != Failure.UNAVAILABLE ? Failure.DECLINED : reason;
                });
    }

    /** A gateway reads the base meanwhile, since most such searches go on to it. If that fails, the replica asks for it by name. */
    private CompletableFuture<Supply> atOwners(Need.AtOwners need, OpenRound round) {
        Search search = need.search();
        Index kept = need.inBase() ? Objects.requireNonNull(search.kind().base()) : search.kind();
        CompletableFuture<Supply> ahead = isGateways && need.ahead() != null ? meetApart(need.ahead(), round) : null;
        return round.ask(round.keepers.holders(kept, search.key().point()), search)
                .thenCompose(found -> extras(found.entries(), need.sequel(), search, round)
                        .thenApply(extras -> new Supply.Entries(found, extras)))
                .thenCompose(met -> ahead == null || met.findings().entries().size() == search.limit()
                        ? CompletableFuture.completedFuture(met)
                        : ahead.thenApply(
                                below -> below instanceof Supply.BaseHead head ? new Supply.WithHead(met, head) : met));
    }

    /** In a round of its own, so that a full archive does not fail a search which the owners can settle. It ends with the other round. */
    private CompletableFuture<Supply> meetApart(Need need, OpenRound other) {
        CompletableFuture<List<Supply>> apart = meet(List.of(need), other.keepers, other.client, other.deadlineNanos);
        var _ = other.result.whenComplete((_, _) -> apart.cancel(false));
        return apart.handle((supplies, cancelled) -> cancelled == null ? supplies.getFirst() : Failure.UNAVAILABLE);
    }

    private CompletableFuture<Supply> inRun(Need.InRun need, OpenRound round) {
        Search search = need.search();
        if (need.run().kind().isBase()) {
            return archive.head(need.run(), need.shards(), search, round)
                    .thenCompose(head -> extras(wanted(head.newest(), search), need.sequel(), search, round)
                            .thenApply(extras -> new Supply.BaseHead(head, extras)));
        }
        long beyond =
                search.range().beyond(search.range().bottom(), search.range().top());
        return archive.entries(need.run(), need.shards(), search, round)
                .thenCompose(found -> extras(found, need.sequel(), search, round)
                        .thenApply(extras -> new Supply.Entries(new Findings(found, beyond), extras)));
    }

    /** A rising search gets a whole head, of which it takes the oldest entries. */
    private static List<RunEntry> wanted(List<RunEntry> newestFirst, Search search) {
        return newestFirst.subList(Math.max(0, newestFirst.size() - search.limit()), newestFirst.size());
    }

    private CompletableFuture<Supply> range(Need.BlockRange need, OpenRound round) {
        if (need.afterDamage()) {
            blocks.damaged(need.block(), round);
        }
        return isGateways && need.afterDamage()
                ? CompletableFuture.completedFuture(Failure.DECLINED)
                : blocks.read(need.block(), need.position(), need.length(), round)
                        .thenApply(Supply.Content::new);
    }

    private CompletableFuture<Supply> bundle(Need.Bundle need, OpenRound round) {
        return archive.bundle(need.lastHeight(), round)
                .exceptionallyCompose(failure ->
                        Parallel.causeOf(failure) instanceof OpenRound.Unmet unmet && unmet.failure == Failure.MISSING
                                ? CompletableFuture.completedFuture(new byte[0])
                                : CompletableFuture.failedFuture(failure))
                .thenApply(bytes -> new Supply.Content(Bytes.wrap(bytes)));
    }

    /** A replica follows no sequel, since a further round costs it no trip, and its own disk may have the headers. */
    private CompletableFuture<Extras> extras(
            List<RunEntry> found, Need.@Nullable Sequel sequel, Search search, OpenRound round) {
        return !isGateways || sequel == null || found.isEmpty()
                ? CompletableFuture.completedFuture(Extras.NONE)
                : sequels.follow(found, sequel, search.branch(), round);
    }

    private static Failure failureOf(Need need, @Nullable Throwable cause) {
        if (cause instanceof OpenRound.Unmet unmet) {
            return unmet.failure;
        } else if (cause instanceof DamagedFileException) {
            return Failure.SUSPECT;
        }
        LOG.error("cannot meet {}", need, cause);
        return Failure.UNAVAILABLE;
    }
}
