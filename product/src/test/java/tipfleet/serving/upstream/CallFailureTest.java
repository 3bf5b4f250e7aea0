package tipfleet.serving.upstream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.upstream.TokensTest.string;
import static tipfleet.serving.upstream.TokensTest.word;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A revert keeps its reason, in the same words from every kind of node. */
class CallFailureTest {
    static Stream<Arguments> reverts() {
        return Stream.of(
                Arguments.of(error("sold \"out\"\n"), ": sold \"out\"\n"),
                Arguments.of("0x4e487b71" + word(0x12), ": division or modulo by zero"),
                Arguments.of("0x4e487b71" + word(0x100000001L), ": unknown panic code: 0x100000001"),
                Arguments.of(error("a".repeat(5000)), ""),
                Arguments.of(error("sold out").substring(0, 100), ""),
                Arguments.of("0x08c379a0" + "ff".repeat(64), ""),
                Arguments.of("0x08c379a0z", ""),
                Arguments.of("0x4e487b71", ""),
                Arguments.of("0xdeadbeef" + word(1), ""));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("reverts")
    void theReasonComesFromTheDataAlone(String data, String reason) {
        assertThat(List.of(
                        fixed(3, "execution reverted: in the node's own words", data),
                        fixed(3, "execution reverted", Map.of("data", data)),
                        fixed(-32000, "Execution reverted", data),
                        fixed(-32015, "VM execution error", "Reverted " + data)))
                .allSatisfy(error -> {
                    assertThat(error.path("code").intValue()).isEqualTo(3);
                    assertThat(error.path("message").stringValue()).isEqualTo("execution reverted" + reason);
                    assertThat(error.path("data").stringValue()).isEqualTo(data);
                });
    }

    @Test
    void aReasonThatComesWithoutItsDataIsKept() {
        for (int code : List.of(3, -32000)) {
            assertThat(fixed(code, "execution reverted: sold out", "")
                            .path("message")
                            .stringValue())
                    .isEqualTo("execution reverted: sold out");
        }
    }

    @Test
    void aReasonInPlaceOfTheDataIsNotTakenForData() {
        JsonNode error = fixed(-32015, "VM execution error", "revert: not 0xabc");

        assertThat(error.path("message").stringValue()).endsWith("not 0xabc");
        assertThat(error.has("data")).isFalse();
        assertThat(fixed(-32015, "VM execution error", "revert").path("data").stringValue())
                .isEqualTo("0x");
    }

    private static String error(String reason) {
        return "0x08c379a0" + string(reason.getBytes(UTF_8)).substring(2);
    }

    private static JsonNode fixed(int code, String message, Object data) {
        return CallFailure.inFixedWords(
                        JsonMapper.shared().valueToTree(Map.of("code", code, "message", message, "data", data)))
                .orElseThrow();
    }
}
