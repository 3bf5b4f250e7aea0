package tipfleet.serving.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class PlainCallsTest {
    private static final String CALL =
            "{\"jsonrpc\":\"2.0\",\"id\":10,\"method\":\"eth_getBlockByNumber\",\"params\":[\"latest\",false]}";

    static final List<String> USUAL = List.of(
            CALL,
            "{\"method\":\"eth_chainId\",\"id\":\"a-1\",\"jsonrpc\":\"2.0\"}",
            "[" + CALL + "]",
            "[{\"id\": 0, \"jsonrpc\": \"2.0\", \"method\": \"m\", \"params\": []},\r\n\t" + CALL + "]\n",
            "{\"params\":[999999999,true,\"\"],\"jsonrpc\":\"2.0\",\"id\":123456789,\"method\":\"\"}");

    private static final List<String> PIECES = List.of(
            "",
            "\"",
            "\\",
            "\\u0041",
            ",",
            ":",
            "[",
            "]",
            "{",
            "}",
            " ",
            "\n",
            "\0",
            "\177",
            "\u00e9",
            "0",
            "9",
            "-",
            ".5",
            "e1",
            "null",
            "true",
            "\"id\":1,",
            "\"method\":\"x\",",
            "\"params\":[],",
            "\"jsonrpc\":\"2.0\",");

    @ParameterizedTest
    @FieldSource("USUAL")
    void whatClientLibrariesSendNeedsNoGeneralParser(String text) {
        byte[] body = text.getBytes(UTF_8);

        assertThat(PlainCalls.parse(body)).isEqualTo(Request.parseAny(body));
    }

    @ParameterizedTest
    @FieldSource("USUAL")
    void aChangedBodyIsReadAsTheGeneralParserReadsItOrNotAtAll(String usual) {
        Random random = new Random(1);
        int read = 0;
        for (int i = 0; i < 50_000; i++) {
            StringBuilder text = new StringBuilder(usual);
            for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
                int at = random.nextInt(text.length() + 1);
                text.replace(at, at + random.nextInt(3), PIECES.get(random.nextInt(PIECES.size())));
            }
            byte[] body = text.toString().getBytes(UTF_8);
            Request plain = PlainCalls.parse(body);
            if (plain != null) {
                read++;
                assertThat(plain).as(text.toString()).isEqualTo(Request.parseAny(body));
            }
        }
        assertThat(read).isGreaterThan(100);
    }

    @Test
    void aBatchThatIsTooLongIsLeftToBeRejected() {
        byte[] longest = Collections.nCopies(Request.MAX_BATCH, CALL).toString().getBytes(UTF_8);
        byte[] tooLong =
                Collections.nCopies(Request.MAX_BATCH + 1, CALL).toString().getBytes(UTF_8);

        assertThat(PlainCalls.parse(longest)).isEqualTo(Request.parseAny(longest));
        assertThat(PlainCalls.parse(tooLong)).isNull();
    }
}
