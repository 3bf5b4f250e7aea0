package tipfleet.follow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tipfleet.fleet.Child;
import tipfleet.fleet.Installation;
import tipfleet.fleet.LocalFleet;

/** The programs that these tests run. */
final class Programs {
    /** The npm project with the wallet test and anvil. */
    static final Path WALLETS = Path.of(System.getProperty("tipfleet.home", "."), "src/test/wallets");

    private Programs() {}

    /** Starts {@code tipfleet follow} for a local fleet. */
    static Child follower(LocalFleet fleet, Object rpc, String... options) throws IOException {
        Path folder = fleet.settings().directory();
        List<String> command = new ArrayList<>(Installation.command("tool", "follow"));
        command.addAll(List.of("--dir", folder.toString(), "--rpc", rpc.toString()));
        command.addAll(List.of(options));
        return Child.start(folder, new ProcessBuilder(command));
    }

    /** It listens on the fleet's balancer port. */
    static Child gateway(LocalFleet fleet) throws IOException {
        Path folder = fleet.settings().directory();
        List<String> command = new ArrayList<>(Installation.command("gateway", "gateway"));
        command.addAll(
                List.of("--dir", folder.toString(), "--port=" + fleet.settings().balancerPort()));
        return Child.start(folder, new ProcessBuilder(command));
    }

    /** The binary for this platform, from its npm package. */
    static Path anvil() throws IOException {
        try (var packages = Files.newDirectoryStream(WALLETS.resolve("node_modules/@foundry-rs"), "anvil-*")) {
            return packages.iterator().next().resolve("bin/anvil");
        } catch (IOException e) {
            throw new IOException("anvil is missing: run `npm ci --ignore-scripts` in " + WALLETS, e);
        }
    }
}
