package tipfleet.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.node.ArchiveBinding;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.coordinator.raft.CloneIds;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.LogStamp;
import tipfleet.protocol.chain.RewindPoint;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Heartbeat;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.RecoveryKeys;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.ImportedRuns;
import tipfleet.storage.catalog.LogGapException;
import tipfleet.storage.run.Catalog;

/**
 * Copies a live archive. The newest record, and the catalog of its time, decide what the copy must hold. They are read first and written
 * last, so the copy restores to the last backup that got that far, however a later one ends.
 */
public final class ArchiveBackup {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveBackup.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** In the copy: when the last finished backup began, in milliseconds. */
    private static final String BEGAN = "backups/1/began";

    private static final String COPYS_HOLD = "backups/1/hold";

    private final Archive source;
    private final Archive copy;
    private final FleetId fleet;

    /** A full or read-only source cannot be held, so only the copy's hold keeps all backups apart. */
    private final Hold hold;

    private final Hold copysHold;
    private final ObjectStore guarded;
    private final Set<String> sourcesClaims = ConcurrentHashMap.newKeySet();

    /** What the copy restores to, and how many older objects neither side has a sound file of. */
    public record Result(Chain chain, long losses) {}

    /** Writes nothing. */
    public ArchiveBackup(ObjectStore source, ObjectStore copy) throws IOException {
        fleet = new Archive(source, () -> null)
                .marker(TIMEOUT)
                .orElseThrow(() -> new SetupException(source + " has no marker, so it is no archive, or not mounted"));
        this.source = new Archive(source, () -> fleet);
        this.copy = new Archive(copy, () -> fleet);
        hold = new Hold(this.source, ArchiveKeys.HOLD);
        copysHold = new Hold(this.copy, COPYS_HOLD);
        guarded = new GuardedCopy(this.copy, this::requireEntitled);
    }

    /**
     * Makes or renews the copy, and leaves the source's hold for the caller to {@link #release}.
     *
     * @param patience how long to wait for the next of the tip's blocks to reach the source
     * @param recheckPeriod within that time, backups read the whole copy again. With zero, each does
     */
    public Result run(Path scratch, Duration patience, Duration recheckPeriod) throws IOException {
        refuseOtherHistory();
        hold.refuseIfAnotherRuns();
        try {
            hold.take();
        } catch (ArchiveAwayException e) {
            LOG.warn("going on without a hold on the archive: {}", e.getMessage());
        }
        Hold beating = hold.wasTaken() ? hold : copysHold;
        beating.beat();
        try (var _ = new Heartbeat(Heartbeat.SILENCE, beating::beat)) {
            return renew(scratch, patience, recheckPeriod);
        } finally {
            hold.endBeats();
            releaseCopy();
        }
    }

    private void holdCopy() throws IOException {
        copysHold.refuseIfAnotherRuns();
        copysHold.take();
        if (copysHold.isIn(source)) {
            throw refusal("is the source itself");
        }
    }

    private void releaseCopy() {
        try {
            copysHold.release();
        } catch (IOException e) {
            LOG.debug("leaving the copy's hold for the next backup to take: {}", e.getMessage());
        }
    }

