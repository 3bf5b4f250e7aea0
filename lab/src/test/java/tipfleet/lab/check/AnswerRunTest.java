package tipfleet.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.check.Times.MILLISECOND;

import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.LongRange;

class AnswerRunTest {
    @Property(tries = 5000, seed = "1")
    void runsTellExactlyWhetherAnyAnswerLiesInsideAPeriod(
            @ForAll("answers") List<Witness> answers,
            @ForAll @LongRange(max = 6000) long startMillis,
            @ForAll @LongRange(min = 501, max = 2000) long lengthMillis) {
        Period period = new Period(startMillis * MILLISECOND, (startMillis + lengthMillis) * MILLISECOND);
        AnswerRun.Builder runs = new AnswerRun.Builder();
        answers.forEach(runs::add);

        assertThat(runs.build().stream().anyMatch(run -> run.answersWithin(period)))
                .isEqualTo(answers.stream().anyMatch(answer -> answer.within(period)));
    }

    @Provide
    Arbitrary<List<Witness>> answers() {
        return Combinators.combine(
                        Arbitraries.longs().between(0, 6000),
                        Arbitraries.longs().between(0, 1200))
                .as((sent, took) -> new Witness("replica", sent * MILLISECOND, (sent + took) * MILLISECOND))
                .list()
                .ofMaxSize(40);
    }
}
