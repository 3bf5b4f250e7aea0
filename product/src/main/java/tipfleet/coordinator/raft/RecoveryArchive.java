package tipfleet.coordinator.raft;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The archive's claims and records. No call blocks, and each ends within seconds. A write that fails may still land. */
public interface RecoveryArchive {
    /**
     * What a founder needs from the archive.
     *
     * @param highestRival the highest number in any claim but the founder's own, or 0
     * @param record the newest record, if that is newer than what the founder has
     */
    record Listing(int highestRival, @Nullable Checkpoint record) {}

    /**
     * What a founder knows beside its seed.
     *
     * @param restoring an operator has asked for a restore
     * @param replicasChains the newest chains of the replicas that have answered
     */
    record Founder(boolean restoring, List<ReplicaChain> replicasChains) {}

    /** Passes over damaged records, so it need not have the last tip. */
    CompletableFuture<Optional<Checkpoint>> newestSoundRecord();

    /**
     * Gives the highest number in any other claim, and then stores this one, unless that is higher. So the claims of one archive
     * are in the order in which their generations ran, whatever the dates. A claim of number 0 is always stored.
     */
    CompletableFuture<Integer> writeClaim(Generation claim, Claimants claimants);

    default CompletableFuture<Integer> writeClaim(Generation claim) {
        return writeClaim(claim, Claimants.NONE);
    }

    /** Those of the highest claim, or none if it does not say. */
    CompletableFuture<Claimants> lastClaimants();

    CompletableFuture<Boolean> hasClaim(int number);

    /**
     * Stores the record, then lists the claims, and gives the highest number among them. A founder stores its claim and then
     * lists the records. So either it finds this record, or this call finds its claim.
     */
    default CompletableFuture<Integer> writeRecord(Checkpoint record) {
        return writeRecordUnless(record, _ -> false).thenApply(OptionalInt::orElseThrow);
    }

    /**
     * The same, but first reads the newest record. If that is sound and the test is true of it, it stores nothing and gives nothing.
     *
     * @param forbids runs on any thread, and need not be asked about this member's own last record
     */
    CompletableFuture<OptionalInt> writeRecordUnless(Checkpoint record, Predicate<Checkpoint> forbids);

    /** Sees every write that finished before this call. */
    CompletableFuture<Listing> list(Generation ownClaim, LogPosition have);

    /** Readies the rest of the archive for a generation with that seed, or says why there may be none. */
    CompletableFuture<Optional<String>> admit(Checkpoint seed, Founder founder);
}
