package tipfleet.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.blockfile.BlockFile;
import tipfleet.node.Folders;

/**
 * The index of every merged block: a row of immutable sorted runs, each for a stretch of the settled log. It holds
 * accounts, and positions in block files; no bodies.
 *
 * <p>One thread at a time changes and closes it; any thread reads, through a {@link BaseView}. It may be closed while
 * views are in use, and their reads then fail cleanly.
 */
final class Base implements Closeable {
    /** Each run costs every read a filter probe. A year of full-size blocks needs about half as many as this. */
    static final int MOST_RUNS = 40;

    private static final Logger LOG = LoggerFactory.getLogger(Base.class);

    /** A cached reader is about 300 bytes, and saves a look-up of its height. */
    private static final int READERS_PER_OPEN_FILE = 16;

    final BlockFiles files;

    /** Readers of final blocks, in the slot that their height gives. */
    final AtomicReferenceArray<@Nullable BlockFile> readers;

    private final RunFiles runFiles;
    private final Compactor compactor;
    private final Runnable onDamage;
    private final AtomicBoolean damaged = new AtomicBoolean();
    private volatile boolean closed;

    /** Oldest first. */
    private List<BaseRun> runs = List.of();

    private final List<BaseView> views = new ArrayList<>();

    /** Runs that a compaction has replaced, and that views may still read. */
    private final List<BaseRun> replaced = new ArrayList<>();

    private Base(StoreFolder folder, StoreSettings settings, BlockFiles files, Runnable onDamage) {
        this.files = files;
        this.onDamage = onDamage;
        this.readers = new AtomicReferenceArray<>(settings.openFiles() * READERS_PER_OPEN_FILE);
        this.runFiles = new RunFiles(folder, this::failed);
        this.compactor = new Compactor(folder, runFiles, settings.reserveBytes());
    }

    /** Opens the base, or an empty one in place of one that is damaged. */
    static Base open(StoreFolder folder, StoreSettings settings, BlockFiles files, Runnable onDamage)
            throws IOException {
        Base base = new Base(folder, settings, files, onDamage);
        try {
            for (RunName name : base.runFiles.sweep()) {
                base.add(base.runFiles.open(name));
            }
            return base;
        } catch (IOException | DamagedDataException e) {
            base.close();
            if (!base.isDamaged()) {
                throw DiskFullException.classify(new IOException("cannot open the base: " + e.getMessage(), e));
            }
            Folders.delete(folder.base());
            return open(folder, settings, files, onDamage);
        }
    }

    /** The base as it is now, with one reference for the caller. */
    BaseView view() {
        views.removeIf(view -> !view.isHeld());
        views.add(new BaseView(this, runs));
        return views.getLast();
    }

    /** Adds the batch in one atomic, durable step. Throws {@link DamagedDataException} if a block file is at fault. */
    void merge(Batch batch) throws IOException {
        RunName name = new RunName(
                batch.entries().getFirst().sequence(), batch.progress().count());
        try (RunFiles.Draft draft = runFiles.draft(name, 0, batch.progress(), BatchEntries.of(batch, files))) {
            draft.writeAll();
            add(draft.install());
        }
    }

    /** Takes one step of compaction, and returns whether there was any to take. */
    boolean compact() throws IOException {
        deleteUnread();
        List<BaseRun> after = compactor.step(runs);
        if (after == null) {
            return false;
        }
        runs.stream().filter(run -> !after.contains(run)).forEach(replaced::add);
        runs = after;
        return true;
    }

    List<BaseRun> runs() {
        return runs;
    }

    boolean isDamaged() {
        return damaged.get();
    }

    boolean isClosed() {
        return closed;
    }

    /** Records a failed read, and returns what the reader should throw. */
    DamagedDataException failed(IOException cause) {
        if (!closed && DamagedDataException.isDamage(cause) && damaged.compareAndSet(false, true)) {
            LOG.warn("the base is damaged, and will be rebuilt from the block files: {}", cause.toString());
            onDamage.run();
        }
        return new DamagedDataException("cannot read the base: " + cause, cause);
    }

    @Override
    public void close() throws IOException {
        if (!closed) {
            closed = true;
            try (runFiles;
                    compactor) {
                Stream.concat(runs.stream(), replaced.stream())
                        .forEach(run -> run.mappedIndex().close());
            }
        }
    }

    private void add(BaseRun newest) {
        runs = Stream.concat(runs.stream(), Stream.of(newest)).toList();
    }

    /** Deleting a large file takes a while, so it is not left to the query that releases the last view. */
    private void deleteUnread() throws IOException {
        for (BaseRun run : List.copyOf(replaced)) {
            if (views.stream().noneMatch(view -> view.isHeld() && view.runs().contains(run))) {
                replaced.remove(run);
                runFiles.delete(run);
            }
        }
    }
}
