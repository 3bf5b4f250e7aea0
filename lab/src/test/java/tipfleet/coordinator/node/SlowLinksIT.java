package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.node.HollowFleet.until;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongBiFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.lab.fleet.DelayProxy;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.Seats;
import tipfleet.testing.KnownIssue;

/** Three real coordinator processes that reach each other only through proxies, which delay what passes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SlowLinksIT {
    private final List<DelayProxy> proxies = new ArrayList<>();

    /** In milliseconds, by the names of sender and receiver. */
    private volatile ToLongBiFunction<String, String> delay = (_, _) -> 0;

    private HollowFleet fleet;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        fleet = new HollowFleet(folder, 3, 2, node -> node.start(builder -> interpose(node.id(), builder.command())));
        fleet.addReplicas(5);
    }

    @BeforeEach
    void heal() {
        delay = (_, _) -> 0;
        until("no node is slow", () -> slowAlarms().isEmpty());
        fleet.advance();
        fleet.awaitAllVoting();
    }

    @AfterAll
    void stop() throws IOException {
        fleet.close();
        for (DelayProxy proxy : proxies) {
            proxy.close();
        }
    }

    /** The delay rises by 50 ms every 250 ms, up to a second, so the leader never falls silent. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderWhoseLinkSlowsIsReplacedAndNamedInAnAlarm(boolean inbound) throws Exception {
        String slow = fleet.leader().id();
        long startNanos = System.nanoTime();
        delay = (from, to) -> slow.equals(inbound ? to : from) ? Math.min(1000, millisSince(startNanos) / 250 * 50) : 0;

        until("another leads", () -> !fleet.leader().id().equals(slow));
        System.out.printf("another node led after %d ms%n", millisSince(startNanos));
        until("the delay is at its worst", () -> millisSince(startNanos) > 5000);
        fleet.advance();
        until("the alarm names it", () -> slowAlarms().stream().anyMatch(message -> message.startsWith(slow)));
        assertThat(fleet.leader().id()).isNotEqualTo(slow);
    }

    @Test
    void nodesThatAreSuddenly200MsApartServeAndReplaceAPausedLeader() throws Exception {
        long startNanos = System.nanoTime();
        delay = (_, _) -> 200;
        for (int block = 0; block < 4; block++) {
            fleet.advance();
            System.out.printf("a tip was served after %d ms%n", millisSince(startNanos));
        }

        LocalNode leader = fleet.leader();
        leader.pause();
        try {
            fleet.advance();
        } finally {
            leader.resume();
        }
    }

    @Test
    void aLeaderThatIsTooFarFromTheReplicasHandsOver() throws Exception {
        long term = fleet.term();
        delayReplicasFrom(term, 1000);

        until("another leads", () -> fleet.term() > term);
        fleet.advance();
    }

    /** The replicas are then silent only part of the time, which the count of them need not see twice in a row. */
    @ParameterizedTest
    @ValueSource(ints = {640, 800})
    void butOneWhoseDelayGrowsToJustUnderTheSilenceMayNot(int millis) throws Exception {
        long term = fleet.term();
        for (int step = 1; step <= 8; step++) {
            delayReplicasFrom(term, millis * step / 8);
            Thread.sleep(500);
        }
        Thread.sleep(8000);
        long laterTerm = fleet.term();
        // The delay stays until another leads, since a sudden end would reorder messages.
        delayReplicasFrom(term, 1000);
        until("another leads", () -> fleet.term() > term);

        KnownIssue.mayShow(() -> assertThat(laterTerm).as("the term").isGreaterThan(term));
    }

    private void delayReplicasFrom(long term, int millis) {
        for (HollowReplica replica : fleet.replicas) {
            replica.farDelayNanos = TimeUnit.MILLISECONDS.toNanos(millis);
            replica.farFromTerm = term;
        }
    }

    private List<String> slowAlarms() throws Exception {
        return fleet.admin.fleet().alarms().stream()
                .filter(alarm -> alarm.code().equals("coordinator_slow"))
                .map(FleetView.Alarm::message)
                .toList();
    }

    private void interpose(String self, List<String> command) {
        int place = command.indexOf("--coordinators") + 1;
        Map<String, Endpoint> seats =
                new HashMap<>(Seats.parse(command.get(place)).endpoints());
        seats.replaceAll((seat, address) -> seat.equals(self) ? address : proxy(self, seat, address));
        command.set(place, new Seats(seats).toString());
    }

    private Endpoint proxy(String from, String to, Endpoint address) {
        try {
            proxies.add(new DelayProxy(address, () -> delay.applyAsLong(from, to), () -> delay.applyAsLong(to, from)));
            return proxies.getLast().endpoint;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
