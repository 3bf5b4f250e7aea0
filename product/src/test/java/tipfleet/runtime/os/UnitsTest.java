package tipfleet.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class UnitsTest {
    @Property(seed = "1")
    void unitsScaleWhateverTheirCaseAndSpacing(@ForAll @IntRange(max = 1_000_000) int n) {
        assertThat(Units.bytes(" " + n + " mB ")).isEqualTo(n * 1_000_000L);
        assertThat(Units.bytes(n + "GiB")).isEqualTo((long) n << 30);
        assertThat(Units.duration(n + ".5S")).isEqualTo(Duration.ofMillis(n * 1000L + 500));
    }

    @Example
    void anAmbiguousOrHugeQuantityIsRefused() {
        for (String bad : new String[] {"", "25M", "1,5MB", "-1", "1e6", "9999999999TB"}) {
            assertThatIllegalArgumentException().as(bad).isThrownBy(() -> Units.bytes(bad));
        }
        assertThatIllegalArgumentException().isThrownBy(() -> Units.duration("2"));
    }
}
