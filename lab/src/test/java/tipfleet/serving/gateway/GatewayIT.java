package tipfleet.serving.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.Installation;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.shard.Cells;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.LoadLinks;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.api.Sample;
import tipfleet.serving.http.Wire;
import tipfleet.storage.blockjson.BlockJson;

/** A gateway process in front of a real fleet, beside servers that are not its replicas. */
class GatewayIT {
    @TempDir
    private Path directory;

    @Test
    void learnsReplicasFromTheCoordinatorAndKeepsThemThroughItsOutage() throws Exception {
        try (LocalFleet fleet = start("ours", 1, settings -> settings.withGateway("--threads", "2"))) {
            int port = fleet.settings().balancerPort();
            awaitMetric(port, "replicas_ready 2.0");

            fleet.node("replica-0").kill();
            awaitMetric(port, "replicas 1.0");
            fleet.node("replica-0").start();
            awaitMetric(port, "replicas_ready 2.0");

            fleet.node("coordinator-0").kill();
            assertThat(get(port, "/v1/tip").at("/error/code")).isEqualTo("coordinator_unreachable");
            awaitMetric(port, "replicas 2.0");
            fleet.node("coordinator-0").start();
            soon().until(() -> get(port, "/v1/tip").status() == 200);
        }
    }

    @Test
    void coordinatorDealsTheLoadAmongTheGatewaysThatRun() throws Exception {
        try (LocalFleet fleet = start("ours", 1, settings -> settings.withGateway("--threads", "1"))) {
            int port = fleet.settings().balancerPort();
            List<String> command = new ArrayList<>(Installation.command("gateway", "gateway"));
            command.addAll(List.of("--dir", fleet.settings().directory().toString(), "--port", "0", "--threads", "1"));

            try (Child _ = Child.start(directory, new ProcessBuilder(command))) {
                awaitMetric(port, "load_ratio 0.5");
            }

            awaitMetric(port, "load_ratio 1.0");
        }
    }

    @Test
    void coordinatorRaisesAnAlarmWhileOverTwelveGatewaysShareACell() throws Exception {
        EventLoopGroup loop = Transport.eventLoops("gateways", 1);
        try (LocalFleet fleet = start("ours", 1, settings -> settings);
                ApiClient api = new ApiClient(fleet.credentials());
                Resources gateways = new Resources()) {
            Network network = Network.loopback(fleet.credentials());
            Supplier<LoadLinks> reporting = () -> new LoadLinks(
                    network,
                    loop.next(),
                    fleet.file().seats(),
                    () -> true,
                    () -> 0,
                    () -> false,
                    () -> 0,
                    () -> null,
                    _ -> {});
            Stream.generate(reporting).limit(Cells.MOST_GATEWAYS).forEach(gateways::add);
            Callable<Boolean> alarmed = () -> api
                    .get(api.uri(fleet.node("coordinator-0").endpoint(), "/v1/fleet"), FleetView.class, Child.PATIENCE)
                    .alarms()
                    .stream()
                    .anyMatch(alarm -> alarm.code().equals("too_many_gateways"));

            try (LoadLinks _ = reporting.get()) {
                soon().until(alarmed);
            }

            soon().until(() -> !alarmed.call());
        } finally {
            Transport.stop(loop);
        }
    }

    @Test
    void passesOnNothingFromStraysInItsListAndNamesThem() throws Exception {
        try (LocalFleet ours = start("ours", 1, settings -> settings);
                LocalFleet theirs = start("theirs", 2, settings -> settings)) {
            List<LocalNode> strays = List.of(theirs.node("replica-0"), ours.feed(), ours.node("coordinator-0"));
            Path list = Files.write(
                    directory.resolve("list"),
                    Stream.concat(strays.stream(), Stream.of(ours.node("replica-0")))
                            .map(node -> node.url().toString())
                            .toList());
            int port = ours.settings().balancerPort();
            List<String> command = new ArrayList<>(Installation.command("gateway", "gateway"));
            command.addAll(List.of("--dir", ours.settings().directory().toString(), "--urls-file", list.toString()));
            command.addAll(List.of("--port", Integer.toString(port), "--threads", "1"));
            try (Child gateway = Child.start(directory, new ProcessBuilder(command))) {
                for (LocalNode stray : strays) {
                    soon().until(() -> gateway.output().contains("cannot link to " + stray.endpoint()));
                }
                awaitMetric(port, "replicas_ready 2.0");

                for (int i = 0; i < 200; i++) {
                    assertThat(get(port, "/v1/blocks/0").at("/data/hash"))
                            .isEqualTo(Sample.hash(1).toString());
                }
            }
        }
    }

    /** Its one block has that number for a hash. */
    private LocalFleet start(String name, int block, UnaryOperator<FleetSettings> adjust) throws Exception {
        LocalFleet fleet = LocalFleet.start(adjust.apply(FleetSettings.onFreePorts(directory.resolve(name), 2, 1)));
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        BlockJson.write(Sample.block(0, block, Sample.hash(0), 2, 10), json);
        String post = Wire.request(
                        "POST",
                        "/v1/blocks?wait=tip",
                        "Authorization: Bearer " + fleet.file().token(),
                        "Content-Type: application/json",
                        "Content-Length: " + json.size())
                + json.toString(UTF_8);
        soon().until(() -> send(fleet.feed().endpoint().port(), post).status() == 202);
        return fleet;
    }

    private static void awaitMetric(int port, String line) {
        soon().until(() -> get(port, "/metrics").body().contains("tipfleet_gateway_" + line));
    }

    private static Wire.Response get(int port, String target) throws IOException {
        return send(port, Wire.request("GET", target));
    }

    private static Wire.Response send(int port, String request) throws IOException {
        try (Wire wire = new Wire(port)) {
            return wire.send(request).read();
        }
    }

    private static ConditionFactory soon() {
        return await().ignoreExceptions().atMost(Child.PATIENCE);
    }
}
