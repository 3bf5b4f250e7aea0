package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.Resources;

/** Gives each test an anvil and a fleet of its own, and starts real followers between them. */
abstract class FollowerFixture {
    static final String[] FIXED_GENESIS = {"--timestamp", "1900000000"};

    private static final long SEED = 1;

    final Random random = new Random(SEED);

    @AutoClose
    final Resources running = new Resources();

    @TempDir
    Path folder;

    Anvil anvil;
    LocalFleet fleet;
    FeedClient feed;

    /** Stands between the follower and anvil. */
    ScriptedServer proxy;

    /** Another proxy, which plays a second node. */
    ScriptedServer second;

    /** Where a follower that is {@link #monitored} listens. */
    URI monitor;

    private final HttpClient http = running.add(HttpClient.newHttpClient());

    void startAtGenesis() throws Exception {
        anvil = startAnvil(FIXED_GENESIS);
        startFleet(2);
    }

    void startWithFinalizedBlocks() throws Exception {
        anvil = withFinalizedBlocks(random);
        startFleet(1);
    }

    /** Another node, with the very blocks that {@link #startWithFinalizedBlocks} mined. */
    Anvil twin() throws IOException {
        Anvil twin = withFinalizedBlocks(new Random(SEED));
        assertThat(twin.headHash()).isEqualTo(anvil.headHash());
        return twin;
    }

    Anvil startAnvil(String... options) throws IOException {
        return running.add(new Anvil(folder, options));
    }

    Child follow(String... options) throws IOException {
        return followAt(proxy.url(), options);
    }

    Child followAt(Object nodes, String... options) throws IOException {
        return running.add(EthereumPrograms.follower(fleet, nodes, options));
    }

    /** The option that has a follower serve its health checks. */
    String monitored() throws IOException {
        monitor = URI.create("http://127.0.0.1:" + FreePorts.findRange(1));
        return "--port=" + monitor.getPort();
    }

    FleetAnswers answers() {
        return new FleetAnswers(fleet.node("replica-0").url(), anvil, random);
    }

    void awaitHealth(int status) {
        await().atMost(Child.PATIENCE)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> get(monitor.resolve("/health/ready")).statusCode() == status);
    }

    HttpResponse<String> get(URI url) throws IOException, InterruptedException {
        return http.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString());
    }

    /** What `tipfleet status` prints, if it fails. */
    String alarms() throws Exception {
        try (Child status = EthereumPrograms.status(fleet)) {
            return status.process().waitFor() == 0 ? "" : status.output();
        }
    }

    /** Until the fleet has the follower's reason among its alarms. It must still be serving then. */
    void awaitStall(String reason) throws IOException {
        await().atMost(Child.PATIENCE)
                .pollInterval(Duration.ofSeconds(1))
                .until(this::alarms, said -> said.contains(reason));
        assertThat(answers().ledgerLost()).isFalse();
    }

    private Anvil withFinalizedBlocks(Random transactions) throws IOException {
        Anvil node = startAnvil(FIXED_GENESIS[0], FIXED_GENESIS[1], "--slots-in-an-epoch", "16");
        node.mine(40, transactions);
        return node;
    }

    void startFleet(int replicas) throws Exception {
        proxy = running.add(new ScriptedServer(anvil::answer));
        second = running.add(new ScriptedServer(anvil::answer));
        fleet = running.add(LocalFleet.start(FleetSettings.onFreePorts(folder.resolve("fleet"), replicas, 1)
                .with(Role.REPLICA, "--drain-time", "0s")));
        feed = new FeedClient(
                running.add(new ApiClient(fleet.credentials())), fleet.feed().url());
    }
}
