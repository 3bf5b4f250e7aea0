package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.protocol.ledger.Address;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.os.Resources;
import tools.jackson.databind.JsonNode;

/** A gateway whose upstream node is anvil, under its own name. */
@Tag("tools")
class AnvilUpstreamIT {
    private static final Address HOLDER = new Address(0, 0, 0xabcd);
    private static final String TOKEN = new Address(0, 0, 0xbeef).toString();

    /** Returns the chain's id to every call. */
    private static final String RETURN_CHAIN_ID = "0x465952596000f3";

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    void callsAndTokenBalancesAreAnsweredButNameNoBlockSinceACommandChangesThem(@TempDir Path folder) throws Exception {
        try (Resources started = new Resources()) {
            Anvil anvil = started.add(new Anvil(folder));
            anvil.call("anvil_setCode", TOKEN, RETURN_CHAIN_ID);
            LocalFleet fleet = started.add(LocalFleet.start(FleetSettings.onFreePorts(folder.resolve("fleet"), 1, 1)
                    .with(Role.REPLICA, "--drain-time", "0s")
                    .withGateway("--upstream", anvil.url.toString())));
            started.add(EthereumPrograms.follower(fleet, anvil.url));
            URI gateway = fleet.nodes(Role.GATEWAY).getFirst().url();
            anvil.send(Map.of("to", HOLDER.toString(), "value", "0x1"));
            anvil.mine();
            new FleetAnswers(gateway, anvil, new Random(1)).awaitTip();

            assertUnnamedResults(gateway, 31_337);
            anvil.call("anvil_setChainId", 5);
            assertUnnamedResults(gateway, 5);
        }
    }

    private void assertUnnamedResults(URI gateway, long chainId) throws Exception {
        String call = "{'jsonrpc':'2.0','id':1,'method':'eth_call','params':[{'to':'%s'}]}".formatted(TOKEN);
        JsonNode result = unnamed(
                HttpRequest.newBuilder(gateway.resolve("/rpc")).POST(BodyPublishers.ofString(call.replace('\'', '"'))));
        JsonNode balances =
                unnamed(HttpRequest.newBuilder(gateway.resolve("/v1/accounts/" + HOLDER + "/balances?asset=" + TOKEN)));

        assertThat(result.path("result").stringValue()).isEqualTo("0x%064x".formatted(chainId));
        assertThat(balances.at("/data/items/0/balance").stringValue()).isEqualTo(Long.toString(chainId));
        assertThat(balances.has("block")).isFalse();
    }

    private JsonNode unnamed(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = http.send(request.build(), BodyHandlers.ofString());

        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        assertThat(response.headers().map()).doesNotContainKeys("ledger-block", "ledger-token", "etag");
        return JSON.readTree(response.body());
    }
}
