package tipfleet.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.LogImage.Entry;
import tipfleet.coordinator.raft.LogImage.Position;
import tipfleet.coordinator.raft.LogImage.Snapshot;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.ChecksummedFrames;

/**
 * All that a member stores: in memory, and in its file as of the last {@link #sync}. Owned by the log's thread.
 *
 * <p>The file is a frame that names the format, a frame with the whole state, and one frame for each later sync. A new
 * snapshot rewrites it, which is what keeps it bounded.
 */
final class DurableLog {
    private static final byte[] FORMAT = "tipfleet raft log, version 2".getBytes(UTF_8);
    private static final byte[] FORMAT_OF_0_4_0 = "tipfleet raft log, version 1".getBytes(UTF_8);
    private static final Codec<Change> CODEC = new Codec<>(Change.class);

    /** Each generation's log begins with its seed, as a snapshot here. Its first leader has the next term. */
    static final Position SEED = new Position(1, 1);

    /**
     * Sets the term and vote, then replaces every entry above {@code keptIndex}.
     *
     * @param snapshot only in the first
     * @param header only if it has changed
     */
    record Change(
            int term,
            @Nullable String vote,
            long keptIndex,
            List<Entry> entries,
            @Nullable Snapshot snapshot,
            @Nullable Header header) {}

    /**
     * What recovery adds to Raft's state.
     *
     * @param generation the one that the term, the vote and the entries belong to
     * @param seed the position that the generation's seed had
     * @param claim the highest generation number that this member has stopped for or run in
     * @param blank the file was missing or damaged, and the member has not run since
     * @param replaced a later process has this member's name
     * @param unclaimed the last generation that it has agreed to found without the archive
     */
    record Header(
            int generation,
            LogPosition seed,
            int claim,
            StartNumbers startNumbers,
            boolean blank,
            boolean replaced,
            int unclaimed) {
        static final Header BLANK = new Header(0, LogPosition.START, 0, StartNumbers.NONE, true, false, 0);
    }

    private final LogFile file;
    private final LongSupplier nanos;
    private final List<Entry> entries = new ArrayList<>();
    private final long[] recentSyncNanos = new long[3];
    private @Nullable Snapshot snapshot;
    private @Nullable String vote;
    private int term;
    private Header header = Header.BLANK;

    private Header syncedHeader = Header.BLANK;
    private long syncedIndex;
    private boolean termChanged;
    private boolean entriesChanged;
    /** True at first, since the file may end in a torn frame. */
    private boolean needsRewrite = true;

    private DurableLog(LogFile file, LongSupplier nanos) {
        this.file = file;
        this.nanos = nanos;
    }

    /** Reads as much of the file as is sound, and changes nothing in it. */
    static DurableLog open(LogFile file, LongSupplier nanos) throws IOException {
        ChecksummedFrames.Scan scan = ChecksummedFrames.scan(file.read());
        if (!scan.payloads().isEmpty() && !Arrays.equals(scan.payloads().getFirst(), FORMAT)) {
            throw new IOException("the log is not in the format that this release reads (" + new String(FORMAT, UTF_8)
                    + "); start the release that wrote it");
        }
        DurableLog log = replay(file, nanos, scan);
        if (scan.damaged()) {
            Header read = log.header;
            log.header = new Header(
                    read.generation(),
                    read.seed(),
                    read.claim(),
                    read.startNumbers(),
                    true,
                    read.replaced(),
                    read.unclaimed());
        }
        return log;
    }

    /** Gives a member its first log, which is empty. It may have started without one, and stored numbers. */
    static void create(LogFile file) throws IOException {
        DurableLog log = open(file, () -> 0);
        if (!log.isBlank() || log.isReplaced() || log.position().isAfter(LogPosition.START)) {
            throw new IOException("it already has a log");
        }
        log.reset(0, LogPosition.START, 0, null, LogImage.EMPTY);
    }

