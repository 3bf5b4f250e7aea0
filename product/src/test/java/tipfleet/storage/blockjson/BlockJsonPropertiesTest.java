package tipfleet.storage.blockjson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.RandomBlocks;
import tools.jackson.databind.json.JsonMapper;

class BlockJsonPropertiesTest {
    private static final byte[] SYNTAX = "{}[]\",:\\0-e. ntx".getBytes(UTF_8);

    @Property(seed = "1", tries = 300)
    void aWrittenBlockReadsBackEqual(@ForAll long seed) throws IOException {
        Block block = block(seed, 20);

        assertThat(read(write(block))).isEqualTo(block);
    }

    @Property(seed = "2", tries = 20_000)
    void damagedTextIsABlockOrAClearRefusal(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        byte[] text = write(block(seed, 2));
        for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
            int at = random.nextInt(random.nextInt(8) == 0 ? 4 : text.length);
            text[at] = random.nextBoolean() ? SYNTAX[random.nextInt(SYNTAX.length)] : (byte) random.nextInt(256);
        }
        if (random.nextInt(8) == 0) {
            text = Arrays.copyOf(text, random.nextInt(text.length));
        }

        try {
            Block block = read(text);
            assertThat(read(write(block))).isEqualTo(block);
        } catch (MalformedBlockException e) {
            assertThat(e.getMessage()).matches("[ -~]+: [ -~]+").doesNotContain("Feature", "Source");
        }
    }

    @Provide
    Arbitrary<Map<String, Object>> objects() {
        Arbitrary<String> text = Arbitraries.strings()
                .withCharRange('\0', '\u07ff')
                .ofMaxLength(6)
                .map(s -> s + "😀");
        Arbitrary<Object> leaves = Arbitraries.oneOf(text, Arbitraries.bigIntegers(), Arbitraries.of(true, false));
        Arbitrary<Object> values = Arbitraries.recursive(
                () -> leaves,
                inner -> Arbitraries.oneOf(
                        inner.list().ofMaxSize(3), Arbitraries.maps(text, inner).ofMaxSize(3)),
                0,
                3);
        return Arbitraries.maps(text, values).ofMaxSize(4);
    }

    @Property(seed = "3", tries = 500)
    void theCanonicalFormMeansTheSameAndIsItsOwn(@ForAll("objects") Map<String, Object> object) {
        JsonMapper mapper = JsonMapper.shared();
        byte[] sent = mapper.writerWithDefaultPrettyPrinter().writeValueAsBytes(object);

        Bytes canonical = BlockJson.canonical(sent);

        assertThat((Object) mapper.readTree(canonical.array())).isEqualTo(mapper.readTree(sent));
        assertThat(BlockJson.canonical(canonical.array())).isEqualTo(canonical);
    }

    private static Block block(long seed, int transactions) {
        return new RandomBlocks(seed, 10, 30).block(seed >>> 2, new Hash(1, 2, 3, 4), transactions);
    }

    private static Block read(byte[] text) throws IOException {
        return BlockJson.read(new ByteArrayInputStream(text));
    }

    private static byte[] write(Block block) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        BlockJson.write(block, out);
        return out.toByteArray();
    }
}
