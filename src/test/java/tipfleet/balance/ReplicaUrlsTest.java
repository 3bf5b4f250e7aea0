package tipfleet.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaUrlsTest {
    @Test
    void aListMayHaveCommentsBareHostsAndWindowsLineEnds(@TempDir Path folder) throws IOException {
        Path file =
                Files.writeString(folder.resolve("urls"), "\uFEFF# east\r\nhttp://a:1/\r\n\r\n b:2 # new\r\n[::1]:3");

        assertThat(ReplicaUrls.read(file))
                .map(URI::toString)
                .containsExactly("http://a:1", "http://b:2", "http://[::1]:3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "https://a:1", "http://a:1/v1/tip", "a:99999", "a:b", "a b", "http://u@a:1", "a:1?x"})
    void anythingButAPlainHttpAddressIsRejected(String text) {
        assertThatThrownBy(() -> ReplicaUrls.parse(text)).hasMessage("expected http://HOST:PORT");
    }

    @Test
    void theSharesOfAFleetCoverItOnce() {
        List<URI> fleet = IntStream.rangeClosed(1, 10)
                .mapToObj(port -> ReplicaUrls.parse("a:" + port))
                .toList();

        assertThat(IntStream.range(0, 3).boxed().flatMap(k -> ReplicaUrls.Share.parse(k + "/3").of(fleet).stream()))
                .containsExactlyInAnyOrderElementsOf(fleet);
    }
}
