package tipfleet.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.os.DurableFiles;

/** A fleet that outlasts a disk fault proves nothing unless the fault is real. */
@Tag("tools")
class VolumesIT {
    @TempDir
    Path directory;

    @Test
    void aPowerLossDropsWhatWasNotSyncedAndKeepsWhatWas() throws Exception {
        assumeTrue(Sandbox.isRoot(), "loop devices need root");

        assertThat(inSandbox("power-loss")).isEqualTo("[synced]");
    }

    @Test
    void aPlainFolderIsNeverTakenForAVolumeThatMayLosePower() {
        assertThatThrownBy(() -> Volumes.ownVolume(directory)).hasMessageEndingWith("is not a volume of its own");
    }

    @Test
    void aFullDiskTakesNoWriteUntilItIsHealed() throws Exception {
        assertThat(inSandbox("full-disk")).isEqualTo("[after]");
    }

    private String inSandbox(String kind) throws IOException, InterruptedException {
        return inSandbox(Inside.class, kind, directory.resolve("data").toString());
    }

    /** Returns what the main class prints. */
    static String inSandbox(Class<?> main, String... arguments) throws IOException, InterruptedException {
        List<String> java = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName()));
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("tipfleet."))
                .forEach(name -> java.add(1, "-D" + name + "=" + System.getProperty(name)));
        java.addAll(List.of(arguments));
        Process process = Sandbox.around(java).redirectErrorStream(true).start();
        return process.inputReader().readAllAsString().strip();
    }

    /** Prints the names of the files that hold anything after the fault. */
    static final class Inside {
        private Inside() {}

        public static void main(String[] arguments) throws Exception {
            Path data = Path.of(arguments[1]);
            Volumes volumes = new Volumes(Sandbox.enter(), FaultSchedule.parse(arguments[0] + " all for 0s"));
            volumes.mount(data);
            byte[] content = new byte[10_000];
            if (arguments[0].equals("power-loss")) {
                DurableFiles.write(data.resolve("synced"), content);
                Files.write(data.resolve("unsynced"), content);
                volumes.cutPower(data);
                volumes.restorePower(data);
            } else {
                Undo heal = volumes.fill(data);
                try {
                    Files.write(data.resolve("during"), content);
                } catch (IOException expected) {
                    heal.run();
                    Files.write(data.resolve("after"), content);
                }
            }
            try (var files = Files.list(data)) {
                System.out.println(files.filter(file -> file.toFile().length() > 0)
                        .map(Path::getFileName)
                        .toList());
            }
        }
    }
}
