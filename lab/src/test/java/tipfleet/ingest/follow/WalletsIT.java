package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.Haproxy;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.runtime.control.Role;

/** anvil, the follower, a fleet and a balancer, read by viem and ethers. The assertions are in lab/src/test/wallets. */
@Tag("tools")
class WalletsIT {

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"gateway", "haproxy"})
    @SuppressWarnings("try") // The follower and the balancer only have to be running.
    void noPaymentVanishesUnlessItsBlockWasAbandoned(String front) throws Exception {
        try (Anvil anvil = new Anvil(folder);
                LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(folder.resolve("fleet"), 3, 1));
                Child follower = EthereumPrograms.follower(fleet, anvil.url);
                Child balancer =
                        front.equals("gateway") ? EthereumPrograms.gateway(fleet) : Haproxy.start(fleet, folder)) {
            URI rpc = URI.create("http://127.0.0.1:" + fleet.settings().balancerPort() + "/rpc");
            List<LocalNode> replicas = fleet.nodes(Role.REPLICA);
            replicas.forEach(replica -> awaitAnswer(replica.url().resolve("/rpc")));
            awaitAnswer(rpc);

            String program = EthereumPrograms.WALLETS.resolve("target/main.js").toString();
            try (Child wallets =
                    Child.start(folder, new ProcessBuilder("node", program, anvil.url.toString(), rpc.toString()))) {
                await().atMost(Child.PATIENCE)
                        .until(() -> wallets.output().contains("started")
                                || !wallets.process().isAlive());
                for (LocalNode replica : replicas) {
                    replica.kill();
                    replica.start();
                    awaitAnswer(replica.url().resolve("/rpc"));
                }
                wallets.process().getOutputStream().close();

                String report = wallets.awaitExit(0);
                System.out.println(report);
                assertThat(report).contains("\"vanished\"");
            }
        }
    }

    private static void awaitAnswer(URI rpc) {
        try (NodeClient client = new NodeClient(rpc, 1)) {
            await().atMost(Child.PATIENCE)
                    .ignoreExceptionsInstanceOf(NodeException.class)
                    .until(() -> client.call("eth_blockNumber").isString());
        }
    }
}
