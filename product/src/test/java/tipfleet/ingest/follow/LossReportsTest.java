package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.follow.BranchVerdict.Support;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.HeadReport;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;

class LossReportsTest {
    private static final Duration EVENTUALLY = Duration.ofSeconds(60);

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
                    .route("GET", "/v1/ledger", call -> call.respondJson(200, ledger("7")))
                    .start();
            LossReports reports =
                    new LossReports(new FeedClient(api, api.uri(feed.endpoint(), ""), Duration.ZERO)::reportHead);

            await().atMost(EVENTUALLY)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> {
                        reports.update(new BranchVerdict.Follow(head, List.of(), Support.ALL), 0);
                        return posts.size() > 1;
                    });
            reports.update(new BranchVerdict.Follow(head, List.of(), Support.ALL), 0);

            assertThat(posts).hasSize(2).containsOnly(new HeadReport(head.hash(), false, "7"));
        }
    }

    @Test
    void aReportWhoseTurnIsOverIsMadeAgainAndNoLaterOneOvertakesIt() throws Exception {
        CountDownLatch refuse = new CountDownLatch(1);
        try (ApiClient api = network.apiClient();
                ApiServer feed = ApiServer.bindInternal(network, 0)) {
            feed.route("POST", "/v1/ledger/head", call -> {
                        HeadReport report = call.json(HeadReport.class);
                        posts.add(report);
                        if (report.turn().equals("0")) {
                            refuse.await();
                            throw new ApiException(409, "turn_over", "read again");
                        }
                        call.respondJson(200, report);
                    })
                    .route("GET", "/v1/ledger", call -> call.respondJson(200, ledger("" + posts.size())))
                    .start();
            LossReports reports = new LossReports(new FeedClient(api, api.uri(feed.endpoint(), ""))::reportHead);
            FutureTask<?> raising = new FutureTask<>(() -> {
                reports.update(new BranchVerdict.Lost(head, List.of()), 0);
                return null;
            });
            FutureTask<?> ending = new FutureTask<>(() -> {
                reports.update(new BranchVerdict.Follow(head, List.of(), Support.SOME), 0);
                return null;
            });
            Thread.ofPlatform().start(raising);
            await().atMost(EVENTUALLY).until(() -> !posts.isEmpty());
            Thread second = Thread.ofPlatform().start(ending);
            await().atMost(EVENTUALLY).until(() -> second.getState() == Thread.State.BLOCKED || ending.isDone());

            refuse.countDown();

            raising.get();
            ending.get();
            assertThat(posts).endsWith(new HeadReport(head.hash(), false, "" + (posts.size() - 1)));
        }
    }

    private LedgerView ledger(String turn) {
        return new LedgerView(
                head, head, 0, 0, null, null, List.of(head), List.of(), List.of(), turn, null, false, null);
    }
}
