package tipfleet.lab.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.runtime.os.SetupException;

/** Puts a FUSE file system in front of a folder. While its server is stopped, every call and page fault waits in the kernel. */
final class HangingDisks implements AutoCloseable {
    private static final int MOUNT_POLL_MILLIS = 20;

    private final Sandbox sandbox;
    private final Map<Path, Process> servers = new ConcurrentHashMap<>();

    HangingDisks(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void mount(Path data) throws IOException, InterruptedException {
        Object device = Files.getAttribute(data, "unix:dev");
        Process server = sandbox.start(List.of("bindfs", "-f", "--no-allow-other", data.toString(), data.toString()));
        servers.put(data, server);
        while (Files.getAttribute(data, "unix:dev").equals(device)) {
            if (!server.isAlive()) {
                throw new SetupException("a hung disk needs /dev/fuse, and bindfs could not mount " + data);
            }
            Thread.sleep(MOUNT_POLL_MILLIS);
        }
    }

    /** Opening a file makes FUSE drop its cached pages, mapped ones too, so the node's next reads need the disk. */
    void hang(Path data) throws IOException, InterruptedException {
        Tools.run("sh", "-c", "find \"$0\" -type f -exec head -qc0 {} + ; kill -STOP $1", data, pid(data));
    }

    void resume(Path data) throws IOException, InterruptedException {
        Tools.run("sh", "-c", "kill -CONT $0", pid(data));
    }

    @Override
    public void close() {
        servers.values().forEach(Process::destroyForcibly);
    }

    private long pid(Path data) {
        return Objects.requireNonNull(servers.get(data)).pid();
    }
}
