package tipfleet.runtime.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Resources;

class AdminClientTest {
    private final Resources open = new Resources();
    private final Credentials credentials = Credentials.generate();
    private final ApiClient api = open.add(new ApiClient(credentials));
    private final AtomicInteger permits = new AtomicInteger();

    @AfterEach
    void stop() {
        open.close();
    }

    @Test
    void aRestoreGoesPastANodeThatLacksTheArchive() throws Exception {
        URI cutOff = node(false);

        new AdminClient(api, List.of(node(true), cutOff, node(true))).restore(AdminClient.RestoreWord.THIS_IS_A_CLONE);

        assertThat(permits).hasValue(2);
        assertThatThrownBy(() -> new AdminClient(api, List.of(cutOff)).restore(AdminClient.RestoreWord.THIS_IS_A_CLONE))
                .hasMessageContaining(cutOff.getAuthority() + ": not mounted");
    }

    @Test
    void aNodeThatObjectsStopsARestoreOnlyIfNoOtherHasBegunIt() throws Exception {
        URI wary = node(new ApiException(409, "archive_may_be_live", "use a backup"));

        assertThatThrownBy(() -> new AdminClient(api, List.of(node(false), wary, node(true)))
                        .restore(AdminClient.RestoreWord.THIS_IS_A_CLONE))
                .hasMessage("use a backup");
        assertThat(permits).hasValue(0);

        new AdminClient(api, List.of(node(true), wary, node(true))).restore(AdminClient.RestoreWord.THIS_IS_A_CLONE);
        assertThat(permits).hasValue(2);
    }

    private URI node(boolean hasArchive) {
        return hasArchive ? node(_ -> {}) : node(new ApiException(503, "archive_away", "not mounted"));
    }

    private URI node(ApiException refusal) {
        return node(_ -> {
            throw refusal;
        });
    }

    private URI node(Consumer<ApiCall> check) {
        ApiServer server = open.add(ApiServer.bind(Network.loopback(credentials), 0));
        server.route("POST", "/v1/restore", Set.of(), call -> {
                    check.accept(call);
                    permits.incrementAndGet();
                    call.respondJson(200, Map.of());
                })
                .start();
        return api.uri(server.endpoint(), "");
    }
}
