package tipfleet.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.backup.ArchiveBackup;
import tipfleet.protocol.chain.Tip;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.FolderStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.RcloneStore;

@Command(
        name = "backup",
        description =
                "Copy an archive, which may be live, and check the copy. A repeat copies only what is new or damaged.")
final class BackupCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "ARCHIVE",
            description = "A folder, s3://BUCKET/PREFIX, or an rclone path such as remote:folder.")
    private String source;

    @Parameters(index = "1", paramLabel = "COPY", description = "The same: an empty place, or an earlier copy.")
    private String copy;

    @Option(
            names = "--upload-wait",
            paramLabel = "TIME",
            defaultValue = "30s",
            description = "How long to wait for the next of the tip's blocks, if the archive lacks some.")
    private Duration uploadWait;

    @Option(
            names = "--recheck-within",
            paramLabel = "TIME",
            defaultValue = "0s",
            description =
                    "For a copy that is too large to read at each backup: read all of it again over so much time, such as 720h.")
    private Duration recheckWithin;

    @Mixin
    private BucketOptions bucket;

    @Option(
            names = "--copy-endpoint",
            paramLabel = "URL",
            description = "The copy's S3 server. Default: the archive's.")
    private @Nullable URI copyEndpoint;

    @Option(
            names = "--copy-region",
            paramLabel = "REGION",
            description = "The region of the copy's bucket. Default: the archive's.")
    private @Nullable String copyRegion;

    @Option(
            names = "--copy-credentials",
            paramLabel = "FILE",
            description = "The keys of the copy's bucket. Default: the archive's.")
    private @Nullable Path copyCredentials;

    @Override
    public Integer call() throws IOException {
        ToolScratch scratch = ToolScratch.create("backup");
        Path folder = scratch.folder();
        ArchiveBackup backup;
        try {
            backup = new ArchiveBackup(
                    open(source, bucket::locate, folder),
                    open(copy, place -> bucket.locate(place, copyEndpoint, copyRegion, copyCredentials), folder));
        } catch (IOException | RuntimeException e) {
            scratch.close();
            throw e;
        }
        // From here on it is the one place that cleans up, whether the command ends by itself or by a signal.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(backup, scratch)));
        return report(backup.run(folder, uploadWait, recheckWithin));
    }

    private int report(ArchiveBackup.Result result) {
        Tip tip = result.chain().tip();
        System.out.println(
                copy + " restores to " + (tip == null ? "a fleet with no tip" : "block " + tip.block()) + ".");
        if (result.losses() > 0) {
            System.err.println("tipfleet: both the archive and the copy lack the " + result.losses()
                    + " older objects that are named above");
        }
        return result.losses() > 0 ? 1 : 0;
    }

    private static void cleanUp(ArchiveBackup backup, ToolScratch scratch) {
        try (scratch) {
            backup.release();
        } catch (IOException e) {
            System.err.println("tipfleet: see that the archive's object `hold`, and " + scratch.folder()
                    + ", are gone: " + e.getMessage());
        }
    }

    private static ObjectStore open(String place, Function<String, ArchiveLocation> s3, Path scratch) {
        if (place.matches("(?i)s3://.*")) {
            return s3.apply(place).open();
        }
        return RcloneStore.isRemote(place) ? new RcloneStore(place, scratch) : new FolderStore(Path.of(place));
    }
}
