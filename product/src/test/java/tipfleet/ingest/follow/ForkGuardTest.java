package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tipfleet.ingest.follow.ForkGuard.Witness;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.testing.KnownIssue;

/** The fleet's head is 16 on branch b, and a block comes every 12 s. */
class ForkGuardTest {
    private static final long INTERVAL = 12;
    private static final BlockHeader SHARED = block('a', 10);
    private static final BlockHeader HEAD = block('b', 16);

    private final ForkGuard guard = new ForkGuard();
    private final Witness node = guard.add();

    @Test
    void aHeadThatTheNodeHadMayBeReplacedAtOnceHoweverLowItsNewBranchIs() {
        standsOn(node, HEAD, 0);

        assertThat(mayReplaceWith(block('a', 3), 0)).isTrue();
    }

    @Test
    void afterARestartTheHeadStandsUntilItHasBeenStillForThreeIntervals() {
        assertThat(mayReplaceWith(block('a', 11), 100)).isFalse();
        assertThat(mayReplaceWith(block('a', 11), 135)).isFalse();
        assertThat(mayReplaceWith(block('a', 11), 136)).isTrue();
    }

    @Test
    void aStuckNodeNeverReplacesAHeadThatAnotherNodeHad() {
        standsOn(guard.add(), HEAD, 0);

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
    void aLowerBranchWaitsForANodeThatHasNotAnsweredSinceTheStart() {
        Witness silent = guard.add();
        mayReplaceWith(block('a', 11), 0);
        assertThat(mayReplaceWith(block('a', 11), 100)).isFalse();

        silent.saw(HEAD, SHARED, false, SECONDS.toNanos(100));

        assertThat(mayReplaceWith(block('a', 11), 100)).isTrue();
    }

    @Test
    void aNodeThatLeavesTheHeadForNoHigherBranchWaitsWhileAnotherStandsOnIt() {
        standsOn(node, HEAD, 0);
        standsOn(guard.add(), HEAD, 10);

        assertThat(mayReplaceWith(block('a', 16), 11)).isFalse();
        assertThat(mayReplaceWith(block('a', 17), 11)).isTrue();
        assertThat(node.headIsDead(INTERVAL)).isFalse();
        assertThat(mayReplaceWith(block('a', 16), 12)).isTrue();
        assertThat(node.headIsDead(INTERVAL)).isTrue();
    }

    /** It sees just what it would if the ledger had forked to that block while it was down. */
    @Test
    void aFollowerThatStartsWithOnlyAStuckNodeWhileTheLedgerPausesUndoesNoFork() {
        mayReplaceWith(block('a', 11), 0);

        KnownIssue.shows(() -> assertThat(mayReplaceWith(block('a', 11), 100)).isFalse());
    }

    private boolean mayReplaceWith(BlockHeader nodeHead, long seconds) {
        node.saw(HEAD, nodeHead, false, SECONDS.toNanos(seconds));
        return node.mayReplaceHead(INTERVAL);
    }

    private static void standsOn(Witness witness, BlockHeader head, long seconds) {
        witness.saw(head, head, true, SECONDS.toNanos(seconds));
    }

    private static BlockHeader block(char branch, int height) {
        return new BlockHeader(height, new Hash(branch, 0, 0, height), new Hash(branch, 0, 0, height - 1), 0, 0);
    }
}
