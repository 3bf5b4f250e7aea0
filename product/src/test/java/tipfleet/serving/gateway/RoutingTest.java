package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.FleetId;
import tipfleet.serving.gateway.ScriptedReplica.Mood;
import tipfleet.serving.http.Wire;
import tipfleet.serving.rpc.RpcFixture;

class RoutingTest {
    private static final FleetId FLEET = new FleetId(7);
    private static final Shards SHARDS = Shards.ofFleet(FLEET.toString());

    private final Network network = Network.loopback(Credentials.generate());
    private final Map<String, ScriptedReplica> replicas = new TreeMap<>();
    private TestGateway front;
    private Owners owners;

    @BeforeEach
    void start() {
        network.fleet().adopt(FLEET);
        for (int i = 0; i < Owners.SMALLEST_SHARING_FLEET; i++) {
            replicas.put("replica-" + i, new ScriptedReplica("replica-" + i, network));
        }
        owners = Owners.of(replicas.keySet());
        Endpoint[] endpoints =
                replicas.values().stream().map(ScriptedReplica::endpoint).toArray(Endpoint[]::new);
        front = new TestGateway(1, network, () -> new TipId(1, 1, 1, hash(1)), endpoints);
        front.awaitReady(replicas.size());
    }

    @AfterEach
    void stop() {
        front.close();
        replicas.values().forEach(ScriptedReplica::close);
    }

    @Test
    void queryForOldHistoryGoesToItsFirstOwnerAndIsHedgedAtItsSecondAndThenAnywhere() throws IOException {
        routeByKey();
        Address account = new Address(1, 2, 3);
        List<String> ranked = owners.of(SHARDS.of(account));
        replicas.values().forEach(replica -> replica.mood = Mood.WORKING);

        try (Wire client =
                new Wire(front.port()).send(Wire.request("GET", "/v1/accounts/" + account + "/transactions"))) {
            eventually()
                    .until(() -> replicas.values().stream()
                                    .filter(ScriptedReplica::isKeepingACall)
                                    .count()
                            == 3);

            assertThat(ranked).allMatch(owner -> replicas.get(owner).isKeepingACall());
            replicas.get(ranked.getLast()).answerKept();
            assertThat(client.read().body()).startsWith(ranked.getLast());
        }
    }

    @Test
    void queryWhoseOwnersAreGoneIsAnsweredByAnother() throws IOException {
        routeByKey();
        List<String> ranked = owners.of(SHARDS.of(hash(0)));

        ranked.forEach(owner -> replicas.get(owner).close());

        assertThat(answererOf(hash(0))).isIn(replicas.keySet()).isNotIn(ranked);
    }

    @Test
    void ownerThatHasYetToDownloadItsShareIsPassedOverUntilItHas() throws IOException {
        routeByKey();
        List<String> ranked = owners.of(SHARDS.of(hash(0)));
        ScriptedReplica first = replicas.get(ranked.getFirst());

        first.lacksShare = true;
        eventually().until(() -> isAnsweredBy(ranked.getLast(), ranked));
        first.lacksShare = false;
        eventually().until(() -> isAnsweredBy(ranked.getFirst(), ranked));
    }

    /** Whether that replica answers for several new keys which have those owners. */
    private boolean isAnsweredBy(String replica, List<String> ranked) throws IOException {
        for (int asked = 0; asked < 8; ) {
            Hash hash = hash(ThreadLocalRandom.current().nextLong());
            if (owners.of(SHARDS.of(hash)).equals(ranked)) {
                asked++;
                if (!answererOf(hash).equals(replica)) {
                    return false;
                }
            }
        }
        return true;
    }

    @Test
    void ownerWhoseCallsAreStuckIsPassedOverThoughItAnswersPings() throws IOException {
        routeByKey();
        Address account = new Address(1, 2, 3);
        List<String> ranked = owners.of(SHARDS.of(account));
        ScriptedReplica first = replicas.get(ranked.getFirst());
        Supplier<String> query = () -> Wire.request(
                "GET",
                "/v1/accounts/" + account + "/transactions?before="
                        + ThreadLocalRandom.current().nextInt(1, 1 << 30));

        replicas.values().forEach(replica -> replica.mood = replica.equals(first) ? Mood.STUCK : Mood.UNREADY);
        front.awaitReady(1);

        try (Wire slow = new Wire(front.port())) {
            eventually().until(() -> {
                slow.send(Stream.generate(query).limit(10).collect(Collectors.joining()));
                return front.metric("queued_calls") > 0;
            });
            replicas.get(ranked.getLast()).mood = Mood.ANSWERING;
            front.awaitReady(2);

            assertThat(front.send(query.get()).body()).startsWith(ranked.getLast());
        }
    }

