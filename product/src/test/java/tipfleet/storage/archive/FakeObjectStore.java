package tipfleet.storage.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** An object store in memory, with the faults of a real one. */
public final class FakeObjectStore implements ObjectStore {
    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    private record Entry(byte[] content, Instant modified) {}

    private final NavigableMap<String, Entry> objects = new ConcurrentSkipListMap<>();
    private final List<Runnable> heldWrites = new ArrayList<>();
    private final Set<String> unreadable = ConcurrentHashMap.newKeySet();
    private volatile Predicate<String> refused = _ -> false;
    private volatile Predicate<String> cut = _ -> false;
    private final AtomicLong reads = new AtomicLong();
    private final AtomicLong writes = new AtomicLong();
    private volatile Duration delay = Duration.ZERO;
    private volatile Duration transferTime = Duration.ZERO;
    private volatile boolean away;
    private volatile boolean full;
    private volatile boolean damaging;
    private volatile Predicate<String> damagedOnArrival = _ -> false;
    private boolean holding;

    private final NavigableSet<String> deleteMarkers = new ConcurrentSkipListSet<>();
    private final List<String> slowListings = new CopyOnWriteArrayList<>();
    private volatile int mostMarkers = Integer.MAX_VALUE;

    /** As in a versioned bucket, each deletion now leaves a marker. A listing that would pass more than so many times out. */
    public void keepVersions(int mostMarkersPassed) {
        mostMarkers = mostMarkersPassed;
    }

    /** The prefix of each listing that has timed out among delete markers. */
    public List<String> slowListings() {
        return slowListings;
    }

    /** Every call fails at once. */
    public void setAway(boolean away) {
        this.away = away;
    }

    public boolean isAway() {
        return away;
    }

    /** Every call takes this long, or fails at its timeout. */
    public void setDelay(Duration delay) {
        this.delay = delay;
    }

    /** Moving any object but the marker takes this long more, as over a slow link. */
    public void setTransferTime(Duration time) {
        transferTime = time;
    }

    /** Makes every object that much older, by the store's clock. */
    public void age(Duration by) {
        objects.replaceAll((_, entry) -> new Entry(entry.content, entry.modified.minus(by)));
    }

    /** Gives an object the date of a writer whose clock is wrong. */
    public void date(String key, Instant modified) {
        objects.computeIfPresent(key, (_, entry) -> new Entry(entry.content, modified));
    }

    /** Writes fail, and the rest works. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /** Every read but the marker's has one bit flipped. */
    public void setDamaging(boolean damaging) {
        this.damaging = damaging;
    }

    /** Flips one bit of an object at rest. */
    public void flipBit(String key) {
        byte[] content = objects.get(key).content;
        content[content.length / 2] ^= 1;
    }

    /** Each write of a key that passes the test succeeds, and then has a bit flipped. */
    public void damageOnArrival(Predicate<String> key) {
        damagedOnArrival = key;
    }

    /** Until it is written again, reads of the object fail, as on a store that checks its own bytes and has found damage. */
    public void makeUnreadable(String key) {
        unreadable.add(key);
    }

    /** Reads of such keys fail, as if their objects were in cold storage. */
    public void refuse(Predicate<String> key) {
        refused = key;
    }

    /** Reads of such keys fail on the way, though their objects are whole. */
    public void cutAnswers(Predicate<String> key) {
        cut = key;
    }

    /** Writes fail as if they had timed out, and take effect at {@link #releaseWrites}. */
    public synchronized void holdWrites() {
        holding = true;
    }

    public synchronized void releaseWrites() {
        holding = false;
        heldWrites.forEach(Runnable::run);
        heldWrites.clear();
    }

    /** Loses everything, the marker too. */
    public void wipe() {
        objects.clear();
    }

    /** How many gets and downloads there have been, apart from the marker's. */
    public long reads() {
        return reads.get();
    }

    /** How many writes took effect, apart from the marker's. */
    public long writes() {
        return writes.get();
    }

