package tipfleet.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.Verdict;

class ProvisionalPostsTest extends PostedLog {
    private List<BlockInfo> line;
    private BlockInfo half;

    @BeforeEach
    void postTheFirstBlockOfAFork() {
        raiseLevel();
        line = serveLine(3);
        half = postChild(line.getFirst());
    }

    @Test
    void theBranchBecomesTheHeadInOneStepWhenItOutgrowsTheOldOne() {
        BlockInfo level = postChild(half);
        assertThat(successors()).isEmpty();

        BlockInfo higher = postChild(level);

        assertThat(successors()).containsExactly(higher);
        assertThat(chain().provisional()).isNull();
    }

    @Test
    void orWhenItsTimerEndsWithNoLaterBlock() {
        BlockInfo level = postChild(half);

        state.apply(new Command.EndBranch(0, half.hash()));
        assertThat(successors()).isEmpty();

        state.apply(new Command.EndBranch(0, level.hash()));
        assertThat(successors()).containsExactly(level);
    }

    @Test
    void lackOfRoomDoesNotEndIt() {
        for (int i = 0; i < 40; i++) {
            line.add(postChild(line.getLast()));
        }
        BlockInfo last = half;
        while (chain().isHead(line.getLast().hash())) {
            last = blocks.childOf(last);
            assertThat(apply(new Command.RegisterBlock(last, PostTerms.PLAIN, 64, 1, edition, 0, null, false)))
                    .isEqualTo(Verdict.REGISTERED);
        }

        assertThat(last.height()).isEqualTo(line.getLast().height() + 1);
    }

    @Test
    void inTheLogOfTheLastReleaseItEndsWhenNoMoreCanBeStaged() {
        edition = 2;
        for (int i = 0; i < 40; i++) {
            line.add(postChild(line.getLast()));
        }
        BlockInfo last = half;
        while (chain().isHead(line.getLast().hash())) {
            last = postChild(last);
        }

        assertThat(last.height() - half.height()).isEqualTo(PostRules.MAX_STAGED_RUN);
    }

    @Test
    void aMoveOfTheHeadCancelsTheTimerAndALateRepeatDoesNotStartItAgain() {
        BlockInfo next = postChild(line.getLast());

        assertThat(post(half, PostTerms.PLAIN)).isEqualTo(Verdict.KNOWN);
        state.apply(new Command.EndBranch(0, half.hash()));

        assertThat(successors()).containsExactly(next);
    }

    @Test
    void soDoesTheWordThatTheLedgerIsElsewhere() {
        assertThat(post(line.get(1), returning())).isEqualTo(Verdict.KNOWN);

        state.apply(new Command.EndBranch(0, half.hash()));

        assertThat(successors()).isEmpty();
        assertThat(state.ledgerStatus()).isEqualTo(LedgerStatus.LOST);
    }

    @Test
    void afterMatchesTheHeadAndTheNewestProvisionalBlock() {
        BlockInfo level = blocks.childOf(half);
        BlockInfo higher = blocks.childOf(level);

        assertThat(post(level, PostTerms.PLAIN.onlyAfter(half.hash()))).isEqualTo(Verdict.REGISTERED);
        assertThat(post(higher, PostTerms.PLAIN.onlyAfter(half.hash()))).isEqualTo(Verdict.HEAD_MOVED);
        assertThat(post(higher, PostTerms.PLAIN.onlyAfter(line.getLast().hash())))
                .isEqualTo(Verdict.REGISTERED);
    }

    @Test
    void askingForTheHeadEndsTheWaitButNotOnHalfOfTheBranch() {
        BlockInfo level = postChild(half);

        post(half, PostTerms.HEAD);
        assertThat(successors()).isEmpty();

        post(level, PostTerms.HEAD);
        assertThat(successors()).containsExactly(level);
    }

    @Test
    void aPostThatEndsARunOfStagedBlocksIsNotProvisional() {
        BlockInfo staged = blocks.childOf(line.getFirst());
        post(staged, PostTerms.STAGED);

        BlockInfo last = postChild(staged);

        assertThat(successors()).containsExactly(last);
    }

    @Test
    void aTipThatLagsDoesNotMakeTheOldBranchFinalMeanwhile() {
        for (int i = 0; i < WINDOW; i++) {
            line.add(postChild(line.getLast()));
        }
        postChild(half);

        assertThat(choose(chain().moveTip(line.getLast().hash(), WINDOW, 0))).isEqualTo(new Outcome.Ignored());
        assertThat(choose(chain().moveTip(line.get(WINDOW).hash(), WINDOW, 0)))
                .isInstanceOf(Outcome.ChainAdvanced.class);
    }

    private BlockInfo postChild(BlockInfo parent) {
        BlockInfo child = blocks.childOf(parent);
        assertThat(post(child, PostTerms.PLAIN)).isEqualTo(Verdict.REGISTERED);
        return child;
    }
}
