package tipfleet.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.lab.synthetic.LedgerSettings;

class WorkloadFileTest {
    private static final Path EXAMPLES = Path.of("etc/workloads");
    private static final Workload DEFAULTS = Workload.standard(7, Duration.ofSeconds(7), Duration.ofSeconds(7));

    @Test
    void theStandardExampleSpellsOutTheBuiltInMixAndLedger() {
        WorkloadFile file = WorkloadFile.read(EXAMPLES.resolve("standard.yaml"), DEFAULTS);

        assertThat(file.workload().mix()).containsAllEntriesOf(Workload.STANDARD_MIX);
        assertThat(file.workload().keys()).isEqualTo(Workload.Keys.STANDARD);
        assertThat(file.ledger().settings(1)).isEqualTo(LedgerSettings.of(1, 25_000_000, Duration.ofSeconds(2)));
    }

    @Test
    void everyExampleChangesSomething() throws IOException {
        try (Stream<Path> examples = Files.list(EXAMPLES)) {
            assertThat(examples.map(file -> WorkloadFile.read(file, DEFAULTS).workload()))
                    .isNotEmpty()
                    .doesNotContain(DEFAULTS);
        }
    }

    @Test
    void anEmptyFileIsNotTakenForTheDefaults() {
        assertThatThrownBy(() -> WorkloadFile.parse("# nothing yet\n", DEFAULTS))
                .hasMessage("the file has no settings");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rates: 5                                      | rates: no such setting; there are version, rate,
            rate: 20,000                                  | rate is "20,000": expected a plain number
            rate: 0                                       | the rate must be from 1
            rate:                                         | rate: expected a value
            duration: 30                                  | duration is 30: expected a duration such as
            mix: {tips: 1}                                | mix.tips: no such setting
            mix: {tip: 0}                                 | the mix needs a weight above 0
            mix: [tip]                                    | mix: expected 'name: value' lines
            keys: {zipf: 1.2}                             | keys: zipf must be from 0 to below 1
            bursts: [{every: 1s, lasts: 2s, times: 2}]    | bursts[1]: a burst must last
            bursts: [{every: 1s, times: 2}]               | bursts[1].lasts: expected a value
            ledger: {block-size: 25 parsecs}              | ledger.block-size is "25 parsecs": expected a size
            ledger: {accounts: 99999999999}               | ledger: the number of accounts must be from
            {rate: 1, rate: 2}                            | Duplicate
            version: 2                                    | this build reads version 1
            """)
    void aMistakeIsNamedWithItsPlace(String text, String message) {
        assertThatThrownBy(() -> WorkloadFile.parse(text, DEFAULTS))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(message);
    }

    @Property(tries = 200, seed = "1")
    void whatIsWrittenIsRead(
            @ForAll @IntRange(min = 1, max = 10_000_000) int rate,
            @ForAll @IntRange(min = 1, max = 9999) int seconds,
            @ForAll @IntRange(max = 99) int hundredths,
            @ForAll long seed) {
        String text = """
                rate: %d
                duration: %d s
                keys: {zipf: 0.%02d}
                bursts:
                  - {every: %2$ds, lasts: 1s, times: 2.5}
                ledger: {seed: %d}
                """.formatted(rate, seconds, hundredths, seed);

        WorkloadFile file = WorkloadFile.parse(text, DEFAULTS);

        Duration duration = Duration.ofSeconds(seconds);
        var keys = new Workload.Keys(hundredths / 100.0, 15, 20, 10, 0);
        var bursts = List.of(new Workload.Burst(duration, Duration.ofSeconds(1), 2.5));
        assertThat(file.workload())
                .isEqualTo(new Workload(rate, duration, DEFAULTS.warmUp(), DEFAULTS.mix(), keys, bursts));
        assertThat(file.ledger().seed()).isEqualTo(seed);
    }

    @Property(tries = 3000, seed = "1")
    void aDamagedFileIsReadOrRejectedAndNeverCrashes(
            @ForAll @IntRange(max = 450) int at,
            @ForAll @IntRange(max = 20) int cut,
            @ForAll
                    @StringLength(max = 6)
                    @Chars({' ', '\n', '\t', ':', '-', '[', '{', '"', '\\', '*', '&', '!', '.', 'e', '9', '\0'})
                    String typed)
            throws IOException {
        var text = new StringBuilder(Files.readString(EXAMPLES.resolve("standard.yaml")));
        int from = at % text.length();
        String damaged = text.replace(from, from + cut, typed).toString();

        Throwable thrown = catchThrowable(() -> WorkloadFile.parse(damaged, DEFAULTS));

        assertThat(thrown == null || thrown.getClass() == IllegalArgumentException.class)
                .as(() -> thrown + " from:\n" + damaged)
                .isTrue();
    }
}