    public List<String> keys() {
        return List.copyOf(objects.keySet());
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        write(key, content.clone(), true, timeout);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        byte[] content;
        try {
            content = Files.readAllBytes(file);
        } catch (IOException e) {
            throw new ArchiveAwayException("cannot read " + file, e);
        }
        if (!Checksum.of(content).equals(checksum)) {
            throw new ArchiveAwayException("the bytes do not match their checksum");
        }
        write(key, content, true, timeout);
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        write(key, content.clone(), false, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        return get(key, 0, Integer.MAX_VALUE, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        transfer(key, timeout);
        if (unreadable.contains(key)) {
            throw new ReportedDamageException("HTTP 503, SlowDownRead", null);
        } else if (cut.test(key)) {
            throw new ArchiveAwayException("the answer was cut");
        } else if (refused.test(key)) {
            throw new ArchiveRefusedException("HTTP 403, InvalidObjectState", null);
        }
        boolean marker = key.equals(ArchiveKeys.MARKER);
        reads.addAndGet(marker ? 0 : 1);
        return Optional.ofNullable(objects.get(ArchiveKeys.checked(key))).map(entry -> {
            int size = entry.content.length;
            byte[] read = Arrays.copyOfRange(
                    entry.content, (int) Math.min(offset, size), (int) Math.min(offset + length, size));
            if (damaging && !marker && read.length > 0) {
                read[read.length / 2] ^= 1;
            }
            return read;
        });
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        Files.deleteIfExists(target);
        Optional<byte[]> content = get(key, timeout);
        if (content.isPresent()) {
            Files.write(target, content.get());
        }
        return content.isPresent();
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        answer(timeout);
        return Optional.ofNullable(objects.get(ArchiveKeys.checked(key))).map(entry -> describe(key, entry));
    }

    @Override
    public List<StoredObject> list(String prefix, String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        answer(timeout);
        // A server looks for one more key than it gives, to say whether the listing goes on.
        List<StoredObject> found = objects.tailMap(prefix, true).entrySet().stream()
                .takeWhile(entry -> entry.getKey().startsWith(prefix))
                .filter(entry -> afterKey == null || entry.getKey().compareTo(afterKey) > 0)
                .limit(limit + 1)
                .map(entry -> describe(entry.getKey(), entry.getValue()))
                .toList();
        String from = afterKey == null ? prefix : afterKey;
        String to = found.size() > limit ? found.getLast().key() : prefix + "~";
        if (from.compareTo(to) < 0 && deleteMarkers.subSet(from, to).size() > mostMarkers) {
            slowListings.add(prefix);
            throw new ArchiveAwayException("the listing of " + prefix + " timed out");
        }
        return found.stream().limit(limit).toList();
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        answer(timeout);
        objects.remove(ArchiveKeys.checked(key));
        if (mostMarkers < Integer.MAX_VALUE) {
            deleteMarkers.add(key);
        }
    }

    /** Does nothing, since the store outlives the nodes that use it. */
    @Override
    public void close() {}

    @Override
    public String toString() {
        return "in memory";
    }

    private void write(String key, byte[] content, boolean replace, Duration timeout) throws ArchiveAwayException {
        ArchiveKeys.checked(key);
        transfer(key, timeout);
        if (full) {
            throw new ArchiveAwayException("the archive is full");
        }
        Runnable write = () -> {
            objects.merge(key, new Entry(content, Instant.now()), (old, fresh) -> replace ? fresh : old);
            unreadable.remove(key);
            if (damagedOnArrival.test(key)) {
                flipBit(key);
            }
            writes.addAndGet(key.equals(ArchiveKeys.MARKER) ? 0 : 1);
        };
        synchronized (this) {
            if (holding) {
                heldWrites.add(write);
                throw new ArchiveAwayException("the archive did not answer in time");
            }
            write.run();
        }
    }

    private void transfer(String key, Duration timeout) throws ArchiveAwayException {
        answer(key.equals(ArchiveKeys.MARKER) ? delay : delay.plus(transferTime), timeout);
    }

    private void answer(Duration timeout) throws ArchiveAwayException {
        answer(delay, timeout);
    }

    private void answer(Duration wait, Duration timeout) throws ArchiveAwayException {
        boolean late = wait.compareTo(timeout) > 0;
        try {
            if (wait.isPositive()) {
                Thread.sleep(late ? timeout : wait);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ArchiveAwayException("the caller was interrupted", e);
        }
        if (away || late) {
            throw new ArchiveAwayException("the archive does not answer");
        }
    }

    private static StoredObject describe(String key, Entry entry) {
        return new StoredObject(key, entry.content.length, entry.modified);
    }
}