    /** Rewrites a log of release 0.4.0, in one step, as the state at its last entry. Leaves any other file alone. */
    static void upgrade(LogFile file, Function<LogImage, Bytes> replay) throws IOException {
        ChecksummedFrames.Scan scan = ChecksummedFrames.scan(file.read());
        if (scan.payloads().isEmpty() || !Arrays.equals(scan.payloads().getFirst(), FORMAT_OF_0_4_0)) {
            return;
        }
        DurableLog old = replay(file, () -> 0, scan);
        LogPosition end = new LogPosition(0, old.end().term(), old.end().index());
        DurableLog log = new DurableLog(file, () -> 0);
        log.header = new Header(
                0, end, 0, StartNumbers.NONE, scan.damaged() || scan.payloads().size() == 1, false, 0);
        log.snapshot = new Snapshot(SEED, replay.apply(old.image()));
        log.sync();
    }

    private static DurableLog replay(LogFile file, LongSupplier nanos, ChecksummedFrames.Scan scan) {
        DurableLog log = new DurableLog(file, nanos);
        scan.payloads().stream().skip(1).map(CODEC::decode).forEach(log::replay);
        return log;
    }

    private void replay(Change change) {
        setTerm(change.term(), change.vote());
        if (change.header() != null) {
            header = change.header();
        }
        if (change.snapshot() != null) {
            snapshot = change.snapshot();
        }
        truncateAfter(change.keptIndex());
        append(change.entries());
    }

    /** True if the file was missing or damaged, so that it is known to have forgotten promises. */
    boolean isBlank() {
        return header.blank();
    }

    boolean isReplaced() {
        return header.replaced();
    }

    int generation() {
        return header.generation();
    }

    int claim() {
        return header.claim();
    }

    int unclaimed() {
        return header.unclaimed();
    }

    StartNumbers startNumbers() {
        return header.startNumbers();
    }

    int term() {
        return term;
    }

    @Nullable
    String vote() {
        return vote;
    }

    LogImage image() {
        return new LogImage(snapshot, List.copyOf(entries));
    }

    /** Where the log ends within its generation. */
    Position end() {
        return new LogImage(snapshot, entries).end();
    }

    /** The position just before the first entry. */
    Position start() {
        return new LogImage(snapshot, entries).start();
    }

    /** The position of the snapshot or entry with this index, which must be in the log. */
    Position at(long index) {
        Position start = start();
        return index == start.index()
                ? start
                : entries.get(Math.toIntExact(index - start.index() - 1)).position();
    }

    /** As {@link #at}. */
    long hashAt(long index) {
        if (index > start().index()) {
            return entries.get(Math.toIntExact(index - start().index() - 1)).hash();
        }
        return snapshot == null ? 0 : snapshot.hash();
    }

    long endHash() {
        return hashAt(end().index());
    }

    LogOutline outlineFrom(long index) {
        return new LogOutline(
                generation(),
                LongStream.rangeClosed(Math.max(index, start().index()), end().index())
                        .mapToObj(each -> new LogOutline.Mark(at(each), hashAt(each)))
                        .toList());
    }

    /**
     * Where the log ends among all generations. A seed keeps its old position until a leader appends to it. If it took
     * the new number at once, a founding that never got a quorum would outrank the tips served after it.
     */
    LogPosition position() {
        Position end = end();
        return end.isAfter(SEED) ? new LogPosition(header.generation(), end.term(), end.index()) : header.seed();
    }

    /** Every entry up to this one is on the disk. */
    long syncedIndex() {
        return syncedIndex;
    }

    LogPosition seedPosition() {
        return header.seed();
    }

    void setTerm(int newTerm, @Nullable String newVote) {
        term = newTerm;
        vote = newVote;
        termChanged = true;
    }

    void append(List<Entry> added) {
        entries.addAll(added);
        entriesChanged = true;
    }