    @Test
    void callsThatArriveTogetherShareFewReplicas() throws IOException {
        Set<String> answerers = new HashSet<>();
        eventually().until(() -> {
            answerers.clear();
            try (Wire client = new Wire(front.port())) {
                client.send(ThreadLocalRandom.current()
                        .ints(ReplicaChooser.MAX_BATCH, 0, 1 << 30)
                        .mapToObj(height -> Wire.request("GET", "/v1/blocks/" + height))
                        .collect(Collectors.joining()));
                for (int i = 0; i < ReplicaChooser.MAX_BATCH; i++) {
                    answerers.add(client.read().body().split(" ", -1)[0]);
                }
            }
            return answerers.size() == 1;
        });
    }

    @Test
    void runOfUnusableReplicasDoesNotOverloadTheNext() {
        List<ScriptedReplica> all = List.copyOf(replicas.values());
        all.subList(0, 6).forEach(replica -> replica.mood = Mood.UNREADY);
        front.awaitReady(2);

        // A replica whose first calls were slow gets few for a while.
        eventually().untilAsserted(() -> {
            all.getLast().calls.set(0);
            for (int i = 0; i < 400; i++) {
                answererOf(hash(ThreadLocalRandom.current().nextLong()));
            }

            assertThat(all.getLast().calls.get())
                    .as("a fair share is 200, and an eighth 50")
                    .isBetween(121, 280);
        });
    }

    @Test
    void newReplicaGetsFewCallsForAsLongAsItIsSlow() {
        List<ScriptedReplica> all = List.copyOf(replicas.values());
        all.subList(2, all.size()).forEach(replica -> replica.mood = Mood.UNREADY);
        front.awaitReady(2);
        ScriptedReplica cold = all.getFirst();

        cold.mood = Mood.SLOW;
        eventually().until(() -> callsOfAHundred(cold) < 15);
        cold.mood = Mood.ANSWERING;
        eventually().until(() -> callsOfAHundred(cold) > 35);
    }

    private int callsOfAHundred(ScriptedReplica replica) throws IOException {
        // With no hedge, every replica is idle at each choice.
        front.hedgeAfter(CallAttempt.LONG_WORK_NANOS);
        int before = replica.calls.get();
        try (Wire client = new Wire(front.port())) {
            for (int i = 0; i < 100; i++) {
                client.get(
                        "/v1/transactions/" + hash(ThreadLocalRandom.current().nextLong()));
            }
        }
        return replica.calls.get() - before;
    }

    @Test
    void aJsonRpcCallGoesToItsKeysOwnerToo() {
        routeByKey();

        awaitOwners(hash -> Wire.post(
                "/rpc",
                RpcFixture.request("eth_getTransactionReceipt", "'" + hash + "'")
                        .replace('\'', '"')));
    }

    @Test
    void aBalanceIsAskedOfItsAccountsOwner() {
        routeByKey();

        eventually().untilAsserted(() -> {
            for (int i = 0; i < 8; i++) {
                Address account = new Address(ThreadLocalRandom.current().nextLong(), 0, 0);
                assertThat(front.send(Wire.request("GET", "/v1/accounts/" + account))
                                .body())
                        .startsWith(owners.of(SHARDS.of(account)).getFirst() + " ");
            }
        });
    }

    /** Waits until a run of fresh hashes are all answered by their first owners. */
    private void routeByKey() {
        front.gateway.setRoster(
                Rosters.of(1, replicas.keySet(), id -> replicas.get(id).endpoint()));
        awaitOwners(hash -> Wire.request("GET", "/v1/transactions/" + hash));
    }

    private void awaitOwners(Function<Hash, String> request) {
        eventually().until(() -> {
            for (int i = 0; i < 8; i++) {
                Hash hash = hash(ThreadLocalRandom.current().nextLong());
                if (!front.send(request.apply(hash))
                        .body()
                        .startsWith(owners.of(SHARDS.of(hash)).getFirst() + " ")) {
                    return false;
                }
            }
            return true;
        });
    }

    private String answererOf(Hash hash) throws IOException {
        return front.send(Wire.request("GET", "/v1/transactions/" + hash))
                .body()
                .split(" ", -1)[0];
    }

    private static Hash hash(long number) {
        return new Hash(0, 0, 0, number);
    }
}