    private Result renew(Path scratch, Duration patience, Duration recheckPeriod) throws IOException {
        Moment moment = readMoment();
        ArchiveRecords.Stored record = moment.record();
        if (record.chain().rewind() != null) {
            throw new IOException("the fleet is in the middle of a rewind; run the backup again when it serves");
        }
        Chain earlier = earlierChain();
        requireSameOldHistory(record.chain());
        if (earlier.version() != 0 && CloneIds.isCloneOf(record.chain().restores(), earlier.restores())) {
            throw refusal("is a backup of the fleet that the source is a clone of");
        }
        requireContinues(record.chain(), earlier);
        requireSameImports(moment, earlier);
        if (!copy.mark(fleet, TIMEOUT).equals(fleet)) {
            throw refusal("belongs to another fleet");
        }
        holdCopy();
        if (!earlierChain().equals(earlier)) {
            throw new IOException("another backup has renewed " + copy + " meanwhile; run this one again");
        }
        if (record.chain().level() >= FeatureLevel.THREE) {
            // From now on a repeat knows that the objects here are of this history, even if this backup leaves no
            // record.
            copy.markAsCopy(record.chain().level(), TIMEOUT);
        }
        ArchivedCatalogs copies = new ArchivedCatalogs(guarded);
        // A backup that was killed after its record may have left a longer catalog, which a rewind has cut.
        if (new ArchivedCatalogs(copy, earlier).readSound().settledCount()
                > Math.max(record.chain().settledCount(), earlier.settledCount())) {
            throw refusal("has later history than the source");
        }
        // The copy may have a merged run that the source has lost. But a catalog beyond the copy's own record is of an
        // unfinished backup, and nothing says of which history.
        List<Catalog> catalogs = new ArrayList<>(moment.catalogs());
        catalogs.addAll(new ArchivedCatalogs(copy, record.chain()).readEachSound(earlier.settledCount()));

        Recheck recheck = new Recheck(recheckPeriod, lastBegan(), Instant.now());
        HistoryCopy history = new HistoryCopy(source, guarded, record.chain(), catalogs, recheck, scratch);
        long paged = recheckPeriod.isZero()
                ? 0
                : GenerationStart.sharedAmongFirst(LogPage.firstRemembered(earlier), earlier, record.chain());
        long losses = history.copy(paged, patience);
        if (!hold.wasTaken() && history.lacksReplacedRun()) {
            throw new IOException("the fleet has replaced runs that this backup could not hold, so the copy still"
                    + " restores to what it did before; run the backup again");
        }
        // After the blocks, so that each one that was copied has its mark.
        losses += history.copyAll(ArchiveKeys.STAGED);
        losses += history.copyAll(ArchiveKeys.CLAIMS);
        losses += history.copyAll(ArchiveKeys.MOVES);
        if (!earlier.restores().containsAll(record.chain().restores())) {
            forgetUndoneMoves();
        }
        requireEntitled();
        copy.markAsCopy(record.chain().level(), TIMEOUT);
        copies.deleteBeyond(earlier.settledCount());
        history.commit();
        // In this order, a copy never looks like a live archive, whose newest record has no spare.
        guarded.put(ArchiveKeys.SPARE_RECORD, record.content().array(), TIMEOUT);
        guarded.put(record.key(), record.content().array(), TIMEOUT);

        for (String older : RecoveryKeys.RECORDS.all(copy, TIMEOUT)) {
            if (older.compareTo(record.key()) > 0) {
                guarded.delete(older, TIMEOUT);
            }
        }
        losses += history.copyTruncatedRuns();
        history.prune();
        copy.put(
                BEGAN,
                ChecksummedFrames.frame(
                        Long.toString(recheck.now().toEpochMilli()).getBytes(UTF_8)),
                TIMEOUT);
        return new Result(record.chain(), losses);
    }

    /** Lets the fleet delete replaced history again. Any thread may call it. */
    public void release() throws IOException {
        releaseCopy();
        hold.release();
    }

    private Instant lastBegan() throws IOException {
        return ChecksummedFrames.scan(ReadBack.attempt(copy, BEGAN, TIMEOUT).orElse(new byte[0])).payloads().stream()
                .map(millis -> Instant.ofEpochMilli(Long.parseLong(new String(millis, UTF_8))))
                .findFirst()
                .orElse(Instant.EPOCH);
    }

    /** A record, and the catalogs of its time. */
    private record Moment(ArchiveRecords.Stored record, List<Catalog> catalogs) {}

    private Moment readMoment() throws IOException {
        Chain before = newestRecord().chain();
        ArchivedCatalogs catalogs = new ArchivedCatalogs(source, before);
        // In this order, a fleet that records its tips has no catalog that is later than the record.
        List<Catalog> newest = catalogs.readEach();
        List<ArchivedCatalogs.Listed> listed = catalogs.list();
        ArchiveRecords.Stored record = newestRecord();
        if (Terms.generation(record.chain().version()) != Terms.generation(before.version())
                || !Objects.equals(record.chain().past(), before.past())) {
            // Other catalogs count in the new generation, and the import's may not have been read.
            return readMoment();
        } else if (listed.stream()
                .anyMatch(each -> each.settledCount() > record.chain().settledCount())) {
            throw new IOException("the newest record in " + source
                    + " is older than its history. See that the coordinator can write there");
        }
        return new Moment(record, newest);
    }