    void truncateAfter(long index) {
        entries.removeIf(entry -> entry.position().index() > index);
        syncedIndex = Math.min(syncedIndex, index);
        entriesChanged = true;
    }

    /** Drops the entries that the snapshot covers, and the later ones too unless they continue it. */
    void install(Snapshot newer) {
        boolean continues = entries.stream().anyMatch(entry -> entry.position().equals(newer.position()));
        entries.removeIf(entry -> !continues || !entry.position().isAfter(newer.position()));
        snapshot = newer;
        needsRewrite = true;
    }

    void storeClaim(int number) throws IOException {
        store(number, header.startNumbers(), header.replaced(), unclaimed());
    }

    void storeUnclaimed(int number) throws IOException {
        store(header.claim(), header.startNumbers(), header.replaced(), number);
    }

    /** Syncs only if they have changed. */
    void storeStartNumbers(StartNumbers numbers) throws IOException {
        if (!numbers.equals(header.startNumbers())) {
            store(header.claim(), numbers, header.replaced(), unclaimed());
        }
    }

    void markReplaced() throws IOException {
        store(header.claim(), header.startNumbers(), true, unclaimed());
    }

    /** Durably makes this the log of a new generation. */
    void seed(int generation, Checkpoint seed) throws IOException {
        reset(
                generation,
                seed.position(),
                SEED.term(),
                null,
                new LogImage(new Snapshot(SEED, seed.state()), List.of()));
    }

    /** Durably takes a leader's log, with this member's vote in that term spent, since it may have cast one. */
    void copy(Rejoin.Copy copy, String self) throws IOException {
        reset(copy.generation().number(), copy.seed(), copy.term(), self, copy.log());
    }

    /** Makes a changed term or vote durable. A new term and the vote in it thus cost one sync, not two. */
    void syncTerm() throws IOException {
        if (termChanged) {
            sync();
        }
    }

    void sync() throws IOException {
        long start = nanos.getAsLong();
        boolean headerChanged = !header.equals(syncedHeader);
        if (needsRewrite) {
            file.replace(ChecksummedFrames.frame(
                    FORMAT, CODEC.encode(new Change(term, vote, 0, entries, snapshot, header))));
        } else if (termChanged || entriesChanged || headerChanged) {
            List<Entry> added = entries.stream()
                    .filter(entry -> entry.position().index() > syncedIndex)
                    .toList();
            Change change = new Change(term, vote, syncedIndex, added, null, headerChanged ? header : null);
            file.append(ChecksummedFrames.frame(CODEC.encode(change)));
        } else {
            return;
        }
        needsRewrite = false;
        termChanged = false;
        entriesChanged = false;
        syncedHeader = header;
        syncedIndex = end().index();
        System.arraycopy(recentSyncNanos, 0, recentSyncNanos, 1, recentSyncNanos.length - 1);
        recentSyncNanos[0] = nanos.getAsLong() - start;
    }

    /** The quickest of the last few syncs: long only if the disk is slow time after time. */
    long syncNanos() {
        return Arrays.stream(recentSyncNanos).min().orElseThrow();
    }

    long slowestSyncNanos() {
        return Arrays.stream(recentSyncNanos).max().orElseThrow();
    }

    private void store(int claim, StartNumbers numbers, boolean replaced, int unclaimed) throws IOException {
        header = new Header(header.generation(), header.seed(), claim, numbers, header.blank(), replaced, unclaimed);
        sync();
    }

    private void reset(int generation, LogPosition seed, int newTerm, @Nullable String newVote, LogImage image)
            throws IOException {
        header = new Header(
                generation,
                seed,
                Math.max(header.claim(), generation),
                header.startNumbers(),
                false,
                false,
                unclaimed());
        setTerm(newTerm, newVote);
        snapshot = image.snapshot();
        entries.clear();
        entries.addAll(image.entries());
        needsRewrite = true;
        sync();
    }
}
