package tipfleet.lab.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tipfleet.cli.ReplicaOptions;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveLocation;
import tools.jackson.core.JacksonException;

/** What {@code up} was told, kept in the fleet's folder so that the next {@code up} needs only {@code --dir}. */
record UpSettings(
        int version,
        int replicas,
        int coordinators,
        @Nullable Integer feeds,
        @Nullable Integer gateways,
        @Nullable Integer zones,
        int basePort,
        Ledger ledger,
        long blockBytes,
        long blockIntervalMillis,
        long seed,

        @Nullable ArchiveLocation archive,
        @Nullable Long diskBudget) {
    static final int VERSION = 1;

    private static final long DEMO_BLOCK_BYTES = 20_000;
    private static final String FILE = "up.json";
    private static final long DEMO_DISK_BYTES = 1_000_000_000;

    enum Ledger {
        SYNTHETIC,
        NONE
    }

    static UpSettings demo(int replicas) {
        return new UpSettings(
                VERSION, replicas, 3, 1, 1, 0, 7000, Ledger.SYNTHETIC, DEMO_BLOCK_BYTES, 2000, 1, null, null);
    }

    static boolean savedIn(Path directory) {
        return Files.exists(directory.resolve(FILE));
    }

    static UpSettings read(Path directory) throws IOException {
        Path file = directory.resolve(FILE);
        try {
            return Mappers.JSON.readValue(Files.readAllBytes(file), UpSettings.class);
        } catch (JacksonException e) {
            throw new SetupException(file + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    void save(Path directory) throws IOException {
        DurableFiles.write(
                directory.resolve(FILE),
                Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    }

    FleetSettings fleet(Path directory) {
        FleetSettings fleet = new FleetSettings(directory, replicas, coordinators, basePort)
                .withFeeds(feeds == null ? 1 : feeds)
                .withGateways(gateways == null ? 1 : gateways)
                .withZones(zones == null ? 0 : zones);
        if (diskBudget != null) {
            fleet = fleet.with(Role.REPLICA, "--disk-budget", Long.toString(ReplicaOptions.checkedBudget(diskBudget)));
        }
        return archive == null ? fleet : fleet.withArchive(archive);
    }

    LedgerSettings synthetic() {
        try {
            return LedgerSettings.of(seed, blockBytes, Duration.ofMillis(blockIntervalMillis));
        } catch (IllegalArgumentException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }

    boolean hasDemoLedger() {
        return ledger == Ledger.SYNTHETIC && blockBytes == DEMO_BLOCK_BYTES;
    }

    /** A demo stops its ledger once its folder has about a gigabyte of blocks. A chosen block size has no such limit. */
    long blockLimit() {
        return hasDemoLedger() ? DEMO_DISK_BYTES / (blockBytes * replicas) : Long.MAX_VALUE;
    }
}
