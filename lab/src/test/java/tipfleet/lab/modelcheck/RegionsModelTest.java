package tipfleet.lab.modelcheck;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.lab.modelcheck.RegionsModel.Claim;
import tipfleet.lab.modelcheck.RegionsModel.Flaw;
import tipfleet.lab.modelcheck.RegionsModel.Moves;
import tipfleet.testing.KnownIssue;

class RegionsModelTest {
    /** A rewind that ends higher takes six blocks. */
    @ParameterizedTest
    @CsvSource({
        "FORKS, NO_EARLIER_TURN, 5, 5, true",
        "RETURNS, NO_EARLIER_TURN, 5, 5, true",
        "REWINDS, NO_EARLIER_TURN, 5, 5, true",
        "REWINDS_AND_RETURNS, NO_EARLIER_TURN, 6, 4, true",
        "STEPS_BACK, NOT_BEFORE_IT_JOINED, 4, 5, true",
        "REWINDS_THAT_END_HIGHER, NO_EARLIER_TURN, 6, 4, true",
        "REWINDS_ABOVE_A_MARK, NO_EARLIER_TURN, 6, 4, true",
        "FORKS, UNHEARD_FORK_IS_NEVER_ANSWERED, 6, 3, false"
    })
    void theRules(Moves moves, Claim claim, int blocks, int turns, boolean holds) {
        check(new RegionsModel.Setup(Flaw.NONE, moves, claim, blocks, turns), holds);
    }

    @Test
    void aClientKeepsItsOrderThroughAReturnByARewind() {
        KnownIssue.shows(
                () -> check(new RegionsModel.Setup(Flaw.NONE, Moves.DEEP_RETURNS, Claim.NO_EARLIER_TURN, 6, 4), true));
    }

    /** So no rule can both answer a client soon after a fork, and keep its order through a deep return. */
    @Test
    void aFleetCannotTellAClientOfAnOldForkFromOneOfADeepReturn() {
        RegionsModel start =
                new RegionsModel(new RegionsModel.Setup(Flaw.NONE, Moves.DEEP_RETURNS, Claim.NO_EARLIER_TURN, 4, 4));
        RegionsModel forked = after(
                start,
                "block 1 is staged on block 0",
                "block 1 becomes the head",
                "one fleet hears of block 1",
                "one fleet serves block 1",
                "the client gets block 1",
                "block 2 is staged on block 0",
                "block 3 is staged on block 2",
                "block 3 becomes the head",
                "one fleet hears of block 3",
                "one fleet serves block 3");
        RegionsModel returned = after(
                forked,
                "block 1 becomes the head",
                "the other hears of block 1",
                "the other serves block 1",
                "the client gets block 1");

        assertThat(returned.one()).isEqualTo(forked.one());
        assertThat(returned.heads().get(returned.seenTurn()))
                .isEqualTo(forked.heads().get(forked.seenTurn()));
        assertThat(after(forked, "the client gets block 3").violation()).isEmpty();
        assertThat(after(returned, "the client gets block 3").violation()).isPresent();
    }

    @Test
    void aClientKeepsItsOrderThroughARewindThatNeedsAnOperator() {
        KnownIssue.shows(() -> check(
                new RegionsModel.Setup(Flaw.NONE, Moves.REWINDS_OF_ANY_DEPTH, Claim.NO_EARLIER_TURN, 6, 3), true));
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void everyFlawIsCaught(Flaw flaw) {
        check(
                switch (flaw) {
                    case LEFT_BLOCK_COUNTS -> new RegionsModel.Setup(flaw, Moves.RETURNS, Claim.NO_EARLIER_TURN, 5, 5);
                    case FINAL_HEIGHT_DECIDES ->
                        new RegionsModel.Setup(flaw, Moves.REWINDS, Claim.NOT_BEFORE_IT_JOINED, 5, 5);
                    default ->
                        new RegionsModel.Setup(flaw, Moves.REWINDS_ABOVE_A_MARK, Claim.NOT_BEFORE_IT_JOINED, 5, 5);
                },
                false);
    }

    /** Where a block has been the head twice, a fleet hears of its later turn. */
    private static RegionsModel after(RegionsModel start, String... steps) {
        RegionsModel state = start;
        for (String step : steps) {
            Map<String, RegionsModel> next = new HashMap<>();
            state.steps(next::put);
            assertThat(next).containsKey(step);
            state = next.get(step);
        }
        return state;
    }

    private static void check(RegionsModel.Setup setup, boolean holds) {
        StateExplorer.Result result = StateExplorer.explore(new RegionsModel(setup));
        System.out.printf("%s: %,d states %s%n", setup, result.states(), result.counterExample());
        assertThat(result.counterExample().isEmpty())
                .as("%s", result.counterExample())
                .isEqualTo(holds);
    }
}
