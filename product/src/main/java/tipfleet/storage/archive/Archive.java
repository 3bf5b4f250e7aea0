package tipfleet.storage.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.SetupException;

/**
 * An object store that answers only while it holds this fleet's marker.
 *
 * <p>A mistyped bucket or an unmounted folder looks like an empty archive, and would make "there is no newer record"
 * true. So the marker is read after every listing and every miss, and before every write or deletion. An object that is
 * found needs no such check, as long as its key names its content.
 *
 * <p>A backup has the fleet's id too, and may lack served blocks or be of a lost history. So for a fleet at {@link FeatureLevel#THREE}
 * the marker must also be {@linkplain ArchiveMarker#isClaimed claimed}.
 *
 * <p>The transfer of a file may outlast its timeout if earlier ones have run out of it: see {@link TransferTimes}.
 */
public final class Archive implements ObjectStore {
    private static final Duration SIGN_OF_LIFE = Duration.ofSeconds(5);

    private final TransferTimes transfers = new TransferTimes();
    private final ObjectStore store;
    private final Supplier<@Nullable FleetId> fleet;
    private final IntSupplier level;

    private interface Read<T, E extends IOException> {
        T within(Duration timeout) throws E;
    }

    /** For a tool, which may use a backup too. */
    public Archive(ObjectStore store, Supplier<@Nullable FleetId> fleet) {
        this(store, fleet, () -> FeatureLevel.BASE);
    }

    /**
     * @param fleet this node's fleet; the archive is away until that is known
     * @param level that fleet's feature level
     */
    public Archive(ObjectStore store, Supplier<@Nullable FleetId> fleet, IntSupplier level) {
        this.level = level;
        this.store = store;
        this.fleet = fleet;
    }

    /** The same store, for a node of that fleet. */
    public Archive of(FleetId id) {
        return new Archive(store, () -> id, level);
    }

    /** The same store, for a fleet at that feature level. */
    public Archive at(int fleetsLevel) {
        return new Archive(store, fleet, () -> fleetsLevel);
    }

    /** The same store, even if it is a backup. */
    public Archive claimedOrNot() {
        return at(FeatureLevel.BASE);
    }

    /** The same archive, for small objects that the tip waits for: see {@link HedgedStore}. A folder's disk would only get more to do. */
    public Archive hedged() {
        return store.mayComeAndGo() ? this : new Archive(new HedgedStore(store), fleet, level);
    }

    /** The store with no look at the marker, for a read whose result shows by itself whose archive this is. */
    public ObjectStore unchecked() {
        return store;
    }

    /** The fleet whose archive this is, or nothing if it has no marker. */
    public Optional<FleetId> marker(Duration timeout) throws ArchiveAwayException {
        return readMarker(timeout).map(ArchiveMarker::fleet);
    }

    /** Makes every node and tool that does not know that {@link FeatureLevel} refuse the archive. From level 3 on, that claims an archive of a lower one. */
    public void requireLevel(int least, Duration timeout) throws ArchiveAwayException {
        ArchiveMarker present = ownMarker(timeout);
        if (present.level() < least) {
            write(new ArchiveMarker(present.fleet(), least, present.isCopy()), timeout);
        }
    }

    /** Like {@link #requireLevel}, for a backup of a fleet at that level. Lower levels know no copies, and their releases must still read it. */
    public void markAsCopy(int sourcesLevel, Duration timeout) throws ArchiveAwayException {
        ArchiveMarker present = ownMarker(timeout);
        if (present.level() < sourcesLevel) {
            write(new ArchiveMarker(present.fleet(), sourcesLevel, sourcesLevel >= FeatureLevel.THREE), timeout);
        }
    }

    /** Makes the store the fleet's archive, even if it is a backup. */
    public void claim(Duration timeout) throws ArchiveAwayException {
        ArchiveMarker present = ownMarker(timeout);
        write(new ArchiveMarker(present.fleet(), Math.max(present.level(), FeatureLevel.THREE), false), timeout);
    }

    /** Gives a store that has no marker to this fleet. Returns the fleet that has it now, which may be an earlier one. */
    public FleetId mark(FleetId proposed, Duration timeout) throws ArchiveAwayException {
        Optional<FleetId> existing = marker(timeout);
        if (existing.isPresent()) {
            return existing.get();
        }
        if (!store.list("", null, 1, timeout).isEmpty() && marker(timeout).isEmpty()) {
            throw new SetupException(
                    "the archive " + store + " has other things in it and no marker; give an empty folder or prefix");
        }
        store.putIfAbsent(ArchiveKeys.MARKER, new ArchiveMarker(proposed, FeatureLevel.ONE, false).content(), timeout);
        return marker(timeout).orElseThrow(this::unmarked);
    }

    /** Returns only if the store answers, and is this fleet's. */
    public void check(Duration timeout) throws ArchiveAwayException {
        // The level is read first, since a marker that is read before the rise need not be claimed yet.
        boolean needsClaim = level.getAsInt() >= FeatureLevel.THREE;
        if (!ownMarker(timeout).isClaimed() && needsClaim) {
            throw new UnclaimedArchiveException(this);
        }
    }

    /** Throws unless the store answers, and has this fleet's id. */
    public ArchiveMarker ownMarker(Duration timeout) throws ArchiveAwayException {
        FleetId ours = fleet.get();
        if (ours == null) {
            throw new ArchiveAwayException("this node uses no archive until a coordinator has told it the fleet's id");
        }
        ArchiveMarker marker = readMarker(timeout).orElseThrow(this::unmarked);
        if (!marker.fleet().equals(ours)) {
            throw new ArchiveAwayException(
                    "the archive %s belongs to fleet %s, and this node to fleet %s; check --archive"
                            .formatted(store, marker.fleet(), ours));
        }
        return marker;
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        Deadline deadline = Deadline.after(timeout);
        store.put(key, content, leftAfterCheck(deadline));
        confirmWrite(deadline);
    }

