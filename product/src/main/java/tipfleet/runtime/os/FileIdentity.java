package tipfleet.runtime.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;

/** Tells a file that is never changed from its copies, by a time that the kernel sets and no program can restore. */
public final class FileIdentity {
    private FileIdentity() {}

    public static String of(Path file) throws IOException {
        return file.getFileName() + " " + new TreeMap<>(Files.readAttributes(file, "unix:ino,ctime"));
    }
}
