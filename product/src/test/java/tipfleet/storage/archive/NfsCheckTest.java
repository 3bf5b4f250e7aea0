package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.runtime.os.SetupException;

/** The tables of mounts are made up, in the kernel's form. */
class NfsCheckTest {
    private static final String ROOT = "/dev/vda / ext4 rw,relatime 0 0";
    private static final String CACHED = "nfs4 rw,vers=4.2,hard,proto=tcp";
    private static final String NO_ATTRIBUTES = ",acregmin=0,acregmax=0,acdirmin=0,acdirmax=0";
    private static final String UNCACHED = CACHED + NO_ATTRIBUTES + ",lookupcache=none";

    private Path folder;
    private Path shared;

    @BeforeEach
    void makeMountPoint(@TempDir Path temporary) throws IOException {
        folder = temporary.toRealPath();
        shared = Files.createDirectory(folder.resolve("shared disk"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                CACHED,
                "nfs rw,vers=3",
                CACHED + ",lookupcache=none",
                CACHED + NO_ATTRIBUTES,
                CACHED + NO_ATTRIBUTES + ",lookupcache=pos"
            })
    void anArchiveOnAMountThatCachesIsRefusedEvenBeforeItExists(String options) {
        assertThatThrownBy(() -> check(shared.resolve("new/archive"), ROOT, mount(shared, options)))
                .isInstanceOf(SetupException.class)
                .hasMessageContainingAll(shared.toString(), "lookupcache=none,actimeo=0");
    }

    @Test
    void aLinkToSuchAMountIsRefused() throws IOException {
        Path link = Files.createSymbolicLink(folder.resolve("link"), shared);

        assertThatThrownBy(() -> check(link, mount(shared, CACHED), ROOT)).isInstanceOf(SetupException.class);
    }

    @Test
    void onlyTheMountThatHoldsTheArchiveCounts() {
        assertThatNoException().isThrownBy(() -> {
            check(shared, ROOT, mount(shared, UNCACHED));
            check(shared, ROOT, mount(shared, CACHED), mount(shared, UNCACHED));
            check(shared, ROOT, mount(folder, CACHED), mount(shared, "ext4 rw"));
            check(folder.resolve("shared disk 2"), ROOT, mount(shared, CACHED));
        });
    }

    private static String mount(Path point, String typeAndOptions) {
        return "files.example:/export " + point.toString().replace(" ", "\\040") + " " + typeAndOptions + " 0 0";
    }

    private void check(Path archive, String... mounts) throws IOException {
        NfsCheck.requireUncached(archive, Files.write(folder.resolve("mounts"), List.of(mounts)));
    }
}
