package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.PostQuery;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.storage.blockfile.RandomBlocks;

class DeadHeadAlarmTest {
    private final Network network = Network.loopback(Credentials.generate());
    private final Block head = new RandomBlocks(1, 5, 5).block(1, new Hash(9, 9, 9, 9), 1);
    private final List<Placement> posts = new CopyOnWriteArrayList<>();

    @Test
    void anInheritedAlarmIsEndedThoughTheFirstPostFails() throws Exception {
        try (ApiClient api = network.apiClient();
                ApiServer feed = ApiServer.bindInternal(network, 0)) {
            feed.route("POST", "/v1/blocks", call -> {
                        call.body().readAllBytes();
                        posts.add(PostQuery.of(call).placement());
                        if (posts.size() == 1) {
                            throw new ApiException(503, "coordinator_away", "retry");
                        }
                        call.respondJson(202, new Receipt(1, head.hash(), Receipt.Status.TIP));
                    })
                    .start();
            DeadHeadAlarm alarm = new DeadHeadAlarm(new FeedClient(api, api.uri(feed.endpoint(), ""), Duration.ZERO));

            await().atMost(Duration.ofSeconds(20)).until(() -> {
                alarm.endInherited(head.header(), () -> head);
                return posts.size() > 1;
            });
            alarm.endInherited(head.header(), () -> head);

            assertThat(posts).containsExactly(Placement.inPlaceOf(head.hash()), Placement.inPlaceOf(head.hash()));
        }
    }
}
