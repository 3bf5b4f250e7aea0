package tipfleet.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Endpoint;

class RosterTableTest {
    private static final Endpoint PORT = new Endpoint("localhost", 1);
    private static final ReplicaAddresses ADDRESSES = new ReplicaAddresses(PORT, PORT, PORT);

    private RosterTable table = new RosterTable(RosterTable.Contents.EMPTY);

    @Test
    void aCopyOfAnyAgeEndsUpWithTheLiveReplicas() {
        SplittableRandom random = new SplittableRandom(1);
        List<Roster> copies = new ArrayList<>(List.of(Roster.EMPTY));
        for (int step = 0; step < 2_000; step++) {
            switch (random.nextInt(20)) {
                case 0 -> table.beginGeneration(step);
                case 1 -> table = new RosterTable(table.contents());
                case 2, 3, 4 -> table.change(List.of(), List.of("replica-" + random.nextInt(12)));
                default ->
                    put(random.nextInt(12), List.of(ReplicaState.values()).get(random.nextInt(4)));
            }
            Roster old = copies.get(Math.max(0, copies.size() - 1 - random.nextInt(10)));
            RosterUpdate update = table.since(old.version());
            copies.add(update == null ? old : old.apply(update));

            assertThat(copies.getLast().replicas())
                    .isEqualTo(table.entries().stream()
                            .filter(entry -> entry.state() != ReplicaState.GONE)
                            .sorted(RosterEntry.BY_ID)
                            .toList());
            assertThat(old.apply(copies.getLast().since(old))).isEqualTo(copies.getLast());
            assertThat(copies.getLast().apply(old.since(copies.getLast()))).isEqualTo(old);
        }
    }

    @Test
    void oneChangeAmongAThousandReplicasIsOneEntry() {
        IntStream.range(0, 1_000).forEach(replica -> put(replica, ReplicaState.SERVING));
        long version = table.version();
        Roster before = Roster.EMPTY.apply(table.since(0));

        put(7, ReplicaState.BENCHED);

        assertThat(table.since(version).changes()).extracting(RosterEntry::id).containsExactly("replica-7");
        assertThat(before.apply(table.since(version)).since(before)).isEqualTo(table.since(version));
    }

    @Test
    void anUpdateThatStartsTooLateOrEndsTooEarlyChangesNothing() {
        put(1, ReplicaState.SERVING);
        Roster early = Roster.EMPTY.apply(table.since(0));
        put(2, ReplicaState.SERVING);
        RosterUpdate second = table.since(1);
        put(2, ReplicaState.GONE);
        Roster late = Roster.EMPTY.apply(table.since(0));

        assertThat(early.apply(table.since(2))).isSameAs(early);
        assertThat(late.apply(second)).isSameAs(late);
    }

    @Test
    void theTableIsBoundedAndNeverDropsALiveReplica() {
        put(0, ReplicaState.SERVING);
        IntStream.rangeClosed(1, RosterTable.MAX_ENTRIES).forEach(replica -> put(replica, ReplicaState.GONE));

        assertThat(table.entries()).hasSize(RosterTable.MAX_ENTRIES);
        assertThat(table.find("replica-0")).isNotNull();
        assertThat(table.find("replica-1")).isNull();
    }

    private void put(int replica, ReplicaState state) {
        table.change(List.of(new RosterEntry("replica-" + replica, 1, state, ADDRESSES, Site.UNKNOWN, 0)), List.of());
    }
}
