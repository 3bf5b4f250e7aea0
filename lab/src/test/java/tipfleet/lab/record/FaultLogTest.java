package tipfleet.lab.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class FaultLogTest {
    private static final String HEADER = "faults 1 replicas=3 coordinators=5 tip-read=confirm clock-error-ms=20\n";

    @Test
    void linesFromSeveralToolsMayComeInAnyOrder() {
        FaultLog log = FaultLogParser.parse(HEADER + """
                12 ready coordinator-1
                11 heal coordinator-1   # replica-7 stays down
                10.25 power-loss replica-7,coordinator-1
                node replica-7 host17
                """);

        assertThat(log.faults())
                .containsExactly(new Fault(
                        FaultKind.POWER_LOSS,
                        List.of("replica-7", "coordinator-1"),
                        10_250_000,
                        Fault.NEVER,
                        Map.of("coordinator-1", 11_000_000L),
                        Map.of("coordinator-1", 12_000_000L)));
        assertThat(log.nameOf("http://host17:7100")).isEqualTo("replica-7");
        assertThat(log.leased()).isFalse();
        assertThat(log.clockErrorMicros()).isEqualTo(20_000);
    }

    @Test
    void aFaultThatCouldNotBeMatchedToAnswersIsAnError() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FaultLogParser.parse(HEADER + "10 partition replica-7"))
                .withMessage("line 2: no 'node' line gives the URL or host of replica-7");
    }

    @Property(seed = "1")
    void anyTextParsesOrNamesItsLine(@ForAll("words") List<String> words) {
        try {
            assertThat(FaultLogParser.parse(HEADER + String.join(" ", words)).faults())
                    .allMatch(fault -> fault.startMicros() <= fault.endMicros());
        } catch (IllegalArgumentException e) {
            assertThat(e).hasMessageStartingWith("line ");
        }
    }

    @Provide
    Arbitrary<List<String>> words() {
        return Arbitraries.of(
                        "\n",
                        "\n5 kill feed",
                        "\n7.5 heal feed",
                        "\n9",
                        "9".repeat(20),
                        "node",
                        "ready",
                        "export",
                        "lost",
                        "feed",
                        "replica-1",
                        "#",
                        ",",
                        "0x",
                        "-1")
                .list()
                .ofMaxSize(8);
    }
}
