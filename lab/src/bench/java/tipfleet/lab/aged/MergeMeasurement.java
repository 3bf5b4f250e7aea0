package tipfleet.lab.aged;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import tipfleet.lab.fleet.S3Server;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.Units;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.run.SizedRun;

/**
 * Has one replica do its whole share of the merges and folds that are due, unpaced, and prints what each round of them costs. The rest of
 * the fleet is computed, and seals a round when this replica has done. What it uploads is thrown away.
 */
record MergeMeasurement(
        AgedReplica replica, ComputedHistory history, ComputedArchive archive, S3Server server, Path uploads) {
    private static final OperatingSystemMXBean PROCESS =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    void run() throws IOException {
        replica.fill();
        for (List<SizedRun> due = history.dueMerges(); !due.isEmpty(); due = history.dueMerges()) {
            System.out.println("MB on the disk: " + replica.megabytesByKind());
            due.stream()
                    .filter(merge -> merge.run().partCount() > 1)
                    .forEach(merge -> System.out.printf(
                            "  level %d, %s: %s in %,d parts%n",
                            merge.level(),
                            merge.run(),
                            Units.formatBytes(merge.bytes()),
                            merge.run().partCount()));
            round(due);
        }
    }

    private void round(List<SizedRun> due) throws IOException {
        archive.requests().clear();
        long cpuNanos = replicasCpuNanos();
        long sent = server.sentBytes();
        long uploaded = replica.store.counters().uploadedBytes.sum();
        long fullest = 0;
        while (replica.step("merge") == TaskStep.WORKED) {
            fullest = Math.max(fullest, replica.store.usage().usedBytes());
            replica.step("evict");
            Folders.delete(uploads);
        }
        history.seal(due);
        archive.publish();
        replica.catchUp();
        System.out.printf(
                Locale.ROOT,
                "This replica's share: %.1f s of a core, %s read, %s uploaded, at most %s of cache%n%s",
                (replicasCpuNanos() - cpuNanos) / 1e9,
                Units.formatBytes(server.sentBytes() - sent),
                Units.formatBytes(replica.store.counters().uploadedBytes.sum() - uploaded),
                Units.formatBytes(fullest),
                archive.requests().toString().indent(4));
    }

    /** It includes the collection of the server's garbage, so it is too high. */
    private long replicasCpuNanos() {
        return PROCESS.getProcessCpuTime() - server.cpuNanos();
    }
}