    /** A restore deletes the moves that lead to the lost site. Otherwise the copy keeps those that the source has lost. */
    private void forgetUndoneMoves() throws IOException {
        for (StoredObject move : copy.listAll(ArchiveKeys.MOVES, TIMEOUT)) {
            if (source.stat(move.key(), TIMEOUT).isEmpty()) {
                guarded.delete(move.key(), TIMEOUT);
            }
        }
    }

    private ArchiveRecords.Stored newestRecord() throws IOException {
        ArchiveRecords.Stored record = ArchiveRecords.newestStored(source, LogPosition.START);
        if (record == null) {
            // Nothing takes the spare by itself, since a fleet may have run here since it was written.
            throw new IOException(source
                    + ArchiveRecords.recordIn(source, ArchiveKeys.SPARE_RECORD)
                            .map(spare -> " has lost its record. If no fleet has run on it, copy "
                                    + ArchiveKeys.SPARE_RECORD + " to " + spare.key())
                            .orElse(" has no record of a tip yet"));
        }
        return record;
    }

    private void requireEntitled() throws ArchiveAwayException {
        hold.require();
        copysHold.require();
        if (hasHadItsOwnFleet()) {
            throw new ArchiveAwayException("a fleet has started on " + copy + ", so the backup has stopped");
        }
    }

    /** A fleet that runs on the copy first stores a claim there, and claims are never deleted. */
    private boolean hasHadItsOwnFleet() throws ArchiveAwayException {
        List<String> claims = RecoveryKeys.CLAIMS.all(copy, TIMEOUT).stream()
                .filter(key -> ArchiveKeys.claimGeneration(key) > 0)
                .toList();
        if (!sourcesClaims.containsAll(claims)) {
            sourcesClaims.addAll(RecoveryKeys.CLAIMS.all(source, TIMEOUT));
        }
        return !sourcesClaims.containsAll(claims);
    }

    private void refuseOtherHistory() throws IOException {
        Optional<FleetId> marked = copy.marker(TIMEOUT);
        if (marked.isEmpty()) {
            return;
        } else if (!marked.get().equals(fleet)) {
            throw refusal("belongs to another fleet");
        }
        List<String> records = RecoveryKeys.RECORDS.all(copy, TIMEOUT);
        List<String> sources = RecoveryKeys.RECORDS.newest(source, 2, TIMEOUT);
        if (hasHadItsOwnFleet()) {
            throw refusal("has had a coordinator that the source does not know of, so it may be a live archive");
        } else if (!records.isEmpty()
                && (sources.isEmpty() || records.getFirst().compareTo(sources.getFirst()) < 0)) {
            throw refusal("has a later record than the source. Are the two the wrong way round?");
        } else if (records.size() > 1
                && sources.equals(List.of(records.getFirst()))
                && source.stat(ArchiveKeys.SPARE_RECORD, TIMEOUT).isPresent()
                && !hasSpareOf(copy, records.getFirst())) {
            // No tip has come since the source was copied. Only a backup writes a spare, and it keeps one record.
            throw refusal(
                    "looks like the live archive that the source was copied from. Are the two the wrong way round?");
        } else if (copy.ownMarker(TIMEOUT).isClaimed()) {
            throw refusal("is not marked as a copy, so it may be a live archive");
        }
    }

    private static boolean hasSpareOf(Archive archive, String record) throws IOException {
        return ArchiveRecords.recordIn(archive, ArchiveKeys.SPARE_RECORD)
                .filter(spare -> spare.key().equals(record))
                .isPresent();
    }

