package tipfleet.runtime.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.Endpoint;

class SeatsTest {
    private static final Seats THREE = Seats.parse(" c=[::1]:7100, a=one.example:7100 ,b=10.0.0.2:7200");

    @Test
    void seatsAreReadInAnyOrderAndSpacing() {
        assertThat(THREE).hasToString("a=one.example:7100,b=10.0.0.2:7200,c=[::1]:7100");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            host:7100               | ID=HOST:PORT
            a=h:1,b=h:4             | 1, 3 or 5
            a=h:1,a=h:4,b=h:7       | a is listed twice
            a=h:1,b=h:1,c=h:7       | same address
            a=h:65535               | port
            a=two words:7100        | no host name
            a=h/path:7100           | no host name
            """)
    void aMistakeIsNamed(String text, String cause) {
        assertThatIllegalArgumentException().isThrownBy(() -> Seats.parse(text)).withMessageContaining(cause);
    }

    @Property(seed = "1", tries = 5000)
    void anyTextIsRefusedCleanlyOrReadsBackTheSame(
            @ForAll @Chars({'a', '1', '=', ':', ',', ' ', '[', ']', '.', '/'}) @StringLength(max = 6) String middle) {
        Seats seats;
        try {
            seats = Seats.parse("a=" + middle + ":7100");
        } catch (IllegalArgumentException e) {
            assertThat(e).hasMessageMatching(".+");
            return;
        }
        assertThat(Seats.parse(seats.toString())).isEqualTo(seats);
    }

    @Test
    void nodesAgreeOnASeatsAddressInWhateverOrderTheyHearOfMoves() {
        List<Move> moves = List.of(
                new Move("a", 1, Endpoint.parse("zebra:1"), List.of()),
                new Move("a", 2, Endpoint.parse("one:1"), List.of()),
                new Move("a", 2, Endpoint.parse("rival:1"), List.of()),
                new Move("stranger", 3, Endpoint.parse("other:1"), List.of()));
        AddressBook forwards = new AddressBook(THREE);
        AddressBook backwards = new AddressBook(THREE);
        forwards.learn(moves);
        backwards.learn(moves.reversed());

        assertThat(forwards.moves()).isEqualTo(backwards.moves()).containsExactly(moves.get(2));
        assertThat(forwards.learn(moves)).isFalse();
        assertThat(forwards.endpoint("a")).isEqualTo(moves.get(2).endpoint());
    }
}
