package tipfleet.lab.chaos;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.EnumSet;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import tipfleet.lab.record.FaultKind;

class FaultScheduleTest {
    @Test
    void aLineIsAnEpisodeOfOverlappingSteps() {
        FaultSchedule schedule = FaultSchedule.parse("""
                # a comment
                kill replica,feed for 6s + 1.3s clock-step leader for 4s by -1h
                """);

        assertThat(schedule.steps())
                .containsExactly(
                        new Step(ZERO, FaultKind.KILL, List.of("replica", "feed"), ofSeconds(6), ZERO),
                        new Step(ofMillis(1300), FaultKind.CLOCK_STEP, List.of("leader"), ofSeconds(4), ofHours(-1)));
    }

    @Test
    void aMistakeNamesItsLine() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FaultSchedule.parse("kill leader for 1s\nstall leader for 1s"))
                .withMessage("line 2: only replicas import");
    }

    @Test
    void aSeedFixesTheScheduleAndEveryKindOfFaultComes() {
        FaultSchedule schedule = FaultSchedule.drawn(7, ofMinutes(1));

        assertThat(schedule.episodes())
                .isEqualTo(FaultSchedule.drawn(7, ofMinutes(1)).episodes())
                .isNotEqualTo(FaultSchedule.drawn(8, ofMinutes(1)).episodes());
        assertThat(schedule.withZoneFaults(7).steps().map(Step::kind))
                .containsAll(EnumSet.complementOf(
                        EnumSet.of(FaultKind.CRASH, FaultKind.REWIND, FaultKind.POWER_LOSS, FaultKind.HUNG_DISK)));
        assertThat(schedule.withPowerLoss().has(FaultKind.KILL)).isFalse();
    }

    @Test
    void disastersComeBetweenASeedsOwnEpisodes() {
        FaultSchedule usual = FaultSchedule.drawn(7, ofMinutes(1));

        FaultSchedule mixed = usual.withDisasters(7);

        assertThat(mixed.episodes()).containsSubsequence(usual.episodes());
        assertThat(mixed.steps().map(Step::toString))
                .contains("wipe coordinators for 1000ms", "old-disk archive for 5000ms", "damage archive for 10000ms");
    }

    @Test
    void theEpisodeLinesOfALogReplayAsAScript() {
        for (Episode episode : FaultSchedule.drawn(7, ofMinutes(30)).episodes()) {
            assertThat(Episode.parse(episode.toString())).isEqualTo(episode);
        }
    }

    @Property(seed = "1")
    void anyTextParsesOrNamesItsLine(@ForAll("words") List<String> words) {
        try {
            assertThat(FaultSchedule.parse(String.join(" ", words)).steps())
                    .allMatch(step -> !step.lasts().isNegative());
        } catch (IllegalArgumentException e) {
            assertThat(e).hasMessageStartingWith("line ");
        }
    }

    @Provide
    Arbitrary<List<String>> words() {
        return Arbitraries.of(
                        "kill leader",
                        "delay replica",
                        "pause ledger",
                        "for 1s",
                        "by -2h",
                        "for",
                        "+",
                        "\n",
                        ",",
                        "9h",
                        "#")
                .list()
                .ofMaxSize(6);
    }
}
