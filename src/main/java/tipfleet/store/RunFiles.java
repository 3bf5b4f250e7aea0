package tipfleet.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tipfleet.node.DurableFiles;
import tipfleet.node.Folders;
import tipfleet.store.run.Entries;
import tipfleet.store.run.Run;
import tipfleet.store.run.RunFile;
import tipfleet.store.run.RunWriter;

/**
 * The files of the base's runs. There is no manifest: a run exists once its index file has its name, which says what it
 * covers, and a run that a longer one covers is rubbish. So a merge or a compaction takes effect in one rename.
 *
 * <p>Index files are mapped, since each read asks the filter of every run. Data files are twelve times their size and
 * are not: the page tables would grow with the history.
 */
final class RunFiles implements Closeable {
    private final StoreFolder folder;
    private final Function<IOException, RuntimeException> onFailedRead;
    private final OpenFiles<Path> descriptors;

    RunFiles(StoreFolder folder, Function<IOException, RuntimeException> onFailedRead) {
        this.folder = folder;
        this.onFailedRead = onFailedRead;
        this.descriptors = new OpenFiles<>(OpenFile::channel, 2 * Base.MOST_RUNS);
    }

    /** The fewest runs that cover the log from its start without a gap, oldest first. Deletes all other files. */
    List<RunName> sweep() throws IOException {
        List<Path> others = new ArrayList<>(StoreFolder.list(DurableFiles.createDirectories(folder.base())));
        // A process that was killed may have renamed a run without syncing the folder, and its inputs go next.
        DurableFiles.sync(folder.base());
        Map<Long, RunName> longestFrom = new HashMap<>();
        for (Path file : others) {
            RunName name = RunName.ofIndexFile(String.valueOf(file.getFileName()));
            if (name != null && name.from() < name.to()) {
                longestFrom.merge(name.from(), name, (one, other) -> one.to() > other.to() ? one : other);
            }
        }
        List<RunName> names = new ArrayList<>();
        for (RunName name = longestFrom.get(0L); name != null; name = longestFrom.get(name.to())) {
            names.add(name);
            others.removeAll(List.of(data(name), index(name)));
        }
        for (Path file : others) {
            Folders.delete(file);
        }
        return names;
    }

    BaseRun open(RunName name) {
        Path data = data(name);
        try {
            RunFile dataFile = new RunFile(
                    name.dataFile(),
                    Files.size(data),
                    (position, into) -> descriptors.read(data, position, into),
                    onFailedRead);
            MappedFile index = new MappedFile(index(name));
            try {
                RunFile indexFile = new RunFile(name.indexFile(), index.sizeBytes(), index, onFailedRead);
                return BaseRun.of(name, new Run(dataFile, indexFile), index);
            } catch (RuntimeException e) {
                index.close();
                throw e;
            }
        } catch (IOException e) {
            throw onFailedRead.apply(e);
        }
    }

    Draft draft(RunName name, int tier, Progress progress, Entries entries) throws IOException {
        return new Draft(name, BaseRun.note(tier, progress), entries);
    }

    /** Needs no sync: a run that comes back is swept away at the next start. */
    void delete(BaseRun run) throws IOException {
        run.mappedIndex().close();
        descriptors.forget(data(run.name()));
        Files.deleteIfExists(index(run.name()));
        Files.deleteIfExists(data(run.name()));
    }

    Path index(RunName name) {
        return folder.base().resolve(name.indexFile());
    }

    @Override
    public void close() throws IOException {
        descriptors.close();
    }

    private Path data(RunName name) {
        return folder.base().resolve(name.dataFile());
    }

    /** A run that is being written in the staging folder. After any failure it is good only for closing. */
    final class Draft implements Closeable {
        private final RunName name;
        private final byte[] note;
        private final Path stagedData;
        private final Path stagedIndex;
        private final RunWriter writer;

        private Draft(RunName name, byte[] note, Entries entries) throws IOException {
            this.name = name;
            this.note = note;
            this.stagedData = folder.staging().resolve(name.dataFile());
            this.stagedIndex = folder.staging().resolve(name.indexFile());
            this.writer = new RunWriter(entries, stagedData, stagedIndex);
        }

        /** Writes a few megabytes, and returns whether there is more to write. */
        boolean write() throws IOException {
            return writer.writeSegment();
        }

        void writeAll() throws IOException {
            for (boolean more = true; more; ) {
                more = write();
            }
        }

        /** Durably adds the run to the base's folder, once all of it is written. */
        BaseRun install() throws IOException {
            writer.finish(note);
            DurableFiles.move(stagedData, data(name));
            DurableFiles.move(stagedIndex, index(name));
            return open(name);
        }

        @Override
        public void close() throws IOException {
            writer.close();
            Files.deleteIfExists(stagedData);
            Files.deleteIfExists(stagedIndex);
        }
    }
}
