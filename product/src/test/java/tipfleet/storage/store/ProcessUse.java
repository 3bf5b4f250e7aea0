package tipfleet.storage.store;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tipfleet.runtime.os.Units;

/** What this process uses, as Linux reports it. */
final class ProcessUse {
    private static final Path SELF = Path.of("/proc/self");
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private ProcessUse() {}

    static long threadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    static long threadAllocatedBytes() {
        return THREADS.getCurrentThreadAllocatedBytes();
    }

    static List<Path> openFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path descriptor : StoreFolder.list(SELF.resolve("fd"))) {
            try {
                files.add(Files.readSymbolicLink(descriptor));
            } catch (NoSuchFileException e) {
                // The listing's own descriptor has been closed.
            }
        }
        return files;
    }

    /** Memory is given outside the heap, which here also holds the synthetic ledger. */
    static String describe() throws IOException {
        long anonymous = Files.readAllLines(SELF.resolve("status")).stream()
                .filter(line -> line.startsWith("RssAnon:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
                .sum();
        return "%s anonymous outside the heap, %d descriptors, %d mappings"
                .formatted(
                        Units.formatBytes(anonymous - Runtime.getRuntime().totalMemory()),
                        openFiles().size(),
                        Files.readAllLines(SELF.resolve("maps")).size());
    }
}
