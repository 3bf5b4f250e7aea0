package tipfleet.ingest.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;

class StateFileTest {
    private static final String A = "00000000000000000000000000000000000000aa";
    private static final String B = "00000000000000000000000000000000000000Bb";
    private static final String GENESIS = """
        {'config':{'chainId':7},'nonce':'0x0','alloc':{
          '%s':{'balance':'0x0100','nonce':'0x2'},
          '0x%s':{'balance':'1000','code':'0x6000','storage':{'0x01':'0x2a','0x02':'0x00'}}}}
        """.formatted(A, B);

    @Test
    void everyFormatGivesTheSameAccountsAndRoot() {
        StateFile genesis = read(GENESIS);
        String first = "'balance':'256','nonce':2";
        String second =
                "'balance':'0x3e8','nonce':0,'code':'0x6000','storage':{'%s':'2a'}".formatted(new Hash(0, 0, 0, 1));

        assertThat(genesis.accounts())
                .containsExactly(
                        new Account(new Address(0, 0, 0xaa), Amount.of(256), 2),
                        new Account(new Address(0, 0, 0xbb), Amount.of(1000), 0));
        assertThat(read("{'root':'ab','accounts':{'0x%s':{%s},'0x%s':{%s}}}".formatted(A, first, B, second)))
                .isEqualTo(genesis);
        assertThat(read("{'root':'ab'}\n{%s,'address':'0x%s'}\n{%s,'address':'0x%s'}\n".formatted(first, A, second, B)))
                .isEqualTo(genesis);
    }

    /** FollowerIT holds the roots of larger states to anvil's. */
    @Test
    void noAccountsGiveEthereumsEmptyRoot() {
        assertThat(read("{'alloc':{}}").root())
                .hasToString("0x56e81f171bcc55a6ff8345e692c0f86e5b48e01b996cadc001622fb5e363b421");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            []                                   | expected a JSON object
            {'alloc':{'$':                       | not valid JSON
            {'alloc':{'0x12':{}}}                | account 1: expected 0x and 40 hex digits
            {'alloc':{'$':{'balance':'-1'}}}     | account 1: balance must be a whole number
            {'alloc':{'$':{'balance':1e18}}}     | account 1: balance must be a whole number
            {'alloc':{'$':{},'0x$':{}}}          | listed twice
            {'balance':'1','key':'0x12'}         | --cache.preimages
            """)
    void aFaultyFileIsExplained(String file, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read(file.replace("$", A)))
                .withMessageContaining(message);
    }

    @Property(seed = "1", tries = 5_000)
    void damageIsNeverAnUnexplainedFailure(@ForAll @Size(max = 3) Map<Short, Byte> damage) {
        byte[] bytes = GENESIS.replace('\'', '"').getBytes(UTF_8);
        damage.forEach((place, value) -> bytes[Math.floorMod(place, bytes.length)] = value);

        Throwable thrown = catchThrowable(() -> StateFile.read(new ByteArrayInputStream(bytes)));

        assertThat(thrown == null || thrown instanceof IllegalArgumentException)
                .as("%s", thrown)
                .isTrue();
    }

    private static StateFile read(String json) {
        return StateFile.read(new ByteArrayInputStream(json.replace('\'', '"').getBytes(UTF_8)));
    }
}
