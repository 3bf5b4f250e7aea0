package tipfleet.lab.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;

class RepliesTest {
    private static final Hash HASH = new Hash(1, 2, 3, 4);
    private static final String BLOCK = "\"block\": {\"hash\": \"" + HASH + "\", \"height\": 8}";
    private static final String ANSWER = "{\"data\": {\"block\": {}}, " + BLOCK + "}";
    private static final String ERROR = "\"error\": {\"code\": \"benched\", \"message\": \"m\", \"retryable\": true}";
    private static final Map<String, String> NAMING = Map.of("Ledger-Block", "8:" + HASH, "Ledger-Epoch", "3");
    private static final Map<String, String> RETRY = Map.of("Retry-After", "1");

    @Test
    void anAnswerNamesOneBlockInItsHeadersAndItsBody() {
        assertThat(classify(200, NAMING, ANSWER))
                .isEqualTo(new Reply.Answer(200, new ReportedBlock(8, HASH), 3, Fingerprint.of(ANSWER)));
        assertThat(classify(404, Map.of(), ANSWER)).isInstanceOf(Reply.Malformed.class);
        assertThat(classify(404, NAMING, "{}")).isInstanceOf(Reply.Malformed.class);
        assertThat(classify(200, NAMING, ANSWER.replace(": 8", ": 7"))).isInstanceOf(Reply.Malformed.class);
    }

    @Test
    void aRefusalIsRetryableAndNamesNoBlock() {
        assertThat(classify(503, RETRY, "{" + ERROR + "}")).isEqualTo(new Reply.Refusal("benched"));
        assertThat(classify(503, Map.of(), "{" + ERROR + "}")).isInstanceOf(Reply.Malformed.class);
        assertThat(classify(503, RETRY, "{" + BLOCK + "," + ERROR + "}")).isInstanceOf(Reply.Malformed.class);
        assertThat(classify(503, RETRY, "{" + ERROR.replace("true", "false") + "}"))
                .isInstanceOf(Reply.Malformed.class);
        assertThat(classify(500, RETRY, "{" + ERROR + "}")).isInstanceOf(Reply.Malformed.class);
    }

    @Property(seed = "1")
    void aChangedBodyIsNeverTakenForTheSameAnswer(@ForAll @IntRange(max = 110) int position, @ForAll byte value) {
        byte[] body = ANSWER.getBytes(UTF_8);
        boolean unchanged = body[position] == value;
        body[position] = value;

        Reply reply = Replies.classify(200, NAMING::get, body, body.length);

        assertThat(reply.equals(classify(200, NAMING, ANSWER))).isEqualTo(unchanged);
    }

    private static Reply classify(int status, Map<String, String> headers, String body) {
        return Replies.classify(status, headers::get, body.getBytes(UTF_8), body.length());
    }
}
