package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.follow.BranchChoice.Node;
import tipfleet.ingest.follow.BranchVerdict.Follow;
import tipfleet.ingest.follow.BranchVerdict.Lost;
import tipfleet.ingest.follow.BranchVerdict.Support;
import tipfleet.ingest.follow.BranchVerdict.Wait;
import tipfleet.ingest.follow.Sighting.Stance;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.testing.KnownIssue;

/** The fleet's head is 16 on branch b, and a block comes every 12 s. The blocks of branch a are newer, unless said otherwise. */
class BranchChoiceTest {
    private static final long INTERVAL = 12;
    private static final BlockHeader SHARED = block('a', 10);
    private static final BlockHeader HEAD = block('b', 16);

    private final BranchChoice choice = new BranchChoice();
    private final Node node = choice.add();
    private final List<BlockHeader> recent = new ArrayList<>(List.of(atTime(0), atTime(INTERVAL)));
    private boolean peerless;

    @Test
    void aHeadThatTheNodeHadFallsAtOnceToAHigherBranchAndSoonToAnyOther() {
        standsOn(node, HEAD, 0);

        assertThat(mayReplaceWith(block('a', 17), 10)).isTrue();
        assertThat(mayReplaceWith(block('a', 16), 10)).isFalse();
        assertThat(mayReplaceWith(block('a', 10), 11)).isTrue();
        assertThat(mayReplaceWith(block('a', 3), 14)).isFalse();
        assertThat(mayReplaceWith(block('a', 3), 15)).isTrue();
    }

    @Test
    void aStuckNodeBehindTheSameUrlAsAHealthyOneReplacesNothing() {
        for (int second = 0; second < 100; second += 2) {
            standsOn(node, HEAD, second);

            assertThat(mayReplaceWith(block('a', 11), second + 1)).isFalse();
        }
    }

    @Test
    void afterARestartABranchThatIsFarLowerMustAlsoGrow() {
        mayReplaceWith(block('a', 5), 0);

        assertThat(mayReplaceWith(block('a', 5), 100)).isFalse();
        assertThat(mayReplaceWith(block('a', 6), 100)).isTrue();
    }

    @Test
    void afterARestartTheHeadStandsUntilItHasBeenStillForThreeIntervals() {
        assertThat(mayReplaceWith(block('a', 11), 100)).isFalse();
        assertThat(mayReplaceWith(block('a', 12), 135)).isFalse();
        assertThat(mayReplaceWith(block('a', 12), 136)).isTrue();
    }

