package tipfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaCommandTest {
    /** The child waits for each compilation, so the machine's load does not matter. It ends when it finds no credentials. */
    @Test
    void aReplicaHasSha256OptimisedBeforeItJoinsTheFleet(@TempDir Path folder) throws Exception {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@etc/jvm/replica.options",
                        "-Xbatch",
                        "-XX:CompileCommand=quiet",
                        "-XX:CompileCommand=compileonly,sun.security.provider.*::*",
                        "-XX:+PrintCompilation",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "replica",
                        "--port=1",
                        "--data=" + folder.resolve("data"),
                        "--credentials=" + folder.resolve("absent"),
                        "--coordinators=a=127.0.0.1:1",
                        "--archive=" + folder.resolve("archive"))
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);

        assertThat(child.waitFor()).isNotZero();
        assertThat(output)
                .contains("absent")
                .containsPattern(" 4 +sun.security.provider.(SHA2::implCompress |DigestBase::implCompressMultiBlock)");
    }
}
