package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Hosts;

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
    @ValueSource(strings = {"UTF-16", "ISO-8859-1"})
    void aListMayHaveDockersNamesAndCommentsInOtherEncodings(String charset, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(
                folder.resolve("urls"), "# Z\u00fcrich\nstack_replica.1:7100", Charset.forName(charset));

        assertThat(ReplicaUrls.read(file)).map(Hosts::endpoint).containsExactly(new Endpoint("stack_replica.1", 7100));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "https://a:1", "http://a:1/v1/tip", "a:99999", "a:b", "a b", "http://u@a:1", "a:1?x"})
    void anythingButAPlainHttpAddressIsRejected(String text) {
        assertThatThrownBy(() -> ReplicaUrls.parse(text)).hasMessage("expected http://HOST:PORT");
    }

    @Test
    void aMangledAddressIsRejectedOrHasAHostAndReadsBackTheSame() {
        var random = new SplittableRandom(1);
        String noise = ":/@?#[]%.-_ \r\n\0\u00e9a09";
        int accepted = 0;
        for (int i = 0; i < 20_000; i++) {
            var text = new StringBuilder(random.nextBoolean() ? "http://r0.example:7100/" : "[::1]:80");
            for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
                int at = random.nextInt(text.length());
                text.replace(at, at + random.nextInt(2), "" + noise.charAt(random.nextInt(noise.length())));
            }
            URI url;
            try {
                url = ReplicaUrls.parse(text.toString());
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessage("expected http://HOST:PORT");
                continue;
            }
            accepted++;
            assertThat(Hosts.endpoint(url).host()).as("%s", text).isNotBlank();
            assertThat(url.getRawAuthority()).as("what goes in the Host header").matches("[!-~]+");
            assertThat(ReplicaUrls.parse(url.toString())).isEqualTo(url);
        }
        assertThat(accepted).isBetween(100, 19_900);
    }

    @Test
    void theSharesOfAFleetCoverItOnce() {
        List<URI> fleet = IntStream.rangeClosed(1, 10)
                .mapToObj(port -> ReplicaUrls.parse("a:" + port))
                .toList();

        assertThat(IntStream.range(0, 3).boxed().flatMap(k -> ReplicaUrls.Share.parse(k + "/3").of(fleet).stream()))
                .containsExactlyInAnyOrderElementsOf(fleet);
    }

    @Test
    void aReplicaThatLeavesChangesEachShareByOneAtMost() {
        List<Integer> before = IntStream.range(0, 400).boxed().toList();
        List<Integer> after = before.stream().filter(replica -> replica != 7).toList();

        for (int k = 0; k < 4; k++) {
            var share = new ReplicaUrls.Share(k, 4);
            assertThat(share.of(after))
                    .filteredOn(replica -> !share.of(before).contains(replica))
                    .hasSizeLessThan(2);
        }
    }
}
