package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.testing.ReservedPort;

class RestoreCheckTest {
    private final Resources open = new Resources();
    private final Credentials credentials = Credentials.generate();
    private final Archive archive = Archives.over(new FakeObjectStore());

    @AfterEach
    void stop() {
        open.close();
    }

    @Test
    void nodesWhoseHostsRefuseConnectionsNeedNoAcknowledgement() {
        String peer = running();
        recordAt(stopped(), peer, stopped());

        assertThatNoException().isThrownBy(() -> checkBeside(peer, stopped()));
    }

    @Test
    void aSilentNodeNeedsOne() throws IOException {
        String silent = "127.0.0.1:"
                + open.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()))
                        .getLocalPort();

        assertThatThrownBy(() -> checkBeside(running(), silent))
                .hasMessageContainingAll("alive at " + silent + ", and", "--force");
    }

    @Test
    void soDoesANodeThatRunsAtTheSiteWhichWroteTheRecord() {
        String old = running();
        recordAt(old, stopped(), stopped());

        assertThatThrownBy(() -> checkBeside(running(), running()))
                .hasMessageContainingAll("alive at " + old + ", and", "--clone");
    }

    private void checkBeside(String b, String c) throws IOException, InterruptedException {
        AddressBook book = new AddressBook(Seats.parse("a=%s,b=%s,c=%s".formatted(stopped(), b, c)));
        new RestoreCheck(archive, book, "a", open.add(new ApiClient(credentials))).requireNoSurvivors();
    }

    private void recordAt(String a, String b, String c) {
        new ArchiveRecords(archive, Runnable::run)
                .writeRecord(new Checkpoint(
                        new LogPosition(3, 1, 1),
                        StateEncoding.encode(ReplicatedState.Snapshot.EMPTY),
                        Map.of("a", a, "b", b, "c", c)))
                .join();
    }

    private String running() {
        ApiServer server = open.add(ApiServer.bind(Network.loopback(credentials), 0));
        server.start();
        return server.endpoint().toString();
    }

    private String stopped() {
        return "127.0.0.1:" + open.add(new ReservedPort()).number();
    }
}
