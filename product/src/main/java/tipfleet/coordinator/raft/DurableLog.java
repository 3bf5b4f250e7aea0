package tipfleet.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.LogImage.Entry;
import tipfleet.coordinator.raft.LogImage.Position;
import tipfleet.coordinator.raft.LogImage.Snapshot;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.Frames;

/**
 * A member's term, vote and log: in memory, and in its file as of the last {@link #sync}. Owned by the log's thread.
 *
 * <p>The file is a frame that names the format, a frame with the whole state, and one frame for each later sync. A new
 * snapshot rewrites it, which is what keeps it bounded.
 */
final class DurableLog {
    private static final byte[] FORMAT = "tipfleet raft log, version 1".getBytes(UTF_8);
    private static final Codec<Change> CODEC = new Codec<>(Change.class);

    /** Sets the term and vote, then replaces every entry above {@code keptIndex}. Only the first has the last four. */
    record Change(
            int term,
            @Nullable String vote,
            long keptIndex,
            List<Entry> entries,
            @Nullable Snapshot snapshot,
            @Nullable String seal,
            int doubt,
            int restart) {}

    private final LogFile file;
    private final LongSupplier nanos;
    private final List<Entry> entries = new ArrayList<>();
    private final long[] recentSyncNanos = new long[3];
    private @Nullable Snapshot snapshot;
    private @Nullable String vote;
    private int term;
    private Setbacks setbacks = Setbacks.NONE;
    private boolean intact;
    private boolean copied;

    private long syncedIndex;
    private boolean termChanged;
    private boolean entriesChanged;
    /** True at first, since the file may end in a torn frame. */
    private boolean needsRewrite = true;

    /** A log that is empty and not intact. */
    DurableLog(LogFile file, LongSupplier nanos) {
        this.file = file;
        this.nanos = nanos;
    }

    /** Reads as much of the file as is sound, and changes nothing in it. */
    static DurableLog open(LogFile file, LongSupplier nanos) throws IOException {
        Frames.Scan scan = Frames.scan(file.read());
        List<byte[]> payloads = scan.payloads();
        if (!payloads.isEmpty() && !Arrays.equals(payloads.getFirst(), FORMAT)) {
            throw new IOException("the log is not in the format that this release reads (" + new String(FORMAT, UTF_8)
                    + "); start the release that wrote it");
        }
        DurableLog log = new DurableLog(file, nanos);
        List<Change> changes = payloads.stream().skip(1).map(CODEC::decode).toList();
        changes.forEach(log::replay);
        log.intact = !changes.isEmpty() && !scan.damaged();
        log.copied = log.intact && file.isCopy(changes.getFirst().seal());
        return log;
    }

    private void replay(Change change) {
        setTerm(change.term(), change.vote());
        setbacks = setbacks.merge(new Setbacks(change.doubt(), change.restart()));
        if (change.snapshot() != null) {
            snapshot = change.snapshot();
        }
        truncateAfter(change.keptIndex());
        append(change.entries());
    }

    /** False if the file was missing or damaged, so that it is known to have forgotten promises. */
    boolean isIntact() {
        return intact;
    }

    /** True if the file is intact but is not the one that this member wrote, so that it may be a backup. */
    boolean isCopied() {
        return copied;
    }

    Setbacks setbacks() {
        return setbacks;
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

    Position end() {
        return new LogImage(snapshot, entries).end();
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

    /** Replaces everything, durably and in one step. */
    void reset(int newTerm, @Nullable String newVote, Setbacks newSetbacks, LogImage image) throws IOException {
        setbacks = newSetbacks;
        setTerm(newTerm, newVote);
        snapshot = image.snapshot();
        entries.clear();
        entries.addAll(image.entries());
        needsRewrite = true;
        copied = false;
        sync();
        intact = true;
    }

    /** Makes a changed term or vote durable. A new term and the vote in it thus cost one sync, not two. */
    void syncTerm() throws IOException {
        if (termChanged) {
            sync();
        }
    }

    void sync() throws IOException {
        long start = nanos.getAsLong();
        if (needsRewrite) {
            file.replace(this::whole);
        } else if (termChanged || entriesChanged) {
            List<Entry> added = entries.stream()
                    .filter(entry -> entry.position().index() > syncedIndex)
                    .toList();
            file.append(Frames.frame(CODEC.encode(new Change(term, vote, syncedIndex, added, null, null, 0, 0))));
        } else {
            return;
        }
        needsRewrite = false;
        termChanged = false;
        entriesChanged = false;
        syncedIndex = end().index();
        System.arraycopy(recentSyncNanos, 0, recentSyncNanos, 1, recentSyncNanos.length - 1);
        recentSyncNanos[0] = nanos.getAsLong() - start;
    }

    /** A copy may have to store a term before its recovery has ended, and must still be known as a copy after that. */
    private byte[] whole(String seal) {
        return Frames.frame(
                FORMAT,
                CODEC.encode(new Change(
                        term, vote, 0, entries, snapshot, copied ? "" : seal, setbacks.doubt(), setbacks.restart())));
    }

    /** The quickest of the last few syncs: long only if the disk is slow time after time. */
    long syncNanos() {
        return Arrays.stream(recentSyncNanos).min().orElseThrow();
    }

    long slowestSyncNanos() {
        return Arrays.stream(recentSyncNanos).max().orElseThrow();
    }
}
