package tipfleet.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.storage.store.FilledStore;
import tipfleet.testing.Mutant;
import tipfleet.testing.Mutant.Edit;

/** The real store on a real ext4 volume that loses power, as it is and with "holding before fsync" planted in it. */
@Tag("tools")
class StorePowerLossIT {
    @Test
    void heldBlocksSurviveAPowerLossAndHoldingBeforeFsyncIsCaught(@TempDir Path directory) throws Exception {
        assumeTrue(Sandbox.isRoot(), "loop devices need root");

        assertThat(VolumesIT.inSandbox(Inside.class, directory.toString()))
                .contains("as it is: kept", "holding before fsync: lost");
    }

    static final class Inside {
        private Inside() {}

        public static void main(String[] arguments) throws Exception {
            Volumes volumes = new Volumes(Sandbox.enter(), FaultSchedule.parse("power-loss all for 0s"));
            Mutant neverSyncs = new Mutant(List.of(new Edit("runtime.os.DurableFiles", "channel.force(true);", "")));
            System.out.println("as it is: " + outcome(volumes, Path.of(arguments[0], "honest"), new FilledStore()));
            System.out.println("holding before fsync: "
                    + outcome(volumes, Path.of(arguments[0], "planted"), neverSyncs.instantiate(FilledStore.class)));
        }

        private static String outcome(Volumes volumes, Path data, BiConsumer<Path, Runnable> story) throws Exception {
            volumes.mount(data);
            story.accept(data, () -> {
                try {
                    volumes.cutPower(data);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            volumes.restorePower(data);
            return new FilledStore().isKeptIn(data) ? "kept" : "lost";
        }
    }
}
