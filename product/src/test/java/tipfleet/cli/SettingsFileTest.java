package tipfleet.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.runtime.os.TextFiles;

class SettingsFileTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "data=c0",
                "data=c0   # on the data disk",
                "data=\"c0\"",
                "  data = 'c0' # it's quoted",
                "DATA: c0\t",
                "--data c0",
                "data=c\\\n    0",
                "data=\u00a0c0\u00a0",
                "# data=other \\\ndata=c0"
            })
    void ordinaryWaysToWriteASettingMeanTheSame(String text) {
        assertThat(SettingsFile.parse(text.lines().toList())).isEqualTo(Map.of("data", "c0"));
    }

    @Test
    void hashesAndBackslashesInsideAValueStay() {
        assertThat(SettingsFile.parse(List.of("rpc=http://node/#key", "data=\"a #1\"", "dir=a\\tb")))
                .isEqualTo(Map.of("rpc", "http://node/#key", "data", "a #1", "dir", "a\\tb"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"port=2", "data=\"c0", "data=\u201Cc0\u201D", "[section]", "data=caf\uFFFD"})
    void aRepeatedNameOrAnUnclearLineIsRefusedByItsNumber(String line) {
        assertThatThrownBy(() -> SettingsFile.parse(List.of("port=1", line))).hasMessageStartingWith("line 2 ");
    }

    @Test
    void utf16AndALatin1CommentAreRead(@TempDir Path folder) throws IOException {
        String text = "# caf\u00e9\r\ndata=c0\r\n";
        for (byte[] bytes :
                List.of(text.getBytes(UTF_16), ("\uFEFF" + text).getBytes(UTF_16LE), text.getBytes(ISO_8859_1))) {
            assertThat(SettingsFile.parse(TextFiles.lines(Files.write(folder.resolve("file"), bytes))))
                    .isEqualTo(Map.of("data", "c0"));
        }
    }

    @Property(seed = "1")
    void aQuotedValueComesBackExactly(@ForAll @Chars({'a', ' ', '#', '=', '\\', '\'', ':', '\t'}) String value) {
        assertThat(SettingsFile.parse(List.of("name = \"" + value + "\" # note")))
                .isEqualTo(Map.of("name", value));
    }
}
