package tipfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.authority.ClusterFolder;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.Minio;

/** What {@code init} gives gateways of the archive. */
class GatewayKeysTest {
    @TempDir
    private Path folder;

    @Test
    void gatewaysGetNoArchiveWithoutKeysOfTheirOwn() throws Exception {
        init(bucket(), null);

        assertThat(settings("gateway")).containsOnlyKeys("credentials", "host", "coordinators");
        assertThat(home("gateway").resolve(Deployment.ARCHIVE_KEYS)).doesNotExist();
    }

    @Test
    void gatewaysGetTheReadersKeysAndReplicasTheWriters() throws Exception {
        Path readers = keys("reader", "reads");
        ArchiveLocation bucket = bucket();

        init(bucket, readers);

        assertThat(settings("gateway"))
                .containsEntry("archive", "s3://ledger/main")
                .containsEntry("archive-region", "eu-west-1")
                .containsEntry("archive-credentials", Deployment.ARCHIVE_KEYS);
        assertThat(home("gateway").resolve(Deployment.ARCHIVE_KEYS)).hasSameBinaryContentAs(readers);
        assertThat(home("replica").resolve(Deployment.ARCHIVE_KEYS))
                .hasSameBinaryContentAs(Path.of(bucket.credentialsFile()));
    }

    @Test
    void aCopyOfTheWritersKeysIsRefusedForGateways() {
        assertThatThrownBy(() -> init(bucket(), keys("writer", "writes")))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("can only read");
        assertThat(folder.resolve("cluster")).doesNotExist();
    }

    @Test
    void keysForAnArchiveInAFolderAreRefused() {
        assertThatThrownBy(() -> init(ArchiveLocation.folder(folder.resolve("archive")), keys("reader", "reads")))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("is a folder");
    }

    private void init(ArchiveLocation archive, Path gatewaysKeys) throws Exception {
        Deployment.of(List.of("localhost"), List.of("localhost"), archive, gatewaysKeys)
                .writeTo(ClusterFolder.openOrCreate(folder.resolve("cluster")));
    }

    private ArchiveLocation bucket() throws IOException {
        return ArchiveLocation.s3("s3://ledger/main", null, "eu-west-1", keys("writer", "writes"));
    }

    private Path keys(String id, String secret) throws IOException {
        return Files.writeString(Files.createTempFile(folder, id, ""), Minio.keys(id, secret));
    }

    private Map<String, String> settings(String role) throws IOException {
        return SettingsFile.parse(Files.readAllLines(home(role).resolve(role + ".conf")));
    }

    private Path home(String role) {
        return folder.resolve("cluster/hosts").resolve(role);
    }
}
