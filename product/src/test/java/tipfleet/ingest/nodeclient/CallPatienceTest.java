package tipfleet.ingest.nodeclient;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.reader.Tracers;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;

class CallPatienceTest {
    private static final List<RpcCall> BODY =
            List.of(RpcCall.of("eth_getBlockByHash", "0x1", true), RpcCall.of("eth_getBlockReceipts", "0x1"));
    private static final List<RpcCall> OTHER_BODY =
            List.of(RpcCall.of("eth_getBlockByHash", "0x2", true), RpcCall.of("eth_getBlockReceipts", "0x2"));

    private final CallPatience patience = new CallPatience();

    @Test
    void theScriptIsGivenAnHourSinceNothingElseIsLeftToTry() {
        CallPatience patience = new CallPatience();
        List<RpcCall> script = List.of(RpcCall.of("debug_traceTransaction", "0x1", Tracers.PAYMENTS));

        boolean givenMore = true;
        while (givenMore) {
            givenMore = patience.timedOut(script, patience.allowed(script));
        }

        assertThat(patience.allowed(script)).isEqualTo(Duration.ofHours(1));
        assertThat(Tracers.PAYMENTS).containsEntry("timeout", "3600000ms");
    }

    @Test
    void quickRequestsDoNotTakeBackTheTimeThatASlowOneWasGiven() {
        timeOut(BODY, 2);

        for (int i = 0; i < 50; i++) {
            patience.answered(OTHER_BODY, Duration.ofMillis(1));
        }

        assertThat(patience.allowed(BODY)).hasSeconds(8);
        assertThat(patience.mostCalls(BODY.getFirst())).isEqualTo(1);
    }

    @Test
    void aRequestIsGivenFourTimesWhatItsKindLatelyTook() {
        patience.answered(BODY, Duration.ofSeconds(3));

        assertThat(patience.allowed(OTHER_BODY)).hasSeconds(12);
        assertThat(patience.allowed(OTHER_BODY.subList(0, 1))).hasSeconds(2);
    }

    @Test
    void aNodeThatHungIsPolledEveryFewSecondsAndLeavesNoLongWaits() {
        timeOut(NodeClient.POLL, 20);
        assertThat(patience.allowed(NodeClient.POLL)).hasSeconds(8);

        patience.answered(NodeClient.POLL, Duration.ofMillis(1));

        assertThat(patience.allowed(NodeClient.POLL)).hasSeconds(2);
        assertThat(patience.mostCalls(NodeClient.POLL.getFirst())).isGreaterThan(1);
    }

    @Test
    void onlyALoneCallThatHadTheLongestTimeIsGivenUp() {
        Duration longest = Duration.ofMinutes(2);

        assertThat(patience.timedOut(BODY, longest)).isTrue();
        assertThat(patience.timedOut(BODY.subList(0, 1), longest.dividedBy(2))).isTrue();
        assertThat(patience.timedOut(BODY.subList(0, 1), longest)).isFalse();
    }

    private void timeOut(List<RpcCall> request, int times) {
        for (int i = 0; i < times; i++) {
            patience.timedOut(request, patience.allowed(request));
        }
    }
}
