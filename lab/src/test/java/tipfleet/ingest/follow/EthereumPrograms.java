package tipfleet.ingest.follow;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.Installation;
import tipfleet.lab.fleet.LocalFleet;

/** The programs that these tests run. */
public final class EthereumPrograms {
    /** The npm project with the wallet test and anvil. */
    static final Path WALLETS = Path.of(System.getProperty("tipfleet.home", "."), "lab/src/test/wallets");

    private EthereumPrograms() {}

    /** Starts {@code tipfleet follow} for a local fleet. */
    public static Child follower(LocalFleet fleet, Object rpc, String... options) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("--rpc", rpc.toString()));
        arguments.addAll(List.of(options));
        return startBeside(fleet, Installation.command("tool", "follow"), arguments);
    }

    /** A follower whose standard error is a pipe that is full, and is never read. */
    static Process followerWithFullLog(LocalFleet fleet, URI rpc) throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "head -c 65536 /dev/zero >&2; exec \"$@\"", "sh"));
        command.addAll(Installation.command("tool", "follow"));
        command.addAll(List.of("--dir", fleet.settings().directory().toString(), "--rpc", rpc.toString()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD);
        // The JVM itself would report these there, before any of our code runs.
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
        return builder.start();
    }

    static Child status(LocalFleet fleet) throws IOException {
        return startBeside(fleet, Installation.command("tool", "status"), List.of());
    }

    static Child rewind(LocalFleet fleet, String... arguments) throws IOException {
        return startBeside(fleet, Installation.command("tool", "rewind"), List.of(arguments));
    }

    /** It listens on the fleet's balancer port. */
    static Child gateway(LocalFleet fleet) throws IOException {
        List<String> arguments = List.of("--port=" + fleet.settings().balancerPort());
        return startBeside(fleet, Installation.command("gateway", "gateway"), arguments);
    }

    private static Child startBeside(LocalFleet fleet, List<String> program, List<String> arguments)
            throws IOException {
        Path folder = fleet.settings().directory();
        List<String> command = new ArrayList<>(program);
        command.addAll(List.of("--dir", folder.toString()));
        command.addAll(arguments);
        return Child.start(folder, new ProcessBuilder(command));
    }

    /** Serves its project's API on that port. */
    static Child ponder(Path folder, URI rpc, int port) throws IOException {
        ProcessBuilder ponder = new ProcessBuilder(
                        WALLETS.resolve("node_modules/.bin/ponder")
                                .toAbsolutePath()
                                .toString(),
                        "start",
                        "--schema=test",
                        "--hostname=127.0.0.1",
                        "--port=" + port)
                .directory(WALLETS.resolve("ponder").toFile());
        ponder.environment().put("PONDER_TELEMETRY_DISABLED", "true");
        ponder.environment().put("FLEET_RPC_URL", rpc.toString());
        ponder.environment().put("DATABASE_FOLDER", folder.resolve("ponder").toString());
        return Child.start(folder, ponder);
    }

    static Path anvil() throws IOException {
        return foundry("anvil");
    }

    /** The binary for this platform, from its npm package. */
    static Path foundry(String program) throws IOException {
        try (var packages = Files.newDirectoryStream(WALLETS.resolve("node_modules/@foundry-rs"), program + "-*")) {
            return packages.iterator().next().resolve("bin/" + program);
        } catch (IOException e) {
            throw new IOException(program + " is missing: run `npm ci --ignore-scripts` in " + WALLETS, e);
        }
    }
}