    /** After a restore from an older backup, a later one holds a history that the fleet has left. */
    private void requireContinues(Chain chain, Chain earlier) throws IOException {
        if (earlier.recentSettled().isEmpty()) {
            return;
        }
        // The blocks that a rewind gave up stay in the source's history, as abandoned ones.
        RewindPoint rewind = new LogStamp(Terms.generation(earlier.version()), earlier.settledCount()).cutBy(chain);
        if (rewind != null && wasRewound(earlier, rewind, chain)) {
            return;
        }
        Settled last = earlier.recentSettled().getLast();
        ArchivedLog log = new ArchivedLog(source, chain);
        boolean continues =
                GenerationStart.sharedEntries(earlier, chain).orElse(Long.MAX_VALUE) >= earlier.settledCount()
                        ? log.from(last.sequence()).stream().findFirst().equals(Optional.of(last))
                        : GenerationStart.isOutgrown(chain) && beginsWithCopysLog(log, earlier);
        if (!continues) {
            throw refusal("has blocks that are not in the source's history, as after a restore from an older backup");
        }
    }

    /** A restore takes a marked copy's record as the word on its old runs, so none of another history may get under that record. */
    private void requireSameOldHistory(Chain chain) throws IOException {
        Optional<String> ofSource = new ArchiveBinding(source).objection(chain);
        if (ofSource.isPresent()) {
            throw new SetupException(source + " " + ofSource.get() + ", so it is not copied");
        }
        boolean isUnbound =
                copy.marker(TIMEOUT).isPresent() && !copy.ownMarker(TIMEOUT).isCopy();
        Optional<String> ofCopy = isUnbound ? new ArchiveBinding(copy).objection(chain) : Optional.empty();
        if (ofCopy.isPresent()) {
            throw refusal(ofCopy.get());
        }
    }

    /** The copy's runs are joined with the source's, so it must have none of an import that a restore has undone. */
    private void requireSameImports(Moment moment, Chain earlier) throws IOException {
        if (copy.marker(TIMEOUT).isEmpty()) {
            return;
        }
        Catalog sources = moment.catalogs().stream().reduce(Catalog.EMPTY, Catalog::join);
        for (Catalog each : new ArchivedCatalogs(copy, earlier).readEachSound(earlier.settledCount())) {
            if (!ImportedRuns.areTheFleets(
                    each, sources, moment.record().chain().past())) {
                throw refusal(
                        "has an import that is not in the source's history, as after a restore from an older backup");
            }
        }
    }

    private boolean wasRewound(Chain earlier, RewindPoint rewind, Chain chain) throws IOException {
        try {
            return new ArchivedLog(copy, earlier).from(rewind.base().sequence()).contains(rewind.base());
        } catch (LogGapException e) {
            BlockInfo last = earlier.recentSettled().getLast().block();
            Settled again = new ArchivedLog(source, chain).find(last.hash());
            return again != null && again.block().equals(last);
        }
    }

    /** Compares every entry. It is for a chain that has had so many foundings that it may have forgotten the copy's generation. */
    private boolean beginsWithCopysLog(ArchivedLog log, Chain earlier) throws IOException {
        ArchivedLog copied = new ArchivedLog(copy, earlier);
        for (long next = 0; next < earlier.settledCount(); ) {
            List<Settled> ours = log.from(next);
            List<Settled> theirs = copied.from(next);
            int count = Math.min(ours.size(), theirs.size());
            if (count == 0 || !ours.subList(0, count).equals(theirs.subList(0, count))) {
                return false;
            }
            next += count;
        }
        return true;
    }

    /** An unmarked copy has none, and a record that an interrupted backup of 0.5.0 left cut short counts as none. */
    private Chain earlierChain() throws IOException {
        ArchiveRecords.@Nullable Stored earlier;
        try {
            earlier = copy.marker(TIMEOUT).isEmpty() ? null : ArchiveRecords.newestStored(copy, LogPosition.START);
        } catch (ArchiveRecords.DamagedRecordException e) {
            earlier = null;
        }
        return earlier == null ? Chain.EMPTY : earlier.chain();
    }

    private SetupException refusal(String reason) {
        return new SetupException(copy + " " + reason + ". Nothing there was changed; copy to an empty place");
    }
}
