package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.roster.Site;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Placement;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.run.RunPolicy;

/** How long a segment waits for its seal once it is cut, in three zones of busy replicas, of which some fail their turns. */
class SealingTurnsTest {
    private static final RunPolicy POLICY = new RunPolicy(4, 0, 8, 2048, 7, 3);
    private static final Duration CUT = Duration.ofSeconds(40);
    private static final int PATIENCE_SECONDS = 10;

    /** The sealer lists the archive every second, and may do so just before the last upload. */
    private static final int POLL_SECONDS = 2;

    @TempDir
    Path folder;

    private StoreFleet fleet;
    private Owners owners;
    private List<String> all;

    @BeforeEach
    void settleOneSegment() throws IOException {
        fleet = new StoreFleet(folder, 3, 9, 1L << 32, POLICY);
        fleet.grow(5);
        fleet.skippedTasks.add(Upkeep.SEAL);
        fleet.grow(1);
        fleet.round();
        owners = Placement.owners(fleet.stores.keySet().stream()
                .collect(Collectors.toMap(id -> id, id -> new Site("zone-" + zoneOf(id), 1L << 32))));
        all = owners.replicas();
        activate(all);
    }

    @AfterEach
    void close() {
        fleet.close();
    }

    @Test
    void aSoundFleetWaitsForNobody() throws IOException {
        cutSlowly(all);

        assertThat(secondsToSeal(all)).isLessThanOrEqualTo(POLL_SECONDS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aZoneThatHasBorrowedItsBlocksCostsOnePatience(int zone) throws IOException {
        for (String id : all) {
            if (zoneOf(id) == zone) {
                fleet.wipe(id);
                for (Settled entry : fleet.log) {
                    fleet.stores.get(id).borrow(entry.block());
                    fleet.stores.get(id).settle(entry);
                }
            }
        }
        activate(all);
        cutSlowly(outside(zone));

        assertThat(secondsToSeal(all)).isBetween(PATIENCE_SECONDS, PATIENCE_SECONDS + POLL_SECONDS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPausedZoneIsNotWaitedForOnceTheRosterSaysSo(int zone) throws IOException {
        cutSlowly(outside(zone));
        activate(outside(zone));

        assertThat(secondsToSeal(outside(zone))).isLessThanOrEqualTo(POLL_SECONDS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aZoneThatReturnsDoesNotTakeOverASealThatIsUnderWay(int zone) throws IOException {
        activate(outside(zone));
        cutSlowly(outside(zone));
        activate(all);

        assertThat(secondsToSeal(outside(zone))).isLessThanOrEqualTo(PATIENCE_SECONDS + POLL_SECONDS);
    }

    private static int zoneOf(String id) {
        return Integer.parseInt(id.substring("replica-".length())) % 3;
    }

    private List<String> outside(int zone) {
        return all.stream().filter(id -> zoneOf(id) != zone).toList();
    }

    private void activate(List<String> active) {
        fleet.stores.forEach((id, store) -> store.assign(new Duties(id, owners, active)));
    }

    /** A cut's time passes at its first upload. The replicas cut side by side, so the clock goes back for each. */
    private void cutSlowly(List<String> replicas) throws IOException {
        for (String id : replicas) {
            fleet.line(id).interruptAfter(0, () -> fleet.sleep(CUT));
            var _ = Stores.task(fleet.stores.get(id), Upkeep.SEAL).step();
            fleet.sleep(CUT.negated());
        }
        fleet.sleep(CUT);
    }

    private int secondsToSeal(List<String> working) throws IOException {
        int seconds = 0;
        for (; fleet.catalog().settledCount() == 0 && seconds < 600; seconds++) {
            working.forEach(id -> Stores.work(Stores.task(fleet.stores.get(id), Upkeep.SEAL)));
            fleet.sleep(Duration.ofSeconds(1));
        }
        return seconds;
    }
}
