package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.HeadReport;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;

class DeadHeadAlarmTest {
    private final Network network = Network.loopback(Credentials.generate());
    private final BlockHeader head = new BlockHeader(1, new Hash(1, 1, 1, 1), new Hash(9, 9, 9, 9), 0, 0);
    private final List<HeadReport> posts = new CopyOnWriteArrayList<>();

    @Test
    void anInheritedAlarmIsEndedThoughTheFirstPostFails() throws Exception {
        try (ApiClient api = network.apiClient();
                ApiServer feed = ApiServer.bindInternal(network, 0)) {
            feed.route("POST", "/v1/ledger/head", call -> {
                        posts.add(call.json(HeadReport.class));
                        if (posts.size() == 1) {
                            throw new ApiException(503, "coordinator_away", "retry");
                        }
                        call.respondJson(200, posts.getLast());
                    })
                    .start();
            DeadHeadAlarm alarm = new DeadHeadAlarm(new FeedClient(api, api.uri(feed.endpoint(), ""), Duration.ZERO));

            await().atMost(Duration.ofSeconds(20))
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> {
                        alarm.endInherited(head);
                        return posts.size() > 1;
                    });
            alarm.endInherited(head);

            assertThat(posts).hasSize(2).containsOnly(new HeadReport(head.hash(), false));
        }
    }
}
