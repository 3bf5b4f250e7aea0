package tipfleet.storage.blockjson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EncodedBlock;

class BlockJsonTest {
    private static final String SAMPLE =
            """
            {"height": 8, "hash": "0x%s", "parent": "0x%s", "time": 1800000016,
             "transactions": [{"hash": "0x%s", "from": "0x%s", "to": null,
                               "value": "1500", "fee": "21", "nonce": 3, "status": "success", "data": "0x"}],
             "accounts": [{"address": "0x%4$s", "balance": "98479", "nonce": 4}]}
            """.formatted("ab".repeat(32), "cd".repeat(32), "ef".repeat(32), "1a".repeat(20));

    @Test
    void spellingsOfOneBlockAreEqual() throws IOException {
        Block block = read(SAMPLE);

        assertThat(read(SAMPLE.replace("ab", "AB"))).isEqualTo(block);
        assertThat(read(SAMPLE.replace(", \"data\": \"0x\"", ""))).isEqualTo(block);
        assertThat(read("\uFEFF" + SAMPLE.replace("\n", "\r\n"))).isEqualTo(block);
        assertThat(read(SAMPLE.replace("\"fee\"", "\"memo\": {\"a\": [1, {}]}, \"ethereum\": null, \"fee\"")))
                .isEqualTo(block);
    }

    @Test
    void aNonceMayHaveSixtyFourBitsInEveryForm() throws IOException {
        Block block = read(SAMPLE.replaceAll("\"nonce\": \\d", "\"nonce\": 18446744073709551615"));
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        BlockJson.write(block, json);
        EncodedBlock encoded = EncodedBlock.of(block);
        BlockFile file = new BlockFile(
                encoded.info(), (position, into) -> encoded.bytes().get((int) position, into));

        assertThat(block.accounts().getFirst().nonce()).isEqualTo(-1);
        assertThat(read(json.toString(UTF_8))).isEqualTo(block);
        assertThat(file.decode()).isEqualTo(block);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "height": 8,     | ''                        | height: missing
            "height": 8      | "height": "8"             | height: expected a whole number
            "height": 8      | "height": -1              | height: expected a whole number
            "height": 8      | "height": 8.0             | height: expected a whole number
            "height": 8      | "height": 8, "height": 8  | height: the member appears twice
            1800000016       | 9223372036854775808       | time: expected a whole number
            0xcdcd           | 0xcd                      | parent: expected 0x and 64 hex digits
            "1500"           | 1500                      | transactions[0].value: expected a string
            "1500"           | "1,500"                   | transactions[0].value: character 2
            "21"             | "-21"                     | transactions[0].fee: character 1
            "to": null,      | ''                        | transactions[0].to: missing
            "nonce": 3,      | ''                        | transactions[0].nonce: missing
            "nonce": 3,      | "nonce": -1,              | transactions[0].nonce: expected a nonce
            "nonce": 4       | "nonce": 18446744073709551616 | accounts[0].nonce: expected a nonce
            "success"        | "ok"                      | transactions[0].status: expected
            "0x"}]           | "0x1"}]                   | transactions[0].data: expected
            "0x"}]           | "0x"}, 7]                 | transactions[1]: expected a JSON object
            "0x"}]           | "0x", "ethereum": []}]    | transactions[0].ethereum: expected a JSON object
            "accounts": [    | "accounts": 1, "x": [     | accounts: expected a JSON array
            "98479"          | null                      | accounts[0].balance: expected a string
            "nonce": 4}]}    | "nonce": 4}]} {}          | block: more text follows
            "nonce": 4}]}    | "nonce": 4                | accounts[0].nonce: the JSON ends early
            "time"           | "ethereum": {"a": {"b": 1, "b": 2}}, "time" | ethereum.a.b: the member appears twice
            """)
    void anErrorNamesItsField(String from, String to, String message) {
        assertThatThrownBy(() -> read(SAMPLE.replace(from, to)))
                .isInstanceOf(MalformedBlockException.class)
                .hasMessageStartingWith(message);
    }

    @Test
    void unknownMembersAreIgnoredOnlyWithinLimits() {
        String deep = "\"x\": " + "[".repeat(100) + "]".repeat(100) + ", \"time\"";
        String wide =
                IntStream.range(0, 2000).mapToObj("\"x%d\": 0, "::formatted).collect(Collectors.joining());

        assertThatThrownBy(() -> read(SAMPLE.replace("\"time\"", deep))).hasMessageContaining("nesting depth");
        assertThatThrownBy(() -> read(SAMPLE.replace("\"time\"", wide + "\"time\"")))
                .hasMessageContaining("at most 1024 members");
        assertThatThrownBy(() -> read("")).hasMessage("block: expected a JSON object");
    }

    @Test
    void blocksThatFollowEachOtherAreHandedOverUpToTheFirstBadOne() {
        byte[] text = (SAMPLE + SAMPLE.replace(": 8", ": 9") + "{}").getBytes(UTF_8);
        List<Long> heights = new ArrayList<>();

        assertThatThrownBy(() -> BlockJson.readEach(
                        new ByteArrayInputStream(text),
                        each -> heights.add(each.block().height())))
                .hasMessage("height: missing");
        assertThat(heights).containsExactly(8L, 9L);
    }

    @Test
    void theCanonicalFormSortsMembersAndKeepsValues() {
        String sent = "{ \"b\": [1.50, 1e3, true, null, {\"z\": \"\\u00e9\\n\", \"y\": {}}], \"a\": \"0xAB\" }";

        assertThat(new String(BlockJson.canonical(sent.getBytes(UTF_8)).array(), UTF_8))
                .isEqualTo("{\"a\":\"0xAB\",\"b\":[1.50,1e3,true,null,{\"y\":{},\"z\":\"é\\n\"}]}");
    }

    @Test
    void aBrokenConnectionIsNotBlamedOnTheBlock() {
        InputStream broken = new InputStream() {
            @Override
            public int read() throws IOException {
                throw new IOException("reset");
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                return read();
            }
        };
        InputStream body = new SequenceInputStream(new ByteArrayInputStream(SAMPLE.getBytes(UTF_8), 0, 100), broken);

        assertThatThrownBy(() -> BlockJson.read(body))
                .isExactlyInstanceOf(IOException.class)
                .hasMessage("reset");
    }

    private static Block read(String json) throws IOException {
        return BlockJson.read(new ByteArrayInputStream(json.getBytes(UTF_8)));
    }
}
