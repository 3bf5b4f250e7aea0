package tipfleet.storage.needs;

import java.net.InetAddress;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveBusyException;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.RangeRead;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.Supply;
import tipfleet.storage.search.Supply.Failure;

/** One call's needs while they are being met: whose they are, until when, and the memory that they hold. Any thread may use it. */
final class OpenRound {
    /** Ends a need with that failure. */
    static final class Unmet extends RuntimeException {
        private static final long serialVersionUID = 1;

        final Failure failure;

        Unmet(Failure failure) {
            super(failure.name(), null, false, false);
            this.failure = failure;
        }
    }

    /** The caller may cancel it. The round's reads are then cancelled, and it starts no more. */
    final CompletableFuture<List<Supply>> result = new CompletableFuture<>();

    final Keepers keepers;
    final InetAddress client;
    final long deadlineNanos;

    private final int needs;
    private final FairBudget.Holding memory;
    private final FairBudget.Holding readMemory;

    OpenRound(
            int needs,
            Keepers keepers,
            InetAddress client,
            long deadlineNanos,
            FairBudget memory,
            FairBudget readMemory) {
        this.needs = needs;
        this.keepers = keepers;
        this.client = client;
        this.deadlineNanos = deadlineNanos;
        this.memory = memory.holdingOf(client);
        this.readMemory = readMemory.holdingOf(client);
    }

    /** The results in their order, when all have come. */
    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> each) {
        return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
    }

    /** Whether there is room for so many more bytes, which the round then holds to its end. */
    boolean tryHold(long bytes) {
        return memory.tryAdd(bytes);
    }

    /** Asks those replicas. Their findings may go nowhere. */
    CompletableFuture<Findings> ask(List<String> replicas, Search search) {
        if (replicas.isEmpty()) {
            return CompletableFuture.completedFuture(Findings.none(search));
        } else if (isOver()) {
            return unmet(Failure.UNAVAILABLE);
        }
        return keepers.ask(replicas, search).handle((found, failure) -> {
            if (failure != null || !tryHold(SearchFrames.sizeOf(found.entries()))) {
                throw new Unmet(Failure.UNAVAILABLE);
            }
            return found;
        });
    }

    /**
     * Reads a range of an object, and fails only with {@link Unmet}.
     *
     * @param onError what it means if the archive answers with an error. A read that lasts until its deadline says only that the archive is
     *     slow, and examining the object or reading it from elsewhere would add to that
     */
    CompletableFuture<byte[]> read(RangeReader archive, String key, long position, int length, Failure onError) {
        if (isOver() || !readMemory.tryAdd(length)) {
            return unmet(Failure.UNAVAILABLE);
        }
        CompletableFuture<Optional<byte[]>> read =
                archive.read(new RangeRead(key, position, length, client, deadlineNanos));
        var _ = result.whenComplete((_, _) -> read.cancel(false));
        return read.handle((found, failure) -> {
            if (Parallel.causeOf(failure) instanceof ArchiveBusyException) {
                // The call cannot be answered now, so its other reads would be wasted.
                result.complete(Collections.nCopies(needs, Failure.UNAVAILABLE));
            }
            if (failure != null) {
                throw new Unmet(isOver() ? Failure.UNAVAILABLE : onError);
            }
            return found.orElseThrow(() -> new Unmet(Failure.MISSING));
        });
    }

    /** Call it when every need has ended. */
    void release() {
        memory.close();
        readMemory.close();
    }

    private boolean isOver() {
        return result.isDone() || new Deadline(deadlineNanos).hasPassed();
    }

    private static <T> CompletableFuture<T> unmet(Failure failure) {
        return CompletableFuture.failedFuture(new Unmet(failure));
    }
}
