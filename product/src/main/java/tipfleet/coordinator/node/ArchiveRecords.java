package tipfleet.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.Claimants;
import tipfleet.coordinator.raft.Generation;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.coordinator.raft.RecoveryArchive;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.RecordCollector;
import tipfleet.storage.archive.RecoveryKeys;
import tipfleet.storage.archive.UnreadableObjectException;

/**
 * Claims and records as objects in the archive. Safe for any thread.
 *
 * <p>A claim counts by its key alone, and its content names the {@link Claimants}. A record is two checksummed frames, the format's name and a {@link Checkpoint}, under a
 * key made from its position. With one key for all, a late write of an old record would hide a newer one.
 */
public final class ArchiveRecords implements RecoveryArchive {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveRecords.class);
    private static final byte[] CLAIM_FORMAT = "tipfleet claim, version 2".getBytes(UTF_8);
    private static final Codec<Claimants> CLAIMANTS = new Codec<>(Claimants.class);
    private static final Codec<Checkpoint> CODEC = new Codec<>(Checkpoint.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    static final int WRITES_BETWEEN_COLLECTIONS = 64;

    private final Archive archive;
    private final Archive hedged;
    private final Executor blocking;
    private final Precondition beforeClaim;
    private final LogPager pager;
    private final RecordCollector collector;
    private final AtomicLong writes = new AtomicLong();
    private final AtomicBoolean collecting = new AtomicBoolean();
    private volatile String lastWrittenKey = "";
    private volatile List<String> lastClaims = List.of();

    /** A record with its object. */
    public record Stored(String key, Bytes content, Checkpoint record) {
        public Chain chain() {
            return chainOf(record);
        }
    }

    /** The archive answered, and its newest record cannot be used. */
    public static final class DamagedRecordException extends IOException {
        private static final long serialVersionUID = 1;

        DamagedRecordException(String key) {
            super("the newest record, " + key + ", is damaged, or a later release wrote it");
        }
    }

    /** A check that may block, and throws if it fails. */
    interface Precondition {
        void require() throws IOException;
    }

    /** The executor runs each call to the archive, without making one wait for another. */
    public ArchiveRecords(Archive archive, Executor blocking) {
        this(archive, blocking, () -> {});
    }

    ArchiveRecords(Archive archive, Executor blocking, Precondition beforeClaim) {
        this.beforeClaim = beforeClaim;
        // A restore must read a backup before it claims it.
        this.archive = archive.claimedOrNot();
        this.blocking = blocking;
        hedged = this.archive.hedged();
        pager = new LogPager(this.archive);
        collector = new RecordCollector(this.archive);
    }

    @Override
    public CompletableFuture<Optional<Checkpoint>> newestSoundRecord() {
        return call(() -> newestSound(archive));
    }

    static Optional<Checkpoint> newestSound(ObjectStore archive) throws IOException {
        for (String key : RecoveryKeys.RECORDS.newest(archive, RecordCollector.LISTED, TIMEOUT)) {
            Optional<Stored> stored = read(archive, key);
            if (stored.isPresent()) {
                return stored.map(Stored::record);
            }
        }
        return Optional.empty();
    }

    @Override
    public CompletableFuture<Integer> writeClaim(Generation claim, Claimants claimants) {
        CompletableFuture<Boolean> allowed = call(() -> {
            beforeClaim.require();
            return true;
        });
        return allowed.thenCombine(call(this::newestClaims), (_, claims) -> claims)
                .thenCompose(claims -> call(() -> {
                    int rival = highestRival(claims, claim);
                    if (claim.number() == 0 || (rival <= claim.number() && !claims.contains(key(claim)))) {
                        archive.put(
                                key(claim),
                                ChecksummedFrames.frame(CLAIM_FORMAT, CLAIMANTS.encode(claimants)),
                                TIMEOUT);
                    }
                    return rival;
                }));
    }

    @Override
    public CompletableFuture<Claimants> lastClaimants() {
        return call(() -> {
            List<String> claims = newestClaims();
            Optional<byte[]> content =
                    claims.isEmpty() ? Optional.empty() : ReadBack.attempt(archive, claims.getFirst(), TIMEOUT);
            return content.map(bytes -> ChecksummedFrames.scan(bytes).payloads())
                    .filter(frames -> frames.size() == 2 && Arrays.equals(frames.getFirst(), CLAIM_FORMAT))
                    .map(frames -> CLAIMANTS.decode(frames.getLast()))
                    .orElse(Claimants.NONE);
        });
    }

    @Override
    public CompletableFuture<Boolean> hasClaim(int number) {
        return call(() ->
                !archive.list(ArchiveKeys.claim(number, ""), null, 1, TIMEOUT).isEmpty());
    }

    @Override
    public CompletableFuture<OptionalInt> writeRecordUnless(Checkpoint record, Predicate<Checkpoint> forbids) {
        return call(() -> putWithPages(record, forbids)).thenApply(highestClaim -> {
            if (writes.incrementAndGet() % WRITES_BETWEEN_COLLECTIONS == 0 && collecting.compareAndSet(false, true)) {
                blocking.execute(this::collect);
            }
            return highestClaim;
        });
    }

    @Override
    public CompletableFuture<Listing> list(Generation ownClaim, LogPosition have) {
        return call(() -> highestRival(newestClaims(), ownClaim))
                .thenCombine(
                        call(() -> Optional.ofNullable(newestRecordAfter(have))),
                        (rival, record) -> new Listing(rival, record.orElse(null)));
    }

    @Override
    public CompletableFuture<Optional<String>> admit(Checkpoint seed, Founder founder) {
        return call(() -> CopiedArchive.fit(archive, chainOf(seed), founder));
    }

    /** The chain in the archive's newest record, if it has one. */
    public static @Nullable Chain newestChain(ObjectStore archive) throws IOException {
        Stored newest = newestStored(archive, LogPosition.START);
        return newest == null ? null : newest.chain();
    }

    /** An older record is no substitute for a damaged one, since a later tip may have been served. */
    public static @Nullable Stored newestStored(ObjectStore archive, LogPosition after) throws IOException {
        List<String> newest = RecoveryKeys.RECORDS.newest(archive, 1, TIMEOUT);
        if (newest.isEmpty() || !position(newest.getFirst()).isAfter(after)) {
            return null;
        }
        String key = newest.getFirst();
        return read(archive, key).orElseThrow(() -> new DamagedRecordException(key));
    }

    static Optional<Stored> read(ObjectStore archive, String key) throws IOException {
        Optional<Stored> stored;
        try {
            stored = read(archive, key, key);
        } catch (UnreadableObjectException e) {
            return Optional.of(read(archive, key, ArchiveKeys.SPARE_RECORD).orElseThrow(() -> e));
        }
        return stored.isPresent() ? stored : read(archive, key, ArchiveKeys.SPARE_RECORD);
    }

    /** The record of that key, if the object is a sound copy of it. */
    private static Optional<Stored> read(ObjectStore archive, String key, String object) throws IOException {
        return recordIn(archive, object).filter(found -> found.key().equals(key));
    }

    /** The record that the object is a sound copy of, with its proper key. */
    public static Optional<Stored> recordIn(ObjectStore archive, String object) throws IOException {
        byte[] content = ReadBack.get(archive, object, TIMEOUT).orElse(new byte[0]);
        List<byte[]> frames = ChecksummedFrames.scan(content).payloads();
        Checkpoint record = frames.size() == 2
                        && IntStream.rangeClosed(FeatureLevel.ONE, FeatureLevel.SUPPORTED)
                                .anyMatch(level -> Arrays.equals(frames.getFirst(), formatName(level)))
                ? CODEC.decode(frames.getLast())
                : null;
        return Optional.ofNullable(record).map(found -> new Stored(key(found.position()), Bytes.wrap(content), found));
    }

    /** A record's version is its chain's feature level, so that no earlier release reads only the part that it knows. */
    private static byte[] formatName(int level) {
        return ("tipfleet record, version " + Math.max(level, FeatureLevel.ONE)).getBytes(UTF_8);
    }

    private static Chain chainOf(Checkpoint record) {
        return StateEncoding.snapshot(record.state()).chain();
    }

    /** A generation that has been outbid writes no pages, since its successor may have other entries. */
    private OptionalInt putWithPages(Checkpoint record, Predicate<Checkpoint> forbids) throws IOException {
        String key = key(record.position());
        Chain chain = chainOf(record);
        byte[] content = ChecksummedFrames.frame(formatName(chain.level()), CODEC.encode(record));
        if (!hedged.at(chain.level())
                .putIf(
                        key,
                        content,
                        store -> newestOfAnother(store).filter(forbids).isEmpty(),
                        TIMEOUT)) {
            return OptionalInt.empty();
        }
        lastWrittenKey = key;
        int highestClaim = highestRival(newestClaims(), null);
        if (highestClaim <= record.position().generation()) {
            pager.writePagesOf(record.position(), chain);
        }
        return OptionalInt.of(highestClaim);
    }

    /** The newest record, unless it is this node's last or is damaged. So a leader that goes on needs only the listing. */
    private Optional<Checkpoint> newestOfAnother(ObjectStore store) throws IOException {
        List<String> newest = RecoveryKeys.RECORDS.newest(store, 1, TIMEOUT);
        return newest.isEmpty() || newest.getFirst().equals(lastWrittenKey)
                ? Optional.empty()
                : read(store, newest.getFirst()).map(Stored::record);
    }

    private static int highestRival(List<String> claims, @Nullable Generation own) {
        return claims.stream()
                .filter(key -> own == null || !key.equals(key(own)))
                .mapToInt(key -> Math.toIntExact(ArchiveKeys.claimGeneration(key)))
                .max()
                .orElse(0);
    }

    /** A claim's key has a random id, so a listing that repeats the last is of this fleet's archive, and needs no marker. */
    private List<String> newestClaims() throws IOException {
        List<String> claims = lastClaims;
        if (claims.isEmpty() || !claims.equals(RecoveryKeys.CLAIMS.newest(hedged.unchecked(), 2, TIMEOUT))) {
            claims = RecoveryKeys.CLAIMS.newest(hedged, 2, TIMEOUT);
            lastClaims = claims;
        }
        return claims;
    }

    private @Nullable Checkpoint newestRecordAfter(LogPosition have) throws IOException {
        Stored newest = newestStored(archive, have);
        return newest == null ? null : newest.record();
    }

    private void collect() {
        try {
            collector.collect();
        } catch (IOException e) {
            LOG.warn("cannot delete old records from the archive, and will try again later: {}", e.getMessage());
        } finally {
            collecting.set(false);
        }
    }

    private <T> CompletableFuture<T> call(Callable<T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        blocking.execute(() -> {
            try {
                result.complete(action.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private static String key(Generation claim) {
        return ArchiveKeys.claim(claim.number(), HexFormat.of().toHexDigits(claim.id()));
    }

    private static String key(LogPosition position) {
        return ArchiveKeys.record(position.generation(), position.term(), position.index());
    }

    private static LogPosition position(String key) {
        ArchiveKeys.RecordPosition at = ArchiveKeys.recordPosition(key);
        return new LogPosition(Math.toIntExact(at.generation()), Math.toIntExact(at.term()), at.index());
    }
}
