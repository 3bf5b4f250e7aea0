package tipfleet.lab.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tipfleet.lab.chaos.Sandbox;

/** A browser with no window, which can reach nothing but this machine's loopback. */
public final class Chromium {
    private Chromium() {}

    public static ProcessBuilder command(Path profile, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + profile));
        if (Sandbox.isRoot()) {
            // Containers run tests as root, which Chromium's sandbox refuses.
            command.add("--no-sandbox");
        }
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command);
    }
}
