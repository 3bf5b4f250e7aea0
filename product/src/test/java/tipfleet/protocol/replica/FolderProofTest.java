package tipfleet.protocol.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** A site runs in generation 1, and is restored from a backup that has 20 settled entries. */
class FolderProofTest {
    private static final int BACKED_UP = 20;

    private final History backup =
            new History(Chain.EMPTY, List.of()).inGeneration(1).grow(BACKED_UP + 1, 0);

    @Test
    void aFolderThatMissedAFoundingWhichLostNothingNeedsOnlyItsLastEntryCompared() {
        History folder = backup.grow(100, 0);
        History fleet = folder.inGeneration(2).grow(300, 0).inGeneration(3);
        FolderProof proof = folder.proof(64);

        assertThat(proof.judge(fleet.chain)).isEqualTo(new FolderProof.Needs(119));
        proof.learn(List.of(fleet.log.get(119)));
        assertThat(proof.judge(fleet.chain)).isEqualTo(new FolderProof.Proved());
    }

    @Test
    void oneCorrectedBlockIsFoundThoughEveryHashAndTheLastEntryAgree() {
        History folder = backup.grow(4, 0).grow(1, 666).grow(100, 0);
        History fleet = backup.inGeneration(2).grow(300, 0);
        assertThat(fleet.log).contains(folder.log.getLast());

        assertThat(judge(folder.proof(0), fleet)).isEqualTo(new FolderProof.Differs(25));
        assertThat(judge(folder.proof(16), fleet)).isEqualTo(new FolderProof.Differs(25));
        assertThat(judge(folder.proof(64), fleet)).isEqualTo(new FolderProof.Differs(0));
    }

    @Test
    void theSameBlocksPostedAgainProveAFolderUnlessItHasSealedThem() {
        History folder = backup.grow(100, 0);
        History fleet = backup.inGeneration(2).grow(300, 0);

        assertThat(judge(folder.proof(16), fleet)).isEqualTo(new FolderProof.Proved());
        assertThat(judge(folder.proof(32), fleet)).isEqualTo(new FolderProof.Differs(0));
    }

    @Test
    void aFolderThatIsAheadKeepsWhatTheFleetHasSettled() {
        History folder = backup.grow(1, 0);
        History fleet = backup.inGeneration(2);

        assertThat(judge(folder.proof(16), fleet)).isEqualTo(new FolderProof.Differs(BACKED_UP));
        assertThat(FolderProof.continues(fleet.chain, folder.chain)).isFalse();
        assertThat(FolderProof.continues(fleet.chain, backup.chain)).isTrue();
    }

    @Test
    void aGenerationOfTheLostSiteSharesOnlyWhatBothInherited() {
        History folder = backup.grow(10, 666).inGeneration(2).grow(100, 0);
        History fleet = backup.inGeneration(3).grow(300, 0);

        assertThat(judge(folder.proof(0), fleet)).isEqualTo(new FolderProof.Differs(21));
        assertThat(FolderProof.continues(fleet.chain, folder.chain)).isFalse();
    }

    @Test
    void withoutALineageOrWithAFalseOneEveryEntryIsCompared() {
        History lost = backup.grow(100, 666);
        History fleet = backup.grow(300, 0);

        assertThat(judge(lost.proof(0), fleet)).isEqualTo(new FolderProof.Differs(21));
        assertThat(judge(new History(Chain.EMPTY, lost.log).proof(0), fleet)).isEqualTo(new FolderProof.Differs(21));
        assertThat(judge(new History(Chain.EMPTY, fleet.log).proof(0), fleet)).isEqualTo(new FolderProof.Proved());
        assertThat(judge(new History(Chain.EMPTY, fleet.log).proof(64), fleet)).isEqualTo(new FolderProof.Differs(0));
    }

    @Test
    void aSealedFolderThatPredatesARestoreByRelease050HasNothingSound() {
        History folder = backup.grow(4, 0).grow(1, 666).grow(100, 0);
        History fleet = backup.inGenerationOf050(2).grow(105, 0);
        assertThat(fleet.log).endsWith(folder.log.getLast());

        assertThat(judge(folder.proof(64), fleet)).isEqualTo(new FolderProof.Differs(0));
    }

    @Test
    void aSealedFolderOfALostHistoryIsFoundOutThoughItsChainIsLost() {
        History folder = backup.grow(4, 0).grow(1, 666).grow(100, 0);
        History fleet = backup.inGeneration(2).grow(300, 0);

        assertThat(judge(new History(Chain.EMPTY, folder.log).proof(64), fleet)).isEqualTo(new FolderProof.Differs(0));
    }

    @Test
    void aPowerCutInTheMiddleOfAnUpgradeCostsNoFolder() {
        History folder = backup.grow(100, 0);

        assertThat(judge(folder.proof(64), folder.inGenerationOf050(2))).isEqualTo(new FolderProof.Proved());
    }

    @Test
    void aSealedFolderThatIsOlderThanTheWholeLineageHasNothingSound() {
        History fleet = backup;
        for (int generation = 2; generation < 100; generation++) {
            fleet = fleet.inGeneration(generation);
        }

        assertThat(judge(backup.proof(16), fleet)).isEqualTo(new FolderProof.Differs(0));
        assertThat(judge(backup.proof(0), fleet)).isEqualTo(new FolderProof.Proved());
    }

    private static FolderProof.Finding judge(FolderProof proof, History fleet) {
        proof.learn(fleet.log);
        return proof.judge(fleet.chain);
    }

    /** A block's hash depends only on its height, and its digest on its content too. */
    private record History(Chain chain, List<Settled> log) {
        History inGeneration(int generation) {
            return new History(chain.inGeneration(generation), log);
        }

        History inGenerationOf050(int generation) {
            Chain next = chain.inGeneration(generation);
            return new History(
                    new Chain(
                            next.version(),
                            next.root(),
                            next.blocks(),
                            next.staged(),
                            next.tip(),
                            next.lastFork(),
                            next.settledCount(),
                            next.recentSettled()),
                    log);
        }

        History grow(int blocks, long content) {
            Chain grown = chain;
            Set<Settled> entries = new LinkedHashSet<>(log);
            for (int i = 0; i < blocks; i++) {
                long height = grown.head() == null ? 0 : grown.head().height() + 1;
                BlockHeader header =
                        new BlockHeader(height, new Hash(height + 1, 0, 0, 0), new Hash(height, 0, 0, 0), 0, 0);
                grown = grown.apply(new ChainEvent.BlockRegistered(
                        new BlockInfo(header, 100, new Hash(height, content, 0, 0)), Finality.NONE));
                grown = grown.apply(grown.moveTip(header.hash(), 1, grown.settledCount()));
                entries.addAll(grown.recentSettled());
            }
            return new History(grown, List.copyOf(entries));
        }

        FolderProof proof(int sealed) {
            return new FolderProof(chain, sealed, log.subList(Math.max(0, sealed - 1), log.size()));
        }
    }
}
