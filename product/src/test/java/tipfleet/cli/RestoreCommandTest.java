package tipfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.FleetView.Member;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Resources;
import tipfleet.testing.KnownIssue;
import tipfleet.testing.ReservedPort;

/** The command, against two scripted nodes with empty folders. Nobody reaches the third. */
class RestoreCommandTest {
    private final Resources open = new Resources();
    private final Credentials credentials = Credentials.generate();
    private final AtomicBoolean looked = new AtomicBoolean();
    private final AtomicBoolean restored = new AtomicBoolean();

    @AfterEach
    void stop() {
        open.close();
    }

    @Test
    void besideANodeThatMayBeAliveItNeedsAnAcknowledgement(@TempDir Path folder) throws IOException {
        credentials.save(folder);
        int silent = open.add(new ReservedPort()).number();
        String seats = "a=%s,b=%s,c=127.0.0.1:%d".formatted(emptyNode(), emptyNode(), silent);

        new CommandLine(new RestoreCommand())
                .registerConverter(Seats.class, Seats::parse)
                .execute("--coordinators", seats, "--credentials", folder.toString());

        assertThat(looked).isTrue();
        KnownIssue.shows(() -> assertThat(restored).isFalse());
    }

    private String emptyNode() {
        ApiServer server = open.add(ApiServer.bind(Network.loopback(credentials), 0));
        server.route("GET", "/v1/fleet", Set.of(), call -> {
                    looked.set(true);
                    call.respondJson(200, view());
                })
                .route("POST", "/v1/restore", Set.of(), call -> {
                    restored.set(true);
                    call.respondJson(200, Map.of());
                })
                .start();
        return server.endpoint().toString();
    }

    private FleetView view() {
        String leader = restored.get() ? "a" : null;
        List<Member> members = List.of(member("a", "blank"), member("b", "blank"), member("c", Member.UNREACHABLE));
        return new FleetView(
                leader, null, List.of(), "a", List.of(), null, List.of(), List.of(), members, null, List.of(), null,
                null, List.of());
    }

    private static Member member(String id, String role) {
        return new Member(id, "", role, 0, 0, 0, null);
    }
}
