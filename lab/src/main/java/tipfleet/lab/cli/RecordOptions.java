package tipfleet.lab.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.report.ResultFile;

/** What {@code load} and {@code synthetic} write down as they run. */
final class RecordOptions {
    @Option(
            names = "--results",
            paramLabel = "FILE.jsonl",
            description = "A new file for the figures that `tipfleet load merge` reads.")
    private @Nullable Path results;

    @Option(
            names = "--record",
            paramLabel = "DIR",
            description = "A folder for the record that `tipfleet check` reads.")
    private @Nullable Path record;

    @Option(
            names = "--clock-error",
            paramLabel = "TIME",
            defaultValue = "50ms",
            description = "How far this host's clock may be from the true time, for the record.")
    private Duration clockError;

    @Nullable
    ResultFile createResults() throws IOException {
        return results == null ? null : ResultFile.create(results);
    }

    LoadSettings.@Nullable Recording recording(int chains) throws IOException {
        return record == null
                ? null
                : new LoadSettings.Recording(record, InetAddress.getLocalHost().getHostName(), clockError, chains);
    }
}
