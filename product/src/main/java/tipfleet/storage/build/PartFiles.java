package tipfleet.storage.build;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.cache.Retention;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.parity.ScratchFiles;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalPart;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.PartWriter;

/** Makes parts' files in the scratch room, and moves them to the cache and the archive. Any thread may use it. */
public final class PartFiles implements ScratchFiles {
    private final Path staging;
    private final DiskBudget budget;
    final LocalRuns local;
    final ArchivedRuns archived;
    private final Retention retention;
    final HistoryCounters counters;
    private final AtomicLong drafts = new AtomicLong();

    /** A finished part that is not in the cache yet. Closing it frees its room. */
    final class Draft implements AutoCloseable {
        private final Part part;
        private final Path path = staging.resolve("part-" + drafts.incrementAndGet());
        private final DiskBudget.Reservation room;

        private Draft(Part part, DiskBudget.Reservation room) throws IOException {
            DurableFiles.createDirectories(staging);
            this.room = room;
            this.part = part;
        }

        Part part() {
            return part;
        }

        long sizeBytes() throws IOException {
            return Files.size(path);
        }

        void upload() throws IOException {
            send(part, path, Checksum.of(path));
        }

        PartReader reader(Shards shards, Resources open) throws IOException {
            return Objects.requireNonNull(new LocalPart(part, path, 0).openForScan(shards, open));
        }

        /** Moves it to the cache, where it may be the first to be evicted. */
        void keep() throws IOException {
            local.install(part, path);
            room.close();
            retention.dropReplacedBy(part);
        }

        @Override
        public void close() throws IOException {
            try (room) {
                Files.deleteIfExists(path);
            }
        }
    }

    /** Gives a part its entries. */
    @FunctionalInterface
    interface Contents {
        void writeTo(PartWriter writer) throws IOException;
    }

    public PartFiles(
            Path staging,
            DiskBudget budget,
            LocalRuns local,
            ArchivedRuns archived,
            Retention retention,
            HistoryCounters counters) {
        this.staging = staging;
        this.budget = budget;
        this.local = local;
        this.archived = archived;
        this.retention = retention;
        this.counters = counters;
    }

    Draft write(Part part, Shards shards, DutyCycle pace, Contents contents) throws IOException {
        Draft draft = new Draft(part, budget.reserveScratch());
        try (FileChannel file = FileChannel.open(draft.path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            contents.writeTo(PartWriter.open(draft.part, shards, file, bytes -> {
                draft.room.growTo(bytes);
                pace.pause();
            }));
            return draft;
        } catch (IOException | RuntimeException e) {
            draft.close();
            throw e;
        }
    }

    @Override
    public <T> T withScratch(long bytes, Parallel.Call<Path, T> work) throws IOException {
        try (DiskBudget.Reservation room = budget.reserveScratch()) {
            room.growTo(bytes);
            return ScratchFiles.in(DurableFiles.createDirectories(staging)).withScratch(bytes, work);
        }
    }

    /** Fetches a sealed part into the cache. */
    public Part download(Part part, Shards shards) throws IOException {
        try (Draft draft = new Draft(part, budget.reserveRefill())) {
            archived.download(part, shards, draft.path, draft.room::growTo);
            counters.downloadedBytes.add(Files.size(draft.path));
            draft.keep();
            return part;
        }
    }

    /** Throws if the archive does not answer. */
    public boolean isSoundInArchive(Part part, Shards shards) throws IOException {
        return archived.isSound(part, () -> {
            try (Draft draft = new Draft(part, budget.reserveScratch())) {
                archived.download(part, shards, draft.path, draft.room::growTo);
                return true;
            }
        });
    }

    /** Uploads the cache's copy. Returns false if there is no sound one. */
    public boolean uploadCached(Part part, Shards shards) throws IOException {
        LocalPart held = local.get(part);
        if (held == null) {
            return false;
        }
        try {
            // In this order, damage at any moment fails either the check here or the checksum at the store.
            Checksum checksum = Checksum.of(held.path());
            if (!local.verify(held, shards)) {
                return false;
            }
            send(part, held.path(), checksum);
            return true;
        } catch (DamagedFileException e) {
            local.markDamaged(held, e);
            local.deleteDamaged();
            return false;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    private void send(Part part, Path file, Checksum checksum) throws IOException {
        archived.upload(part, file, checksum);
        counters.uploadedBytes.add(checksum.sizeBytes());
    }

    /** Whether this replica should keep the part, and lacks it. */
    boolean isWanted(Part part) {
        return !local.has(part) && retention.tier(part) != Retention.SPARE && !retention.isOnlyHosted(part);
    }
}
