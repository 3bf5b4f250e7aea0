package tipfleet.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.Hash;

/** What earlier posts and tips mean for a later post, in the log of this release and in those of earlier ones. */
class PostHistoryTest extends PostedLog {
    @Test
    void finalizedStaysWhenAForkReplacesTheBlockThatBroughtIt() {
        List<BlockInfo> line = serveLine(5);
        serve(blocks.childOf(line.getLast()), marks(13, 12));

        serve(blocks.childOf(line.getLast()), PostTerms.HEAD);

        assertThat(chain().tip().finality().finalized()).isEqualTo(12);
    }

    @Test
    void finalizedStaysWhenAChildGivesALowerOneAndSafeIsNeverBelowIt() {
        BlockInfo marked = serve(blocks.childOf(serveLine(5).getLast()), marks(14, 13));

        serve(blocks.childOf(marked), marks(11, 10));

        assertThat(chain().tip().finality()).isEqualTo(new Finality(13L, 13L));
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 15})
    void noForkReplacesAFinalizedBlockEvenIfItWasStagedBefore(int finalized) {
        List<BlockInfo> line = serveLine(5);
        BlockInfo below = line.get(finalized - 11);
        BlockInfo staged = blocks.childOf(below);
        post(staged, PostTerms.STAGED);
        line.add(serve(blocks.childOf(line.getLast()), marks(finalized, finalized)));

        assertThat(List.of(
                        post(blocks.childOf(below), PostTerms.HEAD),
                        post(blocks.childOf(below), PostTerms.STAGED),
                        post(staged, PostTerms.HEAD),
                        post(blocks.childOf(staged), PostTerms.HEAD)))
                .containsOnly(Verdict.FORK_TOO_DEEP);
        assertThat(post(blocks.childOf(line.get(finalized - 10)), PostTerms.HEAD))
                .isEqualTo(Verdict.REGISTERED);
    }

    @Test
    void aLogOfTheLastReleaseKeepsItsForksAndItsMarks() {
        edition = 0;
        List<BlockInfo> line = serveLine(5);
        serve(blocks.childOf(line.getLast()), marks(13, 13));
        BlockInfo rival = blocks.childOf(line.getFirst());

        assertThat(post(rival, PostTerms.HEAD)).isEqualTo(Verdict.REGISTERED);
        choose(new ChainEvent.TipMoved(rival.hash(), chain().tip().finalHeight(), 0, null));

        assertThat(chain().tip().block()).isEqualTo(rival);
        assertThat(chain().tip().finality()).isEqualTo(Finality.NONE);
    }

    @Test
    void aBlockThatWasStagedAtAnotherHeightThanTheFirstHeadsCannotBecomeTheHead() {
        BlockInfo trial = blocks.block(1, ZERO);
        post(trial, PostTerms.STAGED);
        serve(blocks.block(1_000, ZERO), PostTerms.HEAD);

        assertThat(post(trial, PostTerms.HEAD)).isEqualTo(Verdict.WRONG_HEIGHT);
        assertThat(post(blocks.childOf(trial), PostTerms.HEAD)).isEqualTo(Verdict.WRONG_HEIGHT);
    }

    @Test
    void aLogInWhichSuchABlockWasChosenOpensAndGoesOn() {
        edition = 0;
        BlockInfo trial = blocks.block(1, ZERO);
        post(trial, PostTerms.STAGED);
        BlockInfo first = serve(blocks.block(1_000, ZERO), PostTerms.HEAD);
        post(trial, PostTerms.HEAD);

        assertThat(choose(chain().moveTip(trial.hash(), WINDOW, 0))).isEqualTo(new Outcome.Ignored());

        assertThat(chain().successors()).isEmpty();
        assertThat(serve(blocks.childOf(first), PostTerms.HEAD))
                .isEqualTo(chain().tip().block());
    }

    @Test
    void aLateRepeatOfABlockThatWasNeverServedRaisesNoAlarmButItsChildDoes() {
        BlockInfo first = serveLine(1).getFirst();
        BlockInfo loser = blocks.childOf(first);
        BlockInfo losersChild = blocks.childOf(loser);
        BlockInfo staged = blocks.childOf(first);
        post(loser, PostTerms.HEAD);
        post(losersChild, PostTerms.HEAD);
        post(staged, PostTerms.STAGED);
        BlockInfo head = first;
        for (int i = 0; i <= WINDOW; i++) {
            head = serve(blocks.childOf(head), PostTerms.HEAD);
        }
        assertThat(chain().known(loser.hash())).isNull();

        assertThat(List.of(
                        post(loser, PostTerms.HEAD.onlyAfter(first.hash())),
                        post(losersChild, PostTerms.HEAD),
                        post(staged, PostTerms.STAGED)))
                .containsOnly(Verdict.KNOWN);
        assertThat(post(new BlockInfo(loser.header(), 1, new Hash(-1, 0, 0, 0)), PostTerms.HEAD))
                .isEqualTo(Verdict.CONFLICTING_BLOCK);
        assertThat(state.tooDeepFork()).isNull();

        assertThat(post(staged, PostTerms.HEAD)).isEqualTo(Verdict.FORK_TOO_DEEP);
        assertThat(post(blocks.childOf(losersChild), PostTerms.HEAD)).isEqualTo(Verdict.FORK_TOO_DEEP);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeepForkThatNamesAnEarlierHeadIsOnlyLate(boolean staged) {
        List<BlockInfo> line = serveLine(WINDOW + 3);
        BlockInfo loser = blocks.childOf(line.getFirst());
        PostTerms placement = staged ? PostTerms.STAGED : PostTerms.HEAD;

        assertThat(post(loser, placement.onlyAfter(line.getFirst().hash()))).isEqualTo(Verdict.HEAD_MOVED);
        assertThat(state.tooDeepFork()).isNull();

        assertThat(post(loser, placement.onlyAfter(line.getLast().hash()))).isEqualTo(Verdict.FORK_TOO_DEEP);
        assertThat(state.ledgerStatus()).isEqualTo(staged ? LedgerStatus.FOLLOWED : LedgerStatus.WARNED);
    }

    @Test
    void aPostThatWasOnItsWayWhileItsBlockSettledAndWasForgottenIsToBeRetried() {
        BlockInfo block = serveLine(2).getLast();
        checkedSettled = chain().settledCount();
        for (BlockInfo head = block; chain().known(block.hash()) != null; ) {
            head = blocks.childOf(head);
            post(head, PostTerms.HEAD);
            choose(chain().moveTip(head.hash(), WINDOW, chain().settledCount()));
        }

        assertThat(post(block, PostTerms.HEAD)).isEqualTo(Verdict.TOO_FAR_AHEAD);
        assertThat(state.tooDeepFork()).isNull();
    }

    @Test
    void aReturnToAnAbandonedBlockRaisesTheAlarmUntilTheLedgerIsBack() {
        BlockInfo first = serveLine(1).getFirst();
        BlockInfo left = serve(blocks.childOf(first), PostTerms.HEAD.onlyAfter(first.hash()));
        BlockInfo head = serve(blocks.childOf(first), PostTerms.HEAD.onlyAfter(left.hash()));
        PostTerms fromHead = PostTerms.inPlaceOf(head.hash());
        post(left, PostTerms.HEAD.onlyAfter(head.hash()));
        post(left, PostTerms.inPlaceOf(first.hash()));
        post(left, PostTerms.HEAD.onlyAfter(first.hash()));
        post(left, PostTerms.HEAD);
        post(left, PostTerms.leaving(head.hash()));
        post(first, PostTerms.HEAD.onlyAfter(head.hash()));
        assertThat(state.tooDeepFork()).as("late repeats say nothing").isNull();

        assertThat(post(left, fromHead)).isEqualTo(Verdict.KNOWN);
        post(head, PostTerms.inPlaceOf(left.hash()));
        assertThat(state.tooDeepFork()).isEqualTo(left);

        post(head, fromHead);
        assertThat(state.tooDeepFork()).isNull();
    }

    @Test
    void theAlarmOutlastsStagedBlocksAndEndsWithANewHead() {
        List<BlockInfo> line = serveLine(3);
        BlockInfo dead = line.getLast();
        BlockInfo rival = blocks.childOf(line.getFirst());
        post(dead, PostTerms.leaving(dead.hash()));

        assertThat(post(rival, PostTerms.STAGED)).isEqualTo(Verdict.REGISTERED);
        assertThat(state.tooDeepFork()).isEqualTo(dead);

        post(rival, PostTerms.HEAD);
        assertThat(state.tooDeepFork()).isNull();
    }

    @Test
    void theLedgerStaysLostUntilTheDeadBranchIsNoLongerServed() {
        List<BlockInfo> line = serveLine(3);
        startTip();
        BlockInfo dead = line.getLast();
        post(dead, PostTerms.leaving(dead.hash()));

        BlockInfo rival = blocks.childOf(line.getFirst());
        post(rival, PostTerms.HEAD);
        post(rival, PostTerms.inPlaceOf(rival.hash()));
        state = new ReplicatedState(state.snapshot());
        assertThat(warns()).as("while the replicas lack the new head").isTrue();
        choose(chain().moveTip(rival.hash(), WINDOW, 0));
        assertThat(warns()).as("while the choice waits for its start").isTrue();

        startTip();
        assertThat(warns()).isFalse();
        post(blocks.childOf(line.getFirst()), PostTerms.HEAD);
        assertThat(warns()).as("in an ordinary fork").isFalse();
    }

    @Test
    void aChildOfTheTipShowsAtOnceThatTheLedgerIsNotLost() {
        BlockInfo tip = serveLine(3).getLast();
        startTip();
        post(tip, PostTerms.leaving(tip.hash()));

        post(blocks.childOf(tip), PostTerms.HEAD);

        assertThat(warns()).isFalse();
    }

    @Test
    void theLedgerStaysLostWhileADeadChoiceWaitsForItsStart() {
        BlockInfo started = serveLine(3).getLast();
        startTip();
        BlockInfo dead = serve(blocks.childOf(started), PostTerms.HEAD);
        post(dead, PostTerms.leaving(dead.hash()));

        post(blocks.childOf(started), PostTerms.HEAD);
        startTip();

        assertThat(warns()).isTrue();
    }

    @Test
    void aReturnToAnAncestorOfTheHeadRaisesTheAlarm() {
        List<BlockInfo> line = serveLine(3);

        assertThat(post(line.getFirst(), PostTerms.inPlaceOf(line.getLast().hash())))
                .isEqualTo(Verdict.KNOWN);

        assertThat(state.tooDeepFork()).isEqualTo(line.getFirst());
    }

    @Test
    void aBranchWithoutTheFirstBlockRaisesTheAlarmOnlyIfItIsToReplaceTheHead() {
        PostTerms fromHead = PostTerms.inPlaceOf(serveLine(3).getLast().hash());
        BlockInfo childOfRival = blocks.childOf(blocks.block(10, ZERO));
        post(childOfRival, PostTerms.HEAD);
        post(blocks.childOf(childOfRival), fromHead);
        assertThat(state.tooDeepFork()).isNull();

        assertThat(post(childOfRival, fromHead)).isEqualTo(Verdict.UNKNOWN_PARENT);

        assertThat(state.tooDeepFork()).isEqualTo(childOfRival);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void aRivalOfTheFirstBlockOrOfItsParentRaisesTheAlarmUnlessItIsLate(int height) {
        List<BlockInfo> line = serveLine(3);
        Hash elsewhere = new Hash(7, 7, 7, 7);
        BlockInfo rival = blocks.block(height, elsewhere);
        post(rival, PostTerms.HEAD.onlyAfter(line.getFirst().hash()));
        post(rival, PostTerms.STAGED);
        post(blocks.block(8, elsewhere), PostTerms.HEAD);
        assertThat(state.tooDeepFork()).as("a lower block may be an ancestor").isNull();

        assertThat(post(rival, PostTerms.HEAD)).isEqualTo(Verdict.UNKNOWN_PARENT);

        assertThat(state.tooDeepFork()).isEqualTo(rival);
    }

    @Test
    void aLogOfRelease060ReplaysAsItRan() {
        edition = 1;
        List<BlockInfo> line = serveLine(WINDOW + 3);
        BlockInfo rival = serve(blocks.childOf(line.get(WINDOW)), PostTerms.PLAIN);

        post(blocks.childOf(line.getFirst()), PostTerms.STAGED);
        assertThat(state.ledgerStatus()).isEqualTo(LedgerStatus.WARNED);

        assertThat(post(line.getLast(), PostTerms.inPlaceOf(rival.hash()))).isEqualTo(Verdict.KNOWN);
        assertThat(state.ledgerStatus()).isEqualTo(LedgerStatus.WARNED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, PostRules.EDITION})
    void noLogThrowsAndUnderTodaysRulesAFinalizedBlockStays(int ofEdition) {
        edition = ofEdition;
        int tipsAfterAMark = 0;
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
            List<BlockInfo> made = new ArrayList<>();
            Hash finalized = null;
            for (int step = 0; step < 80; step++) {
                postAtRandom(made, random);
                List<Registered> branch = chain().headBranch();
                if (!branch.isEmpty() && random.nextBoolean()) {
                    Long before = chain().tip() == null
                            ? null
                            : chain().tip().finality().finalized();
                    Hash next = branch.get(random.nextInt(branch.size())).hash();
                    boolean moved = choose(chain().moveTip(next, WINDOW, 0)) instanceof Outcome.ChainAdvanced;
                    if (moved && edition > 0) {
                        Long after = chain().tip().finality().finalized();
                        assertThat(before == null || after >= before)
                                .as("seed %d", seed)
                                .isTrue();
                        assertThat(finalized == null || isOnTipsChain(finalized))
                                .as("seed %d", seed)
                                .isTrue();
                        finalized = after == null ? null : onTipsBranchAt(after);
                    }
                    tipsAfterAMark += moved && before != null ? 1 : 0;
                }
            }
        }
        assertThat(tipsAfterAMark).isGreaterThan(300);
    }

    private void postAtRandom(List<BlockInfo> made, SplittableRandom random) {
        BlockInfo recent = made.isEmpty() ? null : made.get(Math.max(0, made.size() - 1 - random.nextInt(4)));
        BlockInfo block = switch (made.size() < 3 ? 0 : random.nextInt(1, 5)) {
            case 0 -> blocks.block(10 + 20 * random.nextInt(3), ZERO);
            case 1 -> made.get(random.nextInt(made.size()));
            case 2 ->
                blocks.childOf(chain().head() == null ? recent : chain().head().block());
            default -> blocks.childOf(recent);
        };
        made.add(block);
        long mark = block.height() - random.nextInt(6);
        post(
                block,
                new PostTerms(
                        random.nextInt(3) == 0, null, random.nextBoolean() ? Finality.NONE : new Finality(mark, mark)));
    }

    private Hash onTipsBranchAt(long height) {
        return chain().tipBranch().stream()
                .filter(entry -> entry.height() == height)
                .map(Registered::hash)
                .findFirst()
                .orElse(null);
    }

    private boolean isOnTipsChain(Hash hash) {
        return chain().tipBranch().stream().anyMatch(entry -> entry.hash().equals(hash))
                || chain().recentSettled().stream()
                        .anyMatch(entry ->
                                !entry.abandoned() && entry.block().hash().equals(hash));
    }
}