    /**
     * Writes the object if the condition holds, and returns whether it did. The two are not atomic. The condition reads the store
     * while the marker is read, so its first request costs no time.
     */
    public boolean putIf(String key, byte[] content, Parallel.Call<ObjectStore, Boolean> condition, Duration timeout)
            throws IOException {
        Deadline deadline = Deadline.after(timeout);
        CompletableFuture<Boolean> holds = Parallel.start(store.mayComeAndGo() ? this : store, condition);
        check(deadline.left());
        if (!Parallel.await(holds)) {
            return false;
        }
        store.put(key, content, deadline.left());
        confirmWrite(deadline);
        return true;
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        Duration left = leftAfterCheck(Deadline.after(timeout));
        Deadline deadline = Deadline.after(transfers.allowed(key, left));
        try {
            store.put(key, file, checksum, deadline.left());
            confirmWrite(deadline);
        } catch (ArchiveAwayException e) {
            throw noted(e, key, deadline);
        }
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        Deadline deadline = Deadline.after(timeout);
        store.putIfAbsent(key, content, leftAfterCheck(deadline));
        confirmWrite(deadline);
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        return checkedIfEmpty(left -> store.get(key, left), timeout);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        return checkedIfEmpty(left -> store.get(key, offset, length, left), timeout);
    }

    /** A miss is rare, so a thread reads the marker after it. */
    @Override
    public CompletableFuture<Optional<byte[]>> read(RangeRead read) {
        Read<Optional<byte[]>, ArchiveAwayException> again =
                left -> store.get(read.key(), read.offset(), read.length(), left);
        CompletableFuture<Optional<byte[]>> first = store.read(read);
        CompletableFuture<Optional<byte[]>> checked = first.thenCompose(found -> found.isPresent()
                ? first
                : Parallel.start(found, miss -> confirmed(miss, Optional::isEmpty, again, read.deadline())));
        var _ = checked.whenComplete((_, _) -> first.cancel(false));
        return checked;
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        Deadline deadline = Deadline.after(transfers.allowed(key, timeout));
        try {
            Read<Boolean, IOException> read = left -> store.download(key, target, left);
            return read.within(deadline.left()) || confirmed(false, found -> !found, read, deadline);
        } catch (ArchiveAwayException e) {
            throw noted(e, key, deadline);
        }
    }

    /** Checked even if found: another fleet's archive may have the same block, and it is no copy of ours. */
    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        Deadline deadline = Deadline.after(timeout);
        return confirmed(store.stat(key, timeout), Optional::isEmpty, left -> store.stat(key, left), deadline);
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        Deadline deadline = Deadline.after(timeout);
        Read<List<StoredObject>, ArchiveAwayException> read = left -> store.list(prefix, afterKey, limit, left);
        return confirmed(read.within(timeout), List::isEmpty, read, deadline);
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        store.delete(key, leftAfterCheck(Deadline.after(timeout)));
    }

    @Override
    public void close() {
        store.close();
    }

    @Override
    public String toString() {
        return store.toString();
    }

    private Optional<ArchiveMarker> readMarker(Duration timeout) throws ArchiveAwayException {
        Optional<byte[]> content = store.get(ArchiveKeys.MARKER, timeout);
        Optional<ArchiveMarker> marker = content.flatMap(ArchiveMarker::parse);
        if (content.isPresent() && marker.isEmpty()) {
            throw new ArchiveAwayException(
                    "the marker of the archive " + store + " is damaged, or a newer tipfleet wrote it");
        }
        return marker;
    }

    private void write(ArchiveMarker marker, Duration timeout) throws ArchiveAwayException {
        claimedOrNot().put(ArchiveKeys.MARKER, marker.content(), timeout);
    }

    /** A transfer that runs out of time while the marker answers is slow, and gets longer when it is tried again. */
    private ArchiveAwayException noted(ArchiveAwayException failure, String key, Deadline deadline) {
        try {
            if (deadline.hasPassed()) {
                check(SIGN_OF_LIFE);
                transfers.ranOut(key);
            }
        } catch (ArchiveAwayException e) {
            failure.addSuppressed(e);
        }
        return failure;
    }

    private Duration leftAfterCheck(Deadline deadline) throws ArchiveAwayException {
        check(deadline.left());
        return deadline.left();
    }

    private <T> Optional<T> checkedIfEmpty(Read<Optional<T>, ArchiveAwayException> read, Duration timeout)
            throws ArchiveAwayException {
        Deadline deadline = Deadline.after(timeout);
        Optional<T> result = read.within(timeout);
        return result.isPresent() ? result : confirmed(result, Optional::isEmpty, read, deadline);
    }

    /** A folder may have come back between a miss and the marker, so there a miss counts only with the marker on both sides of it. */
    private <T, E extends IOException> T confirmed(T result, Predicate<T> isMiss, Read<T, E> read, Deadline deadline)
            throws E, ArchiveAwayException {
        check(deadline.left());
        if (!store.mayComeAndGo() || !isMiss.test(result)) {
            return result;
        }
        T again = read.within(deadline.left());
        check(deadline.left());
        return again;
    }

    /** If a folder was unmounted after the marker was read, the write went to the bare mount point. */
    private void confirmWrite(Deadline deadline) throws ArchiveAwayException {
        if (store.mayComeAndGo()) {
            check(deadline.left());
        }
    }

    private ArchiveAwayException unmarked() {
        return new ArchiveAwayException("the archive " + store
                + " has no marker, so it is empty, not mounted or the wrong place; check --archive");
    }
}
