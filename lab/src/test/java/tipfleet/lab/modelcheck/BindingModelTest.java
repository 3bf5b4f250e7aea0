package tipfleet.lab.modelcheck;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BindingModelTest {
    @ParameterizedTest
    @EnumSource
    void noLostHistoryPassesAtLevelThreeUnlessAPartOfTheRuleIsLeftOut(BindingModel.Flaw flaw) {
        StateExplorer.Result result = StateExplorer.explore(new BindingModel(flaw));

        System.out.printf("binding, %s: %,d states %s%n", flaw, result.states(), result.counterExample());
        assertThat(result.counterExample().isEmpty())
                .as("%s", result.counterExample())
                .isEqualTo(flaw == BindingModel.Flaw.NONE);
    }
}
