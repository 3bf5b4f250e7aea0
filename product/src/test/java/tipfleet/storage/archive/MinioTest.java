package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests' S3 server must not be what fails a run. */
@Tag("tools")
class MinioTest {
    @TempDir
    Path folder;

    @Test
    void itsPortStaysItsOwnWhileItIsDown() throws IOException {
        try (Minio minio = new Minio(folder);
                Socket outgoing = new Socket()) {
            minio.kill();

            assertThatThrownBy(() -> outgoing.bind(address(minio))).isInstanceOf(BindException.class);
        }
    }

    @Test
    void aStartThatCannotListenFailsWithTheLogAndLeavesNoProcess() throws IOException {
        try (Minio minio = new Minio(folder);
                ServerSocket squatter = new ServerSocket()) {
            minio.kill();
            squatter.bind(address(minio));

            assertThatThrownBy(minio::start).hasMessageContaining("already in use");
            assertThat(ProcessHandle.current().children())
                    .noneMatch(child -> child.info().commandLine().orElse("").contains(folder.toString()));
        }
    }

    private static InetSocketAddress address(Minio minio) {
        return new InetSocketAddress(
                InetAddress.getLoopbackAddress(), minio.endpoint().getPort());
    }
}
