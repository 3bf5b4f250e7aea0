package tipfleet.lab.modelcheck;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.lab.modelcheck.PipeModel.Flaw;
import tipfleet.lab.modelcheck.PipeModel.Setup;

class PipeModelTest {
    @ParameterizedTest
    @CsvSource({"1, 3, 2", "2, 3, 1"})
    void theRulesHoldInEveryState(int publishers, int moves, int jumps) {
        assertThat(counterExample(new Setup(Flaw.NONE, publishers, moves, jumps)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "A_REPEATED_LEFT_BLOCK_IS_IGNORED, 2, a dead branch is served in silence",
        "A_MOVED_HEAD_ENDS_THE_REPORTS, 2, a dead branch is served in silence",
        "A_RETURN_IS_FOLLOWED_AT_ONCE, 1, a replay moves the head back",
        "THE_HEAD_WITHDRAWS_A_REPORT, 1, a dead branch is served again",
        "THE_HEAD_WITHDRAWS_THE_PIPES_OWN_REPORT, 1, a dead branch is served again",
        "A_PAUSE_ENDS_A_STAGED_BRANCH, 1, a replay moves the head back",
        "A_PAUSE_ENDS_ANY_BRANCH, 1, a fork is split",
        "AN_OLD_FILE_RETURNS, 1, a replay moves the head back",
        "THE_END_OF_A_PIPE_IS_BELIEVED, 1, a replay moves the head back",
        "A_NEW_BLOCK_ON_A_LEFT_BRANCH_IS_ONLY_REPORTED, 1, the ledger's next block does not end the refusals",
        "A_BLOCK_THAT_ANOTHER_FOLLOWED_IS_STILL_REPORTED, 2, a pipe that is on the head disputes it",
        "A_DRY_PIPE_WAITS_FOR_THE_ROUNDS, 1, a stopped publisher leaves a dead branch in silence",
        "A_PIPE_ENDS_ON_A_LEFT_BLOCK_UNREPORTED, 1, a stopped publisher leaves a dead branch in silence"
    })
    void aPlantedBugBreaksItsRule(Flaw flaw, int publishers, String rule) {
        assertThat(counterExample(new Setup(flaw, publishers, 3, 1))).endsWith("VIOLATION: " + rule);
    }

    private static List<String> counterExample(Setup setup) {
        StateExplorer.Result result = StateExplorer.explore(new PipeModel(setup));
        System.out.printf("pipes, %s: %,d states%n", setup, result.states());
        result.counterExample().forEach(step -> System.out.println("    " + step));
        return result.counterExample();
    }
}
