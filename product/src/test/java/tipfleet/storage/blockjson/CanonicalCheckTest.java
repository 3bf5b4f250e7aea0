package tipfleet.storage.blockjson;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CanonicalCheckTest {
    private static final String MEMBER =
            "{'a':[],'ab':{},'b':[null,true,false,{'c':'0x0123456789abcdef0123','d':''}],'c':[['0x']]}"
                    .replace('\'', '"');

    @Test
    void aMemberOfTheUsualKindPasses() {
        assertThat(CanonicalCheck.passes(MEMBER.getBytes(ISO_8859_1))).isTrue();
    }

    @Test
    void whateverPassesAfterOneByteIsChangedAddedOrRemovedIsLeftAsItIsByTheParser() throws IOException {
        int passed = 0;
        for (int at = 0; at < MEMBER.length(); at++) {
            String before = MEMBER.substring(0, at);
            passed += check(before) + check(before + MEMBER.substring(at + 1));
            for (char added = 0; added < 256; added++) {
                passed +=
                        check(before + added + MEMBER.substring(at)) + check(before + added + MEMBER.substring(at + 1));
            }
        }

        assertThat(passed).isGreaterThan(1_000);
    }

    @Test
    void nothingBeyondTheParsersLimitsPasses() throws IOException {
        for (int beyond = -1; beyond <= 1; beyond++) {
            int depth = BlockJson.MAX_DEPTH - 1 + beyond;
            String members = IntStream.range(0, BlockJson.MAX_MEMBERS + beyond)
                    .mapToObj("\"%04d\":null"::formatted)
                    .collect(Collectors.joining(",", "{", "}"));

            int passed = check("{\"a\":" + "[".repeat(depth) + "]".repeat(depth) + "}")
                    + check("{\"" + "a".repeat(BlockJson.MAX_NAME_LENGTH + beyond) + "\":null}")
                    + check(members);

            assertThat(passed > 0).isEqualTo(beyond <= 0);
        }
    }

    /** Returns 1 if the text passes. */
    private static int check(String text) throws IOException {
        byte[] bytes = text.getBytes(ISO_8859_1);
        if (!CanonicalCheck.passes(bytes)) {
            return 0;
        }
        try (JsonValues values = new JsonValues(new ByteArrayInputStream(bytes))) {
            assertThat(values.next(CanonicalJson::object).array()).as(text).isEqualTo(bytes);
        }
        return 1;
    }
}
