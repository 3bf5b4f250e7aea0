package tipfleet.serving.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.hedge.RetryBudget;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.link.CallLink;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** The race over owners, on links that do what their replicas' names say. */
class OwnerSearchesTest {
    private static final Search SEARCH =
            new Search(Indexes.HISTORY, RunKey.of(new Shards(1), new Address(2, 3, -4)), ScanRange.down(9, 0, 100));
    private static final Findings ALL = new Findings(List.of(), -1);
    private static final Findings NEWER = new Findings(List.of(), 6);

    private final EventLoopGroup loops = Transport.eventLoops("race", 1);
    private final List<String> asked = new CopyOnWriteArrayList<>();
    private final Set<String> silent = ConcurrentHashMap.newKeySet();
    private final RetryBudget budget = new RetryBudget();
    private final OwnerSearches searches = new OwnerSearches(loops.next(), new NamedLinks(), budget);

    @AfterEach
    void stop() {
        Transport.stop(loops);
    }

    @Test
    void anOwnerThatIsKnownToBeSilentIsNotAsked() {
        silent.add("slow");

        assertThat(ask("slow", "partial").join()).isEqualTo(NEWER);
        assertThat(asked).containsExactly("partial");
    }

    @Test
    void anOwnerThatFallsSilentHandsOnWhateverTheBudget() {
        spendTheBudget();

        assertThat(ask("dying", "whole").join()).isEqualTo(ALL);
    }

    @Test
    void aLinkThatBreaksHandsOnWhateverTheBudget() {
        spendTheBudget();

        assertThat(ask("broken", "whole").join()).isEqualTo(ALL);
    }

    @Test
    void aSlowOwnerGetsAHedgeBesideIt() {
        assertThat(ask("slow", "whole").join()).isEqualTo(ALL);
    }

    @Test
    void whenEveryOwnerIsSlowTheBudgetBoundsTheFurtherSearchesAndNothingCountsAsSearched() {
        spendTheBudget();
        budget.earn(50);

        List<CompletableFuture<Findings>> results = Stream.generate(() -> ask("slow", "slow too", "slow as well"))
                .limit(400)
                .toList();

        assertThat(results).map(CompletableFuture::join).containsOnly(Findings.none(SEARCH));
        assertThat(searches.sent()).isEqualTo(400 + 5);
    }

    @Test
    void besideAPromptOwnerASlowOneLeavesTheRestToTheArchiveWhateverTheBudget() {
        spendTheBudget();

        assertThat(ask("partial", "slow").join()).isEqualTo(NEWER);
    }

    private CompletableFuture<Findings> ask(String... owners) {
        return searches.ask(List.of(owners), "asker", SEARCH);
    }

    private void spendTheBudget() {
        while (budget.canPay(true)) {
            budget.pay();
        }
    }

    private final class NamedLinks implements OwnerLinks {
        @Override
        public List<String> inOrder(List<String> ids, String askingReplica) {
            return ids;
        }

        @Override
        public long silenceNanos(String id, long nowNanos) {
            return silent.contains(id) ? CallLink.DEAD_SILENCE_NANOS : 0;
        }

        @Override
        public boolean search(String id, Search search, Consumer<Findings> answer) {
            asked.add(id);
            switch (id) {
                case "whole" -> loops.execute(() -> answer.accept(ALL));
                case "partial" -> loops.execute(() -> answer.accept(NEWER));
                case "broken" -> loops.execute(() -> answer.accept(null));
                case "dying" -> silent.add(id);
                default -> {}
            }
            return true;
        }
    }
}
