package tipfleet.serving.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.serving.rpc.RpcFixture.ALICE;
import static tipfleet.serving.rpc.RpcFixture.payment;
import static tipfleet.serving.rpc.RpcFixture.request;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.storage.search.HeldNeeds;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.search.Supply;
import tipfleet.storage.search.Suspensions;

/** Requests whose reads must each wait for another machine. */
class OldHistoryTest {
    private static final int BLOCKS = 2 * OverlappedReads.AT_ONCE;
    private static final String SEARCH = request("eth_getLogs", "{'fromBlock':'0x64'}");
    private static final String BALANCES = LongStream.range(100, 100 + BLOCKS)
            .mapToObj(height -> request("eth_getBalance", "'" + ALICE + "','0x" + Long.toHexString(height) + "'"))
            .toList()
            .toString();

    private final RpcFixture rpc = new RpcFixture();
    private final HeldNeeds archive = HeldNeeds.after(Duration.ZERO);

    OldHistoryTest() {
        for (int i = 0; i < BLOCKS; i++) {
            rpc.add("{}", List.of(payment(i, i % 3 == 0 ? "" : "{'logs':[{'data':'0x01'},{'data':'0x02'}]}")));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBlocksOfASearchAndTheCallsOfABatchWaitTogetherAndGiveTheSameBytes(boolean onThread) {
        byte[] logs = rpc.post(SEARCH).body();
        byte[] balances = rpc.post(BALANCES).body();
        rpc.beforeRead = archive::readArchive;

        assertThat(onThread ? waiting(SEARCH) : suspending(SEARCH)).isEqualTo(logs);
        assertThat(onThread ? waiting(BALANCES) : suspending(BALANCES)).isEqualTo(balances);

        assertThat(archive.rounds).hasSize(4).allMatch(round -> round.needs().size() == OverlappedReads.AT_ONCE);
        assertThat(RpcFixture.JSON.readTree(logs).get("result")).hasSize(2 * (BLOCKS * 2 / 3));
    }

    @Test
    void historyThatCannotBeHadIsNeverAShortResult() {
        rpc.beforeRead = archive::readArchive;
        archive.supply = _ -> Supply.Failure.UNAVAILABLE;

        for (String request : List.of(SEARCH, BALANCES)) {
            assertThatThrownBy(() -> rpc.post(request)).isInstanceOf(NotCoveredException.class);
            assertThatThrownBy(() -> waiting(request)).isInstanceOf(HistoryUnavailableException.class);
        }
    }

    private byte[] suspending(String request) {
        return Suspensions.run(null, () -> rpc.post(request)).result().body();
    }

    private byte[] waiting(String request) {
        return QueryReads.waiting(System.nanoTime() + TimeUnit.SECONDS.toNanos(30), () -> rpc.post(request))
                .body();
    }
}
