package tipfleet.storage.parts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.OpenFiles;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Head;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SortedRun;

/**
 * The parts on this disk. They are a cache: the archive or the window has everything in them, so a damaged one is simply
 * deleted. A merged run's parts take the place of its inputs' one by one, so a key may be found in any mix of the two.
 * Changes take this object's lock, and reads take none.
 */
public final class LocalRuns implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalRuns.class);
    private static final Pattern FILE_NAME = Pattern.compile("(.+)\\.([0-9]{1,8})");
    private static final Held[] NONE = {};

    /** In how many runs the disk fetches a list's entries at once. */
    private static final int COLD_RUNS = 3;

    /** Newest first, and of two that end together, the wider first. */
    private static final Comparator<Held> READ_ORDER = Comparator.comparingLong(
                    (Held held) -> -held.run().last())
            .thenComparingLong(held -> held.run().first());

    /** A run of which some parts are here. */
    private record Held(SortedRun run, AtomicReferenceArray<@Nullable LocalPart> parts, AtomicInteger count) {}

    /** A search makes one for each run. Under a replica's compiler options, a lambda that captures costs five times as much. */
    private record Find(Search search, List<RunEntry> found) implements LocalPart.Use {
        @Override
        public void with(PartReader reader) throws IOException {
            reader.find(search, found);
        }
    }

    private final Path folder;
    private final OpenFiles<LocalPart> descriptors;
    /** The bytes off the heap that are left for parts' filters and directories, which are 1 to 4% of their files. A small machine gives 200 MiB. */
    private final Semaphore indexMemory =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 5, 0, Integer.MAX_VALUE));

    private volatile Map<Index, Held[]> byKind = Map.of();
    private final Map<Part, LocalPart> all = new ConcurrentHashMap<>();
    private final Queue<LocalPart> damaged = new ConcurrentLinkedQueue<>();
    private final Queue<Part> changed = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong changes = new AtomicLong();
    private final LongAdder damagedCount = new LongAdder();

    public LocalRuns(Path folder, int openParts, Indexes indexes) throws IOException {
        descriptors = new OpenFiles<>(LocalPart::path, openParts);
        this.folder = DurableFiles.createDirectories(folder);

        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Part part = parse(file.getFileName().toString(), indexes);
                if (part == null) {
                    Folders.delete(file);
                } else {
                    try {
                        register(new LocalPart(part, file, Files.size(file)));
                    } catch (NoSuchFileException e) {
                        LOG.info("{} was deleted just now, and will be fetched again", part);
                    }
                }
            }
        }
    }

    /**
     * Searches until the first heights that no part here covers.
     *
     * @return the first height that is still to be searched; outside the search's range if none is
     */
    public long search(Search search, Shards shards, List<RunEntry> found) {
        Index base = search.kind().base();
        if (base == null || heldRuns(base).length == 0) {
            return searchRuns(search, LongUnaryOperator.identity(), shards, found);
        }
        return new RunWalk<RuntimeException>(search, found) {
            @Override
            protected @Nullable Head head(SortedRun run, Search rest) {
                return LocalRuns.this.head(run, rest, shards);
            }

            @Override
            protected long searchRuns(Search some, LongUnaryOperator skip) {
                return LocalRuns.this.searchRuns(some, skip, shards, found);
            }
        }.walk(runs(base));
    }

    /** What that base has for the search. Null if this disk has no sound copy of the part. */
    public @Nullable Head head(SortedRun base, Search search, Shards shards) {
        Held held = held(base);
        LocalPart part = held == null
                ? null
                : held.parts().get(base.partIndex(search.key().point()));
        List<Head> read = new ArrayList<>(1);
        return part != null && read(part, shards, reader -> read.add(reader.findHead(search))) ? read.getFirst() : null;
    }

    private long searchRuns(Search search, LongUnaryOperator skip, Shards shards, List<RunEntry> found) {
        ScanRange range = search.range();
        Held[] newestFirst = heldRuns(search.kind());
        long next = skip.applyAsLong(range.start());
        ColdReadException cold = null;
        int coldRuns = 0;
        for (int i = 0; i < newestFirst.length && range.contains(next); i++) {
            Held held = newestFirst[range.ascending() ? newestFirst.length - 1 - i : i];
            SortedRun run = held.run();
            LocalPart part = run.covers(next)
                    ? held.parts().get(run.partIndex(search.key().point()))
                    : null;
            try {
                if (part != null && find(part, search, next, shards, found)) {
                    next = found.size() >= search.limit()
                            ? -1
                            : skip.applyAsLong(range.beyond(run.first(), run.last()));
                }
            } catch (ColdReadException e) {
                // The disk is fetching that page, so it may as well fetch those that the search is likely to read next.
                // A hashed run has no filter, and seldom has the key.
                if (!e.isFetching() || !(run.format().isHashed() || (search.limit() > 1 && ++coldRuns < COLD_RUNS))) {
                    throw e;
                }
                cold = e;
                next = skip.applyAsLong(range.beyond(run.first(), run.last()));
            }
        }
        if (cold != null) {
            throw cold;
        }
        return next;
    }

    @Nullable
    public LocalPart get(Part part) {
        return all.get(part);
    }

    public boolean has(Part part) {
        return all.containsKey(part);
    }

    public boolean hasWhole(SortedRun run) {
        Held held = held(run);
        return held != null && held.count().get() == run.partCount();
    }

    /** The lowest height of which some part of that kind is here. It is above every height if there is none. */
    public long lowestHeight(Index kind) {
        Held[] newestFirst = heldRuns(kind);
        return newestFirst.length == 0
                ? Long.MAX_VALUE
                : newestFirst[newestFirst.length - 1].run().first();
    }

    public Collection<LocalPart> parts() {
        return all.values();
    }

    /** The runs of which some part is here, in the order in which they are read. */
    public List<SortedRun> runs(Index kind) {
        return Stream.of(heldRuns(kind)).map(Held::run).toList();
    }

    public long bytes() {
        return bytes.get();
    }

    /** Rises whenever a part comes or goes. */
    public long changes() {
        return changes.get();
    }

    /** The next part that has come or gone, for the one caller that keeps a table of them. */
    public @Nullable Part pollChanged() {
        return changed.poll();
    }

    public long damagedCount() {
        return damagedCount.sum();
    }

    /** Takes over a complete file. Its name need not be durable: a part that is lost is fetched or built again. */
    public void install(Part part, Path file) throws IOException {
        DurableFiles.sync(file);
        place(part, file);
    }

    private synchronized void place(Part part, Path file) throws IOException {
        if (!has(part)) {
            Path path = DurableFiles.createDirectories(folder).resolve(fileName(part));
            long size = Files.size(file);
            Files.move(file, path, StandardCopyOption.ATOMIC_MOVE);
            register(new LocalPart(part, path, size));
        }
    }

    public synchronized void delete(LocalPart part) throws IOException {
        if (!all.remove(part.part(), part)) {
            return;
        }
        Index kind = part.part().run().kind();
        Held held = Objects.requireNonNull(held(part.part().run()));
        held.parts().set(part.part().index(), null);
        if (held.count().decrementAndGet() == 0) {
            replace(
                    kind,
                    Stream.of(heldRuns(kind))
                            .filter(other -> !other.run().equals(held.run()))
                            .toArray(Held[]::new));
        }
        part.markDeleted();
        try {
            Files.deleteIfExists(part.path());
            descriptors.forget(part);
        } finally {
            bytes.addAndGet(-part.bytes());
            changed.add(part.part());
            changes.incrementAndGet();
        }
    }

    /** Durably deletes the parts that end above that height. Another history may come to have runs of the same names. */
    public void deleteAbove(long height) throws IOException {
        List<LocalPart> above = all.values().stream()
                .filter(held -> held.part().run().last() > height)
                .toList();
        for (LocalPart held : above) {
            delete(held);
        }
        if (!above.isEmpty()) {
            DurableFiles.sync(DurableFiles.createDirectories(folder));
        }
    }

    /** Durably leaves what {@link SortedRun#upTo} does of each part. Nothing may be reading them. */
    public void truncate(Settled base) throws IOException {
        for (LocalPart held : List.copyOf(all.values())) {
            SortedRun left = held.part().run().upTo(base);
            if (!held.part().run().equals(left)) {
                if (left != null) {
                    place(new Part(left, held.part().index()), held.path());
                }
                delete(held);
            }
        }
        DurableFiles.sync(folder);
    }

    /** Takes a part out of use at once. It does not block; {@link #deleteDamaged} does the rest. */
    public void markDamaged(LocalPart part, IOException cause) {
        Held held = held(part.part().run());
        if (held != null && held.parts().compareAndSet(part.part().index(), part, null)) {
            LOG.warn("dropping {}, to be fetched again: {}", part.part(), cause.toString());
            damagedCount.increment();
            damaged.add(part);
        }
    }

    public void deleteDamaged() throws IOException {
        for (LocalPart part = damaged.poll(); part != null; part = damaged.poll()) {
            delete(part);
        }
    }

    /** Checks a whole part, and drops it if it is damaged. Returns whether it is here and sound. */
    public boolean verify(LocalPart part, Shards shards) throws IOException {
        try {
            part.verify(shards);
            return true;
        } catch (DamagedFileException e) {
            markDamaged(part, e);
            deleteDamaged();
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        descriptors.close();
        all.values().forEach(LocalPart::dropIndex);
    }

    private boolean find(LocalPart part, Search search, long next, Shards shards, List<RunEntry> found) {
        int before = found.size();
        SortedRun run = part.part().run();
        // Only a run that is entered in its middle has heights that are searched already.
        boolean atEdge = next == (search.range().ascending() ? run.first() : run.last());
        Search rest = atEdge ? search : search.over(search.range().from(next));
        boolean sound = read(part, shards, new Find(rest, found));
        if (!sound) {
            found.subList(before, found.size()).clear();
        }
        return sound;
    }

    private boolean read(LocalPart part, Shards shards, LocalPart.Use use) {
        try {
            return part.read(descriptors, indexMemory, shards, use);
        } catch (IOException e) {
            if (e instanceof DamagedFileException) {
                markDamaged(part, e);
            }
            return false;
        }
    }

    private void register(LocalPart part) {
        SortedRun run = part.part().run();
        Held held = held(run);
        if (held == null) {
            held = new Held(run, new AtomicReferenceArray<>(run.partCount()), new AtomicInteger());
            replace(
                    run.kind(),
                    Stream.concat(Stream.of(heldRuns(run.kind())), Stream.of(held))
                            .sorted(READ_ORDER)
                            .toArray(Held[]::new));
        }
        held.parts().set(part.part().index(), part);
        held.count().incrementAndGet();
        all.put(part.part(), part);
        bytes.addAndGet(part.bytes());
        changed.add(part.part());
        changes.incrementAndGet();
    }

    private Held[] heldRuns(Index kind) {
        return byKind.getOrDefault(kind, NONE);
    }

    private void replace(Index kind, Held[] runs) {
        Map<Index, Held[]> next = new HashMap<>(byKind);
        next.put(kind, runs);
        byKind = next;
    }

    private @Nullable Held held(SortedRun run) {
        for (Held held : heldRuns(run.kind())) {
            if (held.run().equals(run)) {
                return held;
            }
        }
        return null;
    }

    private static String fileName(Part part) {
        return part.run().localName() + "." + part.index();
    }

    private static @Nullable Part parse(String fileName, Indexes indexes) {
        Matcher fields = FILE_NAME.matcher(fileName);
        SortedRun run = fields.matches() ? SortedRun.parse(fields.group(1), indexes) : null;
        int index = run == null ? 0 : Integer.parseInt(fields.group(2));
        return run == null || index >= run.partCount() ? null : new Part(run, index);
    }
}
