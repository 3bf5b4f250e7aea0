package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.Reloading;
import tipfleet.runtime.os.SetupException;

class ListWatchTest {
    @TempDir
    private Path folder;

    @Test
    void aChangeIsReportedOnce() throws IOException {
        var watch = watch("127.0.0.1:1");
        assertThat(watch.poll()).isEmpty();

        write("127.0.0.1:1\r\n127.0.0.1:2 # new");

        assertThat(watch.poll().orElseThrow()).hasSize(2);
        assertThat(watch.poll()).isEmpty();
    }

    @Test
    void aListThatIsEmptyMalformedOrGoneTakesNoReplicaAway() throws IOException {
        var watch = watch("127.0.0.1:1");

        write("");
        assertThat(watch.poll()).isEmpty();
        Path file = write("127.0.0.1:2\nftp://127.0.0.1");
        assertThat(watch.poll()).isEmpty();
        Files.delete(file);
        assertThat(watch.poll()).isEmpty();

        assertThat(watch.current()).extracting(Endpoint::port).containsExactly(1);
    }

    @Test
    void anEmptyListAtTheStartIsAnError() {
        assertThatThrownBy(() -> watch("# none yet")).isInstanceOf(SetupException.class);
    }

    private Reloading<List<Endpoint>> watch(String list) throws IOException {
        Path file = write(list);
        return ListWatch.of(() -> ReplicaUrls.read(file));
    }

    private Path write(String list) throws IOException {
        return Files.writeString(folder.resolve("replicas"), list);
    }
}
