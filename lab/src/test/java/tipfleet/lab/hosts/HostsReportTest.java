package tipfleet.lab.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.record.FaultLogParser;
import tipfleet.lab.record.Holding;
import tipfleet.lab.record.ReportedBlock;
import tipfleet.lab.report.Line;
import tipfleet.protocol.ledger.Hash;

class HostsReportTest {
    private static final long SECOND = 1_000_000;

    /** Posted at 9, 11 and 13 s, and accepted a second later. */
    private final List<Line.Accepted> blocks = List.of(block(0), block(1), block(2));

    @TempDir
    Path folder;

    @Test
    void aBlocksSpreadCountsLaterBlocksAndLeavesOutReplicasThatAreDown() {
        var spread = spread(held("replica-0", 0, 10), held("replica-1", 1, 12), held("replica-2", 0, 12));

        assertThat(spread.millis(blocks.get(0))).isEqualTo(Map.of("replica-0", 1000.0, "replica-1", 3000.0));
        assertThat(spread.millis(blocks.get(2))).containsEntry("replica-0", Double.POSITIVE_INFINITY);
    }

    @Test
    void aReturningReplicaHasCaughtUpOnlyWithABlockThatIsStillTheNewest() {
        var spread = spread(held("replica-2", 0, 13), held("replica-2", 1, 14));

        assertThat(spread.millisToCatchUp("replica-2", 11 * SECOND, blocks)).isEqualTo(3000.0);
    }

    @Test
    void onlyAFullOrStarvedClientOrStoreVoidsARun() throws IOException {
        assertThat(usage("client-1", 60, 10).voidsTheRun()).isFalse();
        assertThat(usage("client-1", 70, 10).voidsTheRun()).isTrue();
        assertThat(usage("store-3", 10, 20).voidsTheRun()).isTrue();
        assertThat(usage("replica-7", 50, 50).voidsTheRun()).isFalse();
        var oneFullThread = Map.of("seconds", 10.0, "cpu user", 20.0, "cpu idle", 80.0, "busiest thread", 9e9);
        assertThat(new HostPeriod("client-1", "peak", oneFullThread).voidsTheRun())
                .isTrue();
    }

    @Test
    void theTableGivesMeansOverHostsForEachSecond() throws IOException {
        String table =
                UsageTable.of("Each", Map.of("peak", List.of(usage("replica-0", 20, 0), usage("replica-1", 60, 10))));

        assertThat(table)
                .containsPattern("p100 +70.0")
                .containsPattern("stolen by the hypervisor +5.0")
                .containsPattern("packets eth0 +150.0")
                .contains("busiest in peak: replica-1 70% (10% stolen");
    }

    private HostPeriod usage(String host, int user, int stolen) throws IOException {
        Path file = Files.writeString(
                folder.resolve(host + HostPeriod.SUFFIX),
                "peak\tseconds\t2\npeak\tpackets eth0\t300\npeak\tcpu user\t%d\npeak\tcpu stolen\t%d\npeak\tcpu idle\t%d\n"
                        .formatted(user, stolen, 100 - user - stolen));
        return HostPeriod.read(file).getFirst();
    }

    private BlockSpread spread(Holding... holdings) {
        var log = FaultLogParser.parse(
                "faults 1 replicas=3 coordinators=1 clock-error-ms=0\nnode replica-2 two\n8 pause replica-2\n11 heal replica-2\n");
        return new BlockSpread(blocks, List.of(holdings), log.faults());
    }

    private static Line.Accepted block(int sequence) {
        return new Line.Accepted(
                (10 + 2L * sequence) * SECOND, sequence, sequence, hash(sequence), hash(sequence - 1), false, 1000.0);
    }

    private static Holding held(String replica, int sequence, long second) {
        return new Holding(replica, new ReportedBlock(sequence, hash(sequence)), second * SECOND);
    }

    private static Hash hash(int sequence) {
        return new Hash(1, 2, 3, sequence);
    }
}
