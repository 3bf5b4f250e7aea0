package tipfleet.lab.chaos;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the data folder of a node that is not running. It knows nothing of the files' formats. */
final class DiskContents {
    private static final int DAMAGED_BYTES = Long.BYTES;

    private DiskContents() {}

    /** Empties the folder, which stays because it may be a mount point. */
    static void wipe(Path data) throws IOException, InterruptedException {
        Tools.run("find", data, "-mindepth", "1", "-delete");
        sync(data);
    }

    static void replace(Path data, Path withContentsOf) throws IOException, InterruptedException {
        wipe(Files.createDirectories(data));
        Tools.run("cp", "-a", withContentsOf + "/.", data);
        sync(data);
    }

    /** A later power loss must drop only what the node itself failed to sync. */
    private static void sync(Path data) throws IOException, InterruptedException {
        Tools.run("find", data, "-exec", "sync", "{}", "+");
    }

    /** Inverts a few bytes in the largest file, the newest, or any one, and says where. */
    static String damage(Path data, RandomGenerator random) throws IOException, InterruptedException {
        List<File> files;
        try (Stream<Path> walk = Files.walk(data)) {
            files = walk.sorted()
                    .map(Path::toFile)
                    .filter(file -> file.isFile() && file.length() > 0)
                    .toList();
        }
        if (files.isEmpty()) {
            return "no file";
        }
        File victim = switch (random.nextInt(3)) {
            case 0 -> files.stream().max(Comparator.comparingLong(File::length)).orElseThrow();
            case 1 ->
                files.stream().max(Comparator.comparingLong(File::lastModified)).orElseThrow();
            default -> files.get(random.nextInt(files.size()));
        };
        long start = random.nextLong(victim.length());
        try (FileChannel file = FileChannel.open(victim.toPath(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            invert(file, start);
        }
        sync(victim.toPath());
        return "%s at byte %d of %d".formatted(victim, start, victim.length());
    }

    /** Doing it again undoes it. */
    static void invert(FileChannel file, long start) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(DAMAGED_BYTES);
        file.read(bytes, start);
        file.write(bytes.putLong(0, ~bytes.getLong(0)).flip(), start);
    }
}
