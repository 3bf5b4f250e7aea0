package tipfleet.storage.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.Search;

class SingleFlightTest {
    private final List<CompletableFuture<Findings>> sent = new ArrayList<>();
    private final SingleFlight peers = new SingleFlight((_, _) -> {
        sent.add(new CompletableFuture<>());
        return sent.getLast();
    });

    @Test
    void equalSearchesShareOneThatIsUnderWay() {
        var first = ask(5);
        var again = ask(5);
        var other = ask(6);
        var found = new Findings(List.of(), -1);

        sent.getFirst().complete(found);

        assertThat(sent).hasSize(2);
        assertThat(first).isCompletedWithValue(found);
        assertThat(again).isCompletedWithValue(found);
        assertThat(other).isNotDone();
    }

    @Test
    void searchThatFailedIsSentAgain() {
        var failed = ask(5);
        sent.getFirst().completeExceptionally(new HistoryUnavailableException("too slow", null));

        assertThat(failed).isCompletedExceptionally();
        assertThat(ask(5)).isNotDone();
        assertThat(sent).hasSize(2);
    }

    private CompletableFuture<Findings> ask(long top) {
        RunKey key = RunKey.of(new Shards(1), new Address(1, 2, 3));
        return peers.ask(List.of("owner"), new Search(Indexes.BALANCES, key, top, Search.WHOLE_BLOCK, 0, 1));
    }
}
