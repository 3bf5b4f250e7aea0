package tipfleet.coordinator.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Claims and records in simulated time. While it is away, calls fail, and some of their writes land much later. */
public class SimulatedArchive implements RecoveryArchive {
    private static final long LATEST_WRITE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    boolean away;

    /** Each request fails after its timeout. */
    boolean hangs;

    boolean readOnly;
    boolean refusesRecords;
    long shortestCallNanos;
    long longestCallNanos = TimeUnit.MILLISECONDS.toNanos(5);
    /** Plants the bug "the founder does not read the records". */
    boolean hidesRecords;

    int listings;
    int claimCalls;
    List<ReplicaChain> lastReplicasChains = List.of();

    /** Whether the archive's history is later than a seed. A restore cuts it down. */
    Predicate<Checkpoint> sealedLater = _ -> false;

    /** Whether even a restore finds that no replica could start from it. */
    boolean hasGap;

    private final ObjLongConsumer<Runnable> after;
    private final Random random;
    private final Set<Generation> claims = new HashSet<>();
    private final Map<Generation, Claimants> claimants = new HashMap<>();
    private Checkpoint newest;
    private Checkpoint damaged;

    /** @param after runs a task when so many nanoseconds have passed */
    public SimulatedArchive(ObjLongConsumer<Runnable> after, Random random) {
        this.after = after;
        this.random = random;
    }

    protected boolean isAway() {
        return away;
    }

    protected long longestCallNanos() {
        return longestCallNanos;
    }

    @Override
    public CompletableFuture<Optional<Checkpoint>> newestSoundRecord() {
        return call(this::soundRecord);
    }

    private Optional<Checkpoint> soundRecord() {
        return Optional.ofNullable(hidesRecords || Objects.equals(newest, damaged) ? null : newest);
    }

    @Override
    public CompletableFuture<Integer> writeClaim(Generation claim, Claimants by) {
        claimCalls++;
        return write(() -> {
            int rival = highestRival(claim);
            if (claim.number() == 0 || rival <= claim.number()) {
                claims.add(claim);
                claimants.putIfAbsent(claim, by);
            }
            return rival;
        });
    }

    /** It is only ever asked beside the newest record, which takes the time, and fails, for both. */
    @Override
    public CompletableFuture<Claimants> lastClaimants() {
        return CompletableFuture.completedFuture(claims.stream()
                .reduce((one, other) -> one.isAfter(other) ? one : other)
                .map(claimants::get)
                .orElse(Claimants.NONE));
    }

    private int highestRival(Generation own) {
        return claims.stream()
                .filter(claim -> !claim.equals(own))
                .mapToInt(Generation::number)
                .max()
                .orElse(0);
    }

    @Override
    public CompletableFuture<Boolean> hasClaim(int number) {
        return call(() -> claims.stream().anyMatch(claim -> claim.number() == number));
    }

    @Override
    public CompletableFuture<OptionalInt> writeRecordUnless(Checkpoint record, Predicate<Checkpoint> forbids) {
        if (refusesRecords) {
            return CompletableFuture.failedFuture(new IOException("the archive is full"));
        }
        return write(() -> {
            if (soundRecord().filter(forbids).isPresent()) {
                return OptionalInt.empty();
            }
            land(record);
            return OptionalInt.of(highestRival(null));
        });
    }

    void land(Checkpoint record) {
        newest = newest == null || record.position().isAfter(newest.position()) ? record : newest;
    }

    void deleteRecords() {
        newest = null;
    }

    Checkpoint newest() {
        return newest;
    }

    void damageNewestRecord() {
        damaged = newest;
    }

    LogPosition newestPosition() {
        return newest.position();
    }

    long foundings() {
        return claims.stream().filter(claim -> claim.number() > 0).count();
    }

    /** Returns the restore of a copy that is made now. */
    Runnable backUp() {
        Set<Generation> copiedClaims = Set.copyOf(claims);
        Checkpoint copiedRecord = newest;
        return () -> {
            claims.retainAll(copiedClaims);
            newest = copiedRecord;
        };
    }

    @Override
    public CompletableFuture<Listing> list(Generation ownClaim, LogPosition have) {
        listings++;
        if (damaged != null && damaged.equals(newest) && damaged.position().isAfter(have)) {
            return CompletableFuture.failedFuture(new IOException("the newest record is damaged"));
        }
        return call(() -> new Listing(
                highestRival(ownClaim),
                newest != null && newest.position().isAfter(have) && !hidesRecords ? newest : null));
    }

    @Override
    public CompletableFuture<Optional<String>> admit(Checkpoint seed, Founder founder) {
        if (hangs) {
            // It lists the catalogs in two ways.
            return failAfter(2 * TIMEOUT_NANOS);
        }
        return call(() -> {
            lastReplicasChains = founder.replicasChains();
            if (founder.restoring() && hasGap) {
                return Optional.of("the archive lacks an entry");
            } else if (founder.restoring()) {
                sealedLater = _ -> false;
            }
            return Optional.of("the archive has sealed later blocks").filter(_ -> sealedLater.test(seed));
        });
    }

    private <T> CompletableFuture<T> write(Supplier<T> action) {
        return readOnly ? CompletableFuture.failedFuture(new IOException("the archive is read-only")) : call(action);
    }

    private <T> CompletableFuture<T> failAfter(long nanos) {
        CompletableFuture<T> result = new CompletableFuture<>();
        after.accept(() -> result.completeExceptionally(new IOException("the archive gave no answer")), nanos);
        return result;
    }

    private <T> CompletableFuture<T> call(Supplier<T> action) {
        if (hangs) {
            return failAfter(TIMEOUT_NANOS);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        after.accept(
                () -> {
                    if (!isAway()) {
                        T value = action.get();
                        after.accept(() -> result.complete(value), halfACall());
                        return;
                    }
                    if (random.nextInt(8) == 0) {
                        after.accept(() -> result.complete(action.get()), random.nextLong(LATEST_WRITE_NANOS));
                    }
                    result.completeExceptionally(new IOException("the archive is away"));
                },
                halfACall());
        return result;
    }

    private long halfACall() {
        return shortestCallNanos / 2 + random.nextLong(longestCallNanos() / 2);
    }
}
