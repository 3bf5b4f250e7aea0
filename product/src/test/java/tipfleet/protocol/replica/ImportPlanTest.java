package tipfleet.protocol.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;

class ImportPlanTest {
    /** Two blocks ahead, and room for four in all. */
    private static final ImportPlan.Limits LIMITS = new ImportPlan.Limits(2, 4 * GrowingChain.BLOCK_BYTES);

    private final GrowingChain chain = new GrowingChain(2);

    @Test
    void fetchesTheTipFirstAndThenOnlyAWindowAhead() {
        BlockInfo tip = chain.serve(chain.add(null));
        BlockInfo one = chain.add(tip);
        BlockInfo two = chain.add(one);
        chain.add(two);

        assertThat(plan().fetch()).containsExactly(tip, one, two);
    }

    @Test
    void blockIsHeldOnlyWithItsAncestorsAndItsRegisteredContent() {
        BlockInfo first = chain.add(null);
        BlockInfo second = chain.add(first);
        BlockInfo otherContent = new BlockInfo(first.header(), first.sizeBytes(), new Hash(-1, 0, 0, 0));

        ImportPlan plan = plan(otherContent, second);

        assertThat(plan.holdings().newest()).isZero();
        assertThat(plan.discard()).containsExactly(otherContent);
        assertThat(plan(first, second).holdings().newest()).isEqualTo(2);
    }

    @Test
    void anAbandonedTipIsHeldOnlyWithItsAncestors() {
        BlockInfo first = chain.serve(chain.add(null));
        BlockInfo below = chain.add(first);
        BlockInfo abandoned = chain.serve(chain.add(below));
        BlockInfo rival = chain.serve(chain.add(first));

        assertThat(plan(first, below, abandoned, rival).holdings().abandoned()).contains(abandoned.hash());
        assertThat(plan(first, abandoned, rival).holdings().abandoned()).isEmpty();
    }

    @Test
    void aStagedBlockThatWasReportedStaysWhenTheHeadsBranchPassesTheLimit() {
        BlockInfo tip = chain.serve(chain.add(null));
        BlockInfo lower = chain.stage(tip, 1);
        BlockInfo upper = chain.stage(lower, 1);
        assertThat(plan(tip, lower, upper).holdings().unserved()).contains(upper.digest());
        BlockInfo next = chain.add(tip);
        BlockInfo ahead = chain.add(next);

        ImportPlan plan = plan(tip, lower, upper);

        assertThat(plan.fetch()).containsExactly(next, ahead);
        assertThat(plan.discard()).isEmpty();
    }

    @Test
    void smallBlocksAreImportedFurtherAhead() {
        BlockInfo tip = chain.serve(chain.add(null));
        chain.add(tip, 20);
        ImportPlan.Limits roomy = new ImportPlan.Limits(2, 80 * GrowingChain.BLOCK_BYTES);

        assertThat(ImportPlan.of(chain.get(), contents(0, tip), roomy).fetch()).hasSize(10);
    }

    @Test
    void forkDuringAHeldTipIsImportedAndLeavesTheDeadBranchToTheStore() {
        BlockInfo first = chain.add(null);
        BlockInfo tip = chain.serve(chain.add(first));
        BlockInfo dead = chain.add(tip);
        BlockInfo newerDead = chain.add(dead);
        BlockInfo rival = chain.add(tip);

        ImportPlan plan = plan(first, tip, dead, newerDead);

        assertThat(plan.fetch()).containsExactly(rival);
        assertThat(plan.discard()).isEmpty();
    }

    @Test
    void firstSuccessorIsFetchedEvenOverBudget() {
        BlockInfo tip = chain.serve(chain.add(null));
        BlockInfo next = chain.add(tip);
        chain.add(next);

        ImportPlan plan = ImportPlan.of(chain.get(), contents(0, tip), new ImportPlan.Limits(16, 1));

        assertThat(plan.fetch()).containsExactly(next);
        assertThat(plan.discard()).isEmpty();
    }

    @Test
    void abandonedTipIsKeptAndFetchedButIsNotNeededToHoldItsRival() {
        BlockInfo first = chain.add(null);
        BlockInfo abandoned = chain.serve(chain.add(first));
        BlockInfo rival = chain.serve(chain.add(first));

        ImportPlan without = plan(first, rival);

        assertThat(without.fetch()).containsExactly(abandoned);
        assertThat(without.holdings().holdsTip(chain.get().tipOrder())).isTrue();
        assertThat(without.holdings().complete()).isFalse();
        assertThat(plan(first, rival, abandoned).holdings().complete()).isTrue();
    }

    @Test
    void replicaThatHasNotHeardTheChainDiscardsNothing() {
        BlockInfo served = chain.add(null);

        assertThat(ImportPlan.of(Chain.EMPTY, contents(0, served), LIMITS).discard())
                .isEmpty();
    }

