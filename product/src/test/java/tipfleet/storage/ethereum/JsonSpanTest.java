package tipfleet.storage.ethereum;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class JsonSpanTest {
    private static final JsonMapper JSON = JsonMapper.shared();

    @Property(seed = "1", tries = 3_000)
    void everyPartIsWhatAParserFindsThere(@ForAll("values") Object value) {
        byte[] bytes = JSON.writeValueAsBytes(value);

        assertSame(JsonSpan.of(bytes, 0), JSON.readTree(bytes));
    }

    @Property(seed = "2", tries = 10_000)
    void otherBytesGiveSpansThatStayInsideThem(@ForAll("texts") String text) {
        assertInside(JsonSpan.of(text.getBytes(UTF_8), 0));
    }

    @Property(seed = "3", tries = 3_000)
    void aWalkThatEntersSomeValuesAndLeavesThemEarlyKeepsItsPlace(@ForAll("values") Object value, @ForAll long seed) {
        byte[] bytes = JSON.writeValueAsBytes(List.of(value, value));

        assertWalk(JsonSpan.of(bytes, 0).elements(), JSON.readTree(bytes), new Random(seed));
    }

    @Provide
    Arbitrary<String> texts() {
        return Arbitraries.strings().withChars("\"\\{}[],: 0\u00e9").ofMaxLength(24);
    }

    @Provide
    Arbitrary<Object> values() {
        Arbitrary<Object> leaves = Arbitraries.oneOf(texts(), Arbitraries.of(JSON.nullNode(), true, -1, 1.5));
        return Arbitraries.recursive(
                () -> leaves,
                inner -> Arbitraries.<Object>oneOf(
                        leaves,
                        inner.list().ofMaxSize(3),
                        Arbitraries.maps(Arbitraries.of("a", "ab", "}", ":,", ""), inner)
                                .ofMaxSize(3)),
                3);
    }

    private static void assertSame(JsonSpan span, JsonNode expected) {
        assertThat(JSON.readTree(span.array(), span.offset(), span.length())).isEqualTo(expected);
        expected.properties().forEach(member -> assertSame(span.member(member.getKey()), member.getValue()));
        assertThat(span.member("b").isMissing()).isTrue();
        int count = 0;
        for (JsonSpan.Entries element = span.elements(); element.next(); ) {
            assertSame(element.value(), expected.get(count++));
        }
        assertThat(count).isEqualTo(expected.isArray() ? expected.size() : 0);
    }

    private static void assertWalk(JsonSpan.Entries walk, JsonNode container, Random random) {
        for (JsonNode expected : container) {
            if (random.nextInt(8) == 0) {
                return;
            }
            assertThat(walk.next()).isTrue();
            if (random.nextInt(4) > 0) {
                assertWalk(expected.isObject() ? walk.members() : walk.elements(), expected, random);
            }
            if (random.nextBoolean()) {
                assertSame(walk.value(), expected);
            }
        }
        assertThat(walk.next()).isFalse();
    }

    private static void assertInside(JsonSpan span) {
        assertThat(span.offset() + span.length()).isBetween(span.offset(), span.array().length);
        assertThat(span.text() == null || !span.isObject()).isTrue();
        for (JsonSpan.Entries entry = span.isObject() ? span.members() : span.elements(); entry.next(); ) {
            boolean _ = entry.members().next() || entry.elements().next();
            assertInside(entry.value());
        }
    }
}
