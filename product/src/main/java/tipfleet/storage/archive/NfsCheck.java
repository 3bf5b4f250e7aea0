package tipfleet.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.runtime.os.SetupException;

/**
 * Refuses an archive on an NFS mount that caches listings, names or attributes. Such a mount can hide the newest record for up to a minute,
 * and a coordinator that recovers meanwhile would start from an older tip.
 */
final class NfsCheck {
    private static final Path MOUNTS = Path.of("/proc/self/mounts");
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Set<String> NFS = Set.of("nfs", "nfs4");

    /** The kernel shows {@code actimeo=0} and {@code noac} as the last four. */
    private static final List<String> NEEDED =
            List.of("lookupcache=none", "acregmin=0", "acregmax=0", "acdirmin=0", "acdirmax=0");

    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    private record Mount(Path point, String type, List<String> options) {
        static Mount parse(String line) {
            String[] fields = line.split(" ", -1);
            String point = OCTAL_ESCAPE
                    .matcher(fields[1])
                    .replaceAll(escape ->
                            Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
            return new Mount(Path.of(point), fields[2], List.of(fields[3].split(",", -1)));
        }
    }

    private NfsCheck() {}

    /** Checks the mount that the folder is on now. Only Linux lists its mounts in this way. */
    static void requireUncached(Path folder) {
        requireUncached(folder, MOUNTS);
    }

    /** @param mounts a file in the form of {@code /proc/self/mounts} */
    static void requireUncached(Path folder, Path mounts) {
        if (!Files.exists(mounts)) {
            return;
        }
        // The links come first, since following them can set off an automount.
        Path real = withoutLinks(folder);
        linesOf(mounts).stream()
                .map(Mount::parse)
                .filter(mount -> real.startsWith(mount.point()))
                .reduce((first, later) -> later.point().startsWith(first.point()) ? later : first)
                .filter(mount -> NFS.contains(mount.type()) && !mount.options().containsAll(NEEDED))
                .ifPresent(mount -> {
                    throw new SetupException(
                            "the archive %s is on the NFS mount %s, whose caches can hide what another host has just written. Mount it with lookupcache=none,actimeo=0"
                                    .formatted(folder, mount.point()));
                });
    }

    private static List<String> linesOf(Path mounts) {
        try {
            return new String(Files.readAllBytes(mounts), UTF_8).lines().toList();
        } catch (IOException e) {
            throw new SetupException("cannot tell whether the archive is on NFS: " + e, e);
        }
    }

    /** The real path of the folder, or of its nearest parent that exists. A node starts beside a hung mount, which is then judged by its name. */
    private static Path withoutLinks(Path folder) {
        try (TimedCalls calls = new TimedCalls(folder.toString())) {
            return calls.call("find the mount", PATIENCE, () -> {
                Path present = folder.resolve(ArchiveKeys.MARKER);
                while (!Files.exists(present) && present.getParent() != null) {
                    present = present.getParent();
                }
                return present.toRealPath();
            });
        } catch (ArchiveAwayException _) {
            return folder;
        }
    }
}