    @Test
    void replicaFarBehindReadsAPeersLogAndReplaysItInWindows() {
        List<Settled> log = new ArrayList<>();
        BlockInfo block = null;
        for (int i = 0; i < 100; i++) {
            block = chain.serve(chain.add(block));
            log.add(new Settled(i, block, false));
        }
        BlockInfo stored = log.getFirst().block();

        ImportPlan behind = plan(stored);
        ImportPlan informed = ImportPlan.of(
                chain.get(), new StoreContents(0, log.subList(0, 50), Set.of(stored), List.of(), chain.get()), LIMITS);

        assertThat(behind.logGap()).isTrue();
        assertThat(behind.discard()).isEmpty();
        assertThat(informed.logGap()).isFalse();
        assertThat(informed.unapplied()).isEqualTo(log.subList(0, 98));
        assertThat(informed.fetch())
                .containsExactly(log.get(1).block(), log.get(2).block(), block);
        assertThat(informed.holdings()).isNull();
    }

    @Test
    void replicaThatIsBehindKeepsPushedBlocksAndFetchesThoseThatWillSettleNext() {
        BlockInfo missed = chain.serve(chain.add(null));
        BlockInfo nextToSettle = chain.serve(chain.add(missed));
        BlockInfo tip = chain.serve(chain.add(nextToSettle));
        BlockInfo pushed = chain.add(tip);

        assertThat(plan().holdings()).isNull();
        assertThat(plan().fetch()).containsExactly(missed, tip, pushed, nextToSettle);
        assertThat(plan(tip, pushed).discard()).isEmpty();
    }

    @Test
    void replicaThatIsFarBehindGoesOnWithAPushedBlockAfterTheTipHasPassedIt() {
        BlockInfo pushed = null;
        for (int i = 0; i < 10; i++) {
            pushed = chain.serve(chain.add(pushed));
        }
        assertThat(plan().fetch()).contains(pushed);

        chain.serve(chain.add(pushed));

        assertThat(plan().fetch()).contains(pushed);
    }

    @Test
    void importsWaitForABacklogOfMerges() {
        List<BlockInfo> files = new ArrayList<>();
        BlockInfo block = null;
        for (int i = 0; i < 6; i++) {
            block = chain.serve(chain.add(block));
            files.add(block);
        }
        BlockInfo next = chain.add(block);

        assertThat(plan(files.toArray(BlockInfo[]::new)).fetch()).isEmpty();
        assertThat(ImportPlan.of(chain.get(), contents(4, files.get(4), files.get(5)), LIMITS)
                        .fetch())
                .containsExactly(next);
    }

    @Test
    void nothingIsMergedAheadOfTheStoredChain() {
        BlockInfo first = chain.serve(chain.add(null));
        Chain stored = chain.get();
        BlockInfo second = chain.add(first);
        BlockInfo tip = chain.serve(chain.add(second));
        BlockInfo next = chain.add(tip);
        BlockInfo head = chain.add(next);

        ImportPlan plan = ImportPlan.of(
                chain.get(),
                new StoreContents(0, List.of(), Set.of(first, second, tip, next), List.of(), stored),
                ImportPlan.Limits.DEFAULT);

        assertThat(plan.fetch()).containsExactly(head);
        assertThat(plan.holdings().newest())
                .isEqualTo(chain.get().find(next.hash()).order());
        assertThat(plan.unapplied()).hasSize(1);
        assertThat(plan.applicable()).isEmpty();
    }

    @Test
    void aBlockThatTheStoredChainServedIsNotDiscarded() {
        BlockInfo served = chain.serve(chain.add(null));
        Chain lostIt =
                Chain.EMPTY.apply(new ChainEvent.BlockRegistered(chain.block(10, served.parent()), Finality.NONE));

        assertThat(ImportPlan.of(lostIt, contents(0, served), LIMITS).discard()).isEmpty();
    }

    @Test
    void theChainsOwnEntriesComeBeforeAPeers() {
        BlockInfo first = chain.add(null);
        chain.serve(chain.add(first, 2));
        List<Settled> lost = List.of(new Settled(0, chain.block(10, first.parent()), false));

        ImportPlan plan =
                ImportPlan.of(chain.get(), new StoreContents(0, lost, Set.of(), List.of(), chain.get()), LIMITS);

        assertThat(plan.unapplied()).isEqualTo(chain.get().recentSettled());
    }

    private ImportPlan plan(BlockInfo... files) {
        return ImportPlan.of(chain.get(), contents(0, files), LIMITS);
    }

    private StoreContents contents(long applied, BlockInfo... files) {
        return new StoreContents(applied, List.of(), Set.of(files), List.of(), chain.get());
    }
}