    /** It sees just what it would if they were stuck on a block that lost. */
    @ParameterizedTest
    @CsvSource({"1, 11", "2, 11", "1, 19"})
    void afterARestartABranchThatDoesNotGrowOnlyMakesTheNextBlockOverdue(int nodes, int height) {
        for (int i = 1; i < nodes; i++) {
            sees(choice.add(), block('a', height), Stance.ELSEWHERE, 100);
        }
        mayReplaceWith(block('a', height), 100);
        assertThat(choice.isNextBlockOverdue(SECONDS.toNanos(159))).isFalse();
        assertThat(choice.isNextBlockOverdue(SECONDS.toNanos(160))).isTrue();

        assertThat(mayReplaceWith(block('a', height), 1_000)).isFalse();
        assertThat(verdict(1_000)).isEqualTo(new Wait());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 11, 16, 19})
    void theLedgerIsLostFiveSecondsAfterABranchHasWonThoughItsNodeFallsSilent(int height) {
        mayReplaceWith(block('a', height), 100);
        mayReplaceWith(block('a', height + 1), 136);

        assertThat(verdict(140)).isEqualTo(new Follow(HEAD, List.of(node), Support.NONE));
        assertThat(verdict(141)).isEqualTo(new Lost(HEAD, List.of(node)));
        assertThat(verdict(1_000)).isInstanceOf(Lost.class);
    }

    @ParameterizedTest
    @CsvSource({"15, false", "16, true", "17, true"})
    void aReturnToAnOlderRivalIsFollowedUnlessItIsLower(int height, boolean followed) {
        standsOn(node, HEAD, 0);

        sees(node, olderThanHead(height), Stance.RETURNED, 1);
        sees(node, olderThanHead(height), Stance.RETURNED, 2);

        assertThat(verdict(2).winners().contains(node)).isEqualTo(followed);
    }

    @Test
    void aNodeThatLeftTheHeadDoesNotUndoAnotherFollowersReturnToIt() {
        standsOn(node, HEAD, 0);
        recent.add(HEAD);
        standsOn(node, block('a', 16), 1);

        sees(node, block('a', 16), Stance.RETURNED, 2);
        sees(node, block('a', 16), Stance.RETURNED, 1_000);

        assertThat(verdict(1_000)).isEqualTo(new Wait());
    }

    @Test
    void aBranchThatWonBeforeTheFleetLeftTheHeadAndReturnedLosesNoLedger() {
        standsOn(node, HEAD, 0);
        assertThat(mayReplaceWith(block('a', 17), 1)).isTrue();

        choice.fleetAt(block('a', 17), List.of(HEAD), SECONDS.toNanos(2));
        choice.fleetAt(HEAD, List.of(HEAD), SECONDS.toNanos(3));

        assertThat(verdict(100)).isEqualTo(new Wait());
    }

    @Test
    void aSlowAnswerOfTheFleetDoesNotBringAnEarlierHeadBack() {
        standsOn(node, HEAD, 10);

        choice.fleetAt(SHARED, List.copyOf(recent), SECONDS.toNanos(9));

        assertThat(verdict(10)).isEqualTo(new Follow(HEAD, List.of(), Support.ALL));
    }

    @Test
    void aNodeOnTheHeadKeepsTheFleetServingUntilItHasBeenSilentForThreeIntervals() {
        Node other = choice.add();
        standsOn(node, HEAD, 0);
        standsOn(other, HEAD, 0);
        mayReplaceWith(block('a', 11), 1);
        mayReplaceWith(block('a', 11), 2);

        assertThat(verdict(35)).isEqualTo(new Follow(HEAD, List.of(node), Support.SOME));
        assertThat(verdict(36)).isInstanceOf(Lost.class);
        standsOn(other, HEAD, 100);
        assertThat(verdict(100)).isEqualTo(new Follow(HEAD, List.of(node), Support.SOME));
    }

    @Test
    void aStuckNodeDeniesNoHeadThatAnotherFollowerHasPosted() {
        standsOn(node, SHARED, 0);
        mayReplaceWith(block('a', 11), 1);
        mayReplaceWith(block('a', 11), 1_000);

        assertThat(verdict(1_010)).isEqualTo(new Wait());
    }

    @Test
    void aStuckNodeNeverReplacesAHeadThatAnotherNodeHad() {
        standsOn(choice.add(), HEAD, 0);

        assertThat(mayReplaceWith(block('a', 11), 0)).isFalse();
        assertThat(mayReplaceWith(block('a', 11), 1_000)).isFalse();
    }

    @Test
    void aStuckNodeNeverReplacesAnotherFollowersHeadEvenIfItIsHigher() {
        standsOn(node, block('a', 17), 0);

        assertThat(mayReplaceWith(block('a', 17), 1)).isFalse();
        assertThat(mayReplaceWith(block('a', 17), 1_000)).isFalse();
    }

    @Test
    void anotherFollowersHeadFallsToABranchThatOutgrowsItWhileItIsStillForThreeIntervals() {
        standsOn(node, SHARED, 0);

        assertThat(mayReplaceWith(block('a', 15), 100)).isFalse();
        assertThat(mayReplaceWith(block('a', 17), 135)).isFalse();
        assertThat(mayReplaceWith(block('a', 16), 136)).isFalse();
        assertThat(mayReplaceWith(block('a', 17), 136)).isTrue();
    }

    @Test
    void aHeadDoesNotCountAsStillWhileNobodyCanPost() {
        standsOn(node, SHARED, 0);
        mayReplaceWith(block('a', 16), 1);

        choice.missedFleet();

        assertThat(mayReplaceWith(block('a', 17), 100)).isFalse();
        assertThat(mayReplaceWith(block('a', 17), 135)).isFalse();
        assertThat(mayReplaceWith(block('a', 17), 136)).isTrue();
    }

    @Test
    void afterARestartALowerBranchWaitsForANodeThatIsSilentOrLagsOnTheHeadsBranch() {
        Node other = choice.add();
        mayReplaceWith(block('a', 11), 0);
        assertThat(mayReplaceWith(block('a', 12), 100)).isFalse();

        sees(other, block('b', 15), Stance.LAGS, 100);
        assertThat(mayReplaceWith(block('a', 12), 100)).isFalse();

        sees(other, block('a', 12), Stance.ELSEWHERE, 100);
        assertThat(mayReplaceWith(block('a', 12), 100)).isTrue();
    }

    @Test
    void aNodeThatLeavesTheHeadForNoHigherBranchWaitsWhileAnotherStandsOnIt() {
        standsOn(node, HEAD, 0);
        mayReplaceWith(block('a', 16), 9);
        standsOn(choice.add(), HEAD, 10);

        assertThat(mayReplaceWith(block('a', 16), 11)).isFalse();
        assertThat(mayReplaceWith(block('a', 17), 11)).isTrue();
        assertThat(mayReplaceWith(block('a', 16), 12)).isTrue();
    }

    @Test
    void aNodeThatIsStuckOnTheHeadDoesNotHideABranchThatOutgrowsIt() {
        Node stuck = choice.add();
        standsOn(node, HEAD, 0);
        standsOn(stuck, HEAD, 36);

        mayReplaceWith(block('a', 17), 36);
        assertThat(verdict(41)).isInstanceOf(Lost.class);

        standsOn(node, HEAD, 42);
        assertThat(verdict(42)).isEqualTo(new Follow(HEAD, List.of(), Support.ALL));
    }

    @Test
    void aFollowerThatStartsWithOnlyAStuckNodeWhileTheLedgerPausesWaits() {
        mayReplaceWith(olderThanHead(11), 0);

        assertThat(mayReplaceWith(olderThanHead(11), 100)).isFalse();
        assertThat(verdict(100)).isEqualTo(new Wait());
    }

    @Test
    void aBalancerThatShowsOnlyItsStuckNodeUndoesNoForkButABranchThatGrowsIsFollowed() {
        standsOn(node, HEAD, 0);
        mayReplaceWith(olderThanHead(11), 1);

        assertThat(mayReplaceWith(olderThanHead(11), 100)).isFalse();
        assertThat(verdict(100)).isEqualTo(new Wait());
        assertThat(mayReplaceWith(olderThanHead(12), 101)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 16, 17})
    void aStuckNodeWhoseDeadBlockIsNewerThanTheHeadUndoesNoFork(int height) {
        mayReplaceWith(block('a', height), 0);

        assertThat(mayReplaceWith(block('a', height), 100)).isFalse();
        assertThat(verdict(100)).isEqualTo(new Wait());
        assertThat(mayReplaceWith(block('a', height + 1), 101))
                .as("it was a true fork")
                .isTrue();
    }

    /** It sees just what it would if one healthy node had left the head for that block. */
    @Test
    void aBalancerThatTurnsToAStuckNodeWithANewerDeadBlockIsBelievedUntilItTurnsBack() {
        BlockHeader live = olderThanHead(16);
        standsOn(node, live, 0);
        standsOn(node, HEAD, 2);

        sees(node, live, Stance.RETURNED, 3);
        sees(node, live, Stance.RETURNED, 4);

        assertThat(verdict(4).winners()).containsExactly(node);
    }

    @Test
    void afterARestartAForkThatDoesNotGrowIsFollowedIfTheNodeStillStoresTheHead() {
        assertThat(mayReplaceWith(block('a', 11), 100)).isFalse();
        node.hasLeft(HEAD.hash());

        assertThat(mayReplaceWith(block('a', 11), 135)).isFalse();
        assertThat(mayReplaceWith(block('a', 11), 136)).isTrue();
    }

    /** A node on a live branch that is about to lose looks the same until the head's own node has had time to speak. */
    @Test
    void afterARestartAForkThatGrowsIsFollowedAtOnce() {
        mayReplaceWith(block('a', 17), 100);

        KnownIssue.shows(() -> assertThat(mayReplaceWith(block('a', 18), 112)).isTrue());
    }

    @Test
    void aBalancerThatTurnsToAStuckNodeWhoseDeadBlockIsNewerThanTheHeadUndoesNoFork() {
        standsOn(node, HEAD, 0);
        mayReplaceWith(block('a', 16), 1);

        KnownIssue.shows(() -> assertThat(mayReplaceWith(block('a', 16), 2)).isFalse());
    }

    @Test
    void anvilsForkIsFollowedThoughItsClockWentBack() {
        peerless = true;
        mayReplaceWith(olderThanHead(5), 0);

        assertThat(mayReplaceWith(olderThanHead(5), 36)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, 15", "true, 5", "false, 15", "false, 5"})
    void aNodeBelowTheHeadMayBeBehindOrStuckSoTheLedgerIsNotLost(boolean hadHead, int height) {
        if (hadHead) {
            standsOn(node, HEAD, 0);
        }

        sees(node, block('b', height - 1), Stance.LAGS, 1);
        sees(node, block('b', height), Stance.LAGS, 100);

        assertThat(verdict(110)).isEqualTo(new Wait());
        assertThat(choice.isNextBlockOverdue(SECONDS.toNanos(110))).isTrue();
    }

    @Test
    void theLedgerIsNotLostWhileTheSendingOfADeepBranchGetsOn() {
        standsOn(node, HEAD, 0);
        mayReplaceWith(block('a', 17), 10);

        node.isBeingFollowed(SECONDS.toNanos(100));

        assertThat(verdict(129)).isInstanceOf(Follow.class);
        assertThat(verdict(130)).isInstanceOf(Lost.class);
    }

    @Test
    void anvilCannotBeStuckSoItsPauseIsNoStallAndItsRollbackLosesTheLedger() {
        peerless = true;
        standsOn(node, HEAD, 0);
        assertThat(choice.isNextBlockOverdue(SECONDS.toNanos(100))).isFalse();

        sees(node, block('b', 15), Stance.LAGS, 100);
        sees(node, block('b', 15), Stance.LAGS, 101);

        assertThat(verdict(106)).isInstanceOf(Lost.class);
    }

    @Test
    void afterARestartTheHeadIsUndisputedOnlyOnceEveryNodeHasAnsweredAndNoneIsElsewhere() {
        Node other = choice.add();
        standsOn(node, HEAD, 100);
        assertThat(verdict(100)).isEqualTo(new Follow(HEAD, List.of(), Support.SOME));

        sees(other, block('a', 11), Stance.ELSEWHERE, 100);
        assertThat(verdict(100)).isEqualTo(new Follow(HEAD, List.of(), Support.SOME));

        sees(other, block('b', 15), Stance.LAGS, 101);
        assertThat(verdict(101)).isEqualTo(new Follow(HEAD, List.of(), Support.ALL));
    }

    private BranchVerdict verdict(long seconds) {
        return choice.verdict(SECONDS.toNanos(seconds));
    }

    private boolean mayReplaceWith(BlockHeader nodeHead, long seconds) {
        sees(node, nodeHead, Stance.ELSEWHERE, seconds);
        return verdict(seconds).winners().contains(node);
    }

    private void sees(Node which, BlockHeader nodeHead, Stance stance, long seconds) {
        choice.fleetAt(HEAD, List.copyOf(recent), SECONDS.toNanos(seconds));
        which.saw(new Sighting(HEAD, nodeHead, stance, peerless, SECONDS.toNanos(seconds)));
    }

    private void standsOn(Node which, BlockHeader head, long seconds) {
        choice.fleetAt(head, List.copyOf(recent), SECONDS.toNanos(seconds));
        which.saw(new Sighting(head, head, Stance.HAS_HEAD, peerless, SECONDS.toNanos(seconds)));
    }

    private static BlockHeader block(char branch, int height) {
        return new BlockHeader(
                height, new Hash(branch, 0, 0, height), new Hash(branch, 0, 0, height - 1), branch == 'a' ? 1 : 0, 0);
    }

    private static BlockHeader atTime(long seconds) {
        return new BlockHeader(0, new Hash(0, 0, 0, seconds), new Hash(0, 0, 0, 0), seconds, 0);
    }

    private static BlockHeader olderThanHead(int height) {
        return new BlockHeader(height, new Hash('c', 0, 0, height), new Hash('c', 0, 0, height - 1), -1, 0);
    }
}
