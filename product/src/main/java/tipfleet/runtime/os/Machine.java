package tipfleet.runtime.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The running kernel, whose clock all of its processes and containers share. */
public final class Machine {
    /** The same for all of them, and random at each boot. */
    public static final long ID = bootId();

    private Machine() {}

    private static long bootId() {
        try {
            UUID id = UUID.fromString(
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
            return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
