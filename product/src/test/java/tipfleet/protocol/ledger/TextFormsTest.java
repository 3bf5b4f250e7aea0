package tipfleet.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Locale;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class TextFormsTest {
    @Property(seed = "1")
    void hexReadsBackInEitherCase(@ForAll @Size(32) byte[] bytes) {
        Hash hash = Hash.of(bytes);

        assertThat(hash.toString()).matches("0x[0-9a-f]{64}");
        assertThat(Hash.parse(hash.toString().toUpperCase(Locale.ROOT)).toBytes())
                .isEqualTo(bytes);
    }

    @Property(seed = "2")
    void hexTakesExactlyItsGrammar(
            @ForAll @StringLength(max = 6) @Chars({'0', 'x', 'X', 'a', 'F', 'g', ' ', '-', '٣'}) String rest) {
        String text = "0" + rest;
        if (text.matches("0[xX]([0-9a-fA-F]{2})*")) {
            assertThat(Hex.format(Hex.parse(text))).isEqualToIgnoringCase(text);
        } else {
            assertThatIllegalArgumentException().isThrownBy(() -> Hex.parse(text));
        }
    }

    @Example
    void aCharacterOfTwoCharsIsNoPairOfHexDigits() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Hex.parse("0xab" + Character.toString(0x1F600)))
                .withMessage("character 5 is not a hex digit");
    }

    @Property(seed = "3")
    void keysSortAsTheirBytesDo(@ForAll @Size(32) byte[] a, @ForAll @IntRange(max = 19) int at, @ForAll byte changed) {
        byte[] b = a.clone();
        b[at] = changed;
        int expected = Integer.signum(Arrays.compareUnsigned(a, b));

        assertThat(Integer.signum(Hash.of(a).compareTo(Hash.of(b)))).isEqualTo(expected);
        assertThat(Integer.signum(Address.of(Arrays.copyOf(a, 20)).compareTo(Address.of(Arrays.copyOf(b, 20)))))
                .isEqualTo(expected);
    }

    @Property(seed = "4")
    void leadingZerosDoNotChangeAnAmount(@ForAll @Size(32) byte[] bytes, @ForAll @IntRange(max = 90) int zeros) {
        BigInteger value = new BigInteger(1, bytes);

        assertThat(new Amount("0".repeat(zeros) + value).digits()).isEqualTo(value.toString());
    }

    @Example
    void anAmountIsDigitsUpToTheLimit() {
        BigInteger over = BigInteger.TWO.pow(256);

        assertThat(Amount.of(over.subtract(BigInteger.ONE)).digits()).endsWith("639935");
        for (String bad : new String[] {over.toString(), "", "-1", "+1", "1.0", "1e3", " 1", "٣"}) {
            assertThatIllegalArgumentException().as(bad).isThrownBy(() -> new Amount(bad));
        }
    }
}
