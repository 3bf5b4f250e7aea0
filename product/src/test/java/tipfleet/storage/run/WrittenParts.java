package tipfleet.storage.run;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tipfleet.protocol.shard.Shards;

/** Writes the files of parts with given entries. */
public final class WrittenParts {
    /** An entry with its key. */
    public record Keyed(RunKey key, RunEntry entry) {}

    private WrittenParts() {}

    /** The bytes of a run's only part. The entries come oldest first. */
    public static byte[] of(SortedRun run, Shards shards, List<Keyed> entries, Path scratch) throws IOException {
        Part part = new Part(run, 0);
        Path path = Files.createTempFile(scratch, "part", "");
        try (SortBuffer buffer = new SortBuffer(List.of(part), shards);
                FileChannel file = FileChannel.open(path, WRITE)) {
            for (Keyed each : entries) {
                byte[] key = each.key().bytes().array();
                RunEntry entry = each.entry();
                buffer.add(
                                buffer.bucket(key, 0),
                                key,
                                0,
                                entry.height(),
                                entry.index(),
                                entry.value().length())
                        .put(entry.value().array());
            }
            new CompactionFilter(RunPolicy.DEFAULT, null)
                    .write(run.kind(), buffer.sorted(part), PartWriter.open(part, shards, file, _ -> {}));
        }
        return Files.readAllBytes(path);
    }
}
