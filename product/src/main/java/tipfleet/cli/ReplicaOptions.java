package tipfleet.cli;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.protocol.replica.ImportPlan;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.importing.ImportStalls;
import tipfleet.serving.replica.ReplicaSettings;
import tipfleet.storage.store.StoreSettings;

/** The options of a replica, beyond those of every node. */
public final class ReplicaOptions {

    public static final String DISK_BUDGET = "The most that a replica's data folder may hold. Older history is then"
            + " read from other replicas and the archive. Default: nine tenths of the room on its volume.";

    private static final long LEAST_DISK_BUDGET = 20_000_000;

    @Mixin
    private IdleTimeoutOption idle;

    @Mixin
    private ServeLostOption serveLost;

    @Mixin
    private CoordinatorsOption coordinators;

    @Option(
            names = "--retained-bytes",
            defaultValue = "1GB",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "The budget for blocks that are not final yet. Importing ahead of the tip pauses there.")
    private long retainedBytes;

    @Option(
            names = "--min-free-disk",
            defaultValue = "256MiB",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Take no new block when less disk than this would be left.")
    private long minFreeDisk;

    @Option(names = "--disk-budget", paramLabel = "SIZE", converter = SizeConverter.class, description = DISK_BUDGET)
    private @Nullable Long diskBudget;

    @Option(
            names = "--drain-time",
            defaultValue = "1s",
            paramLabel = "TIME",
            description = "How long to keep answering after SIGTERM, unready, so that balancers can move away.")
    private Duration drainTime;

    /**
     * Lets a test imitate a stuck disk. It is off because a stall benches a healthy replica, so turn it on only in a fleet that is under
     * test. See journal/checking-the-promises.md.
     */
    @Option(names = "--drills", description = "Let fault tests stall this replica's imports through its internal port.")
    private boolean drills;

    @Option(names = "--drill-stall-every", paramLabel = "N", description = "For drills: stall one import in N.")
    private int stallOneIn;

    @Option(names = "--drill-stall", defaultValue = "5s", paramLabel = "TIME", description = "How long for.")
    private Duration stall;

    /** Throws {@link SetupException} if no replica could work within so little. */
    public static long checkedBudget(long bytes) {
        if (bytes < LEAST_DISK_BUDGET) {
            throw new SetupException("--disk-budget must be 20MB or more, and should have room for 100 blocks");
        }
        return bytes;
    }

    public ReplicaSettings settings(String id, Path data, int port, StoreSettings store) {
        if (retainedBytes < 1 || stallOneIn < 0) {
            throw new SetupException("--retained-bytes must be positive, and --drill-stall-every not negative");
        }
        return new ReplicaSettings(
                id,
                data,
                port,
                coordinators.seats(),
                new ImportPlan.Limits(ImportPlan.Limits.DEFAULT.blocksAhead(), retainedBytes),
                store.withDisk(
                        diskBudget == null ? StoreSettings.MOST_OF_THE_VOLUME : checkedBudget(diskBudget), minFreeDisk),
                idle.timeout(),
                drainTime,
                serveLost.isChosen(),
                drills || stallOneIn > 0 ? new ImportStalls.Drills(stallOneIn, stall) : null);
    }
}
