package tipfleet.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.authority.ClusterFolder;
import tipfleet.runtime.authority.CredentialHolder;
import tipfleet.runtime.net.CredentialRole;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "init",
        description = {
            "Prepare a deployment: a folder with credentials and settings for each coordinator and feed, one for all"
                    + " replicas, one for all gateways, and one each for a publisher, an operator and monitoring.",
            "Run it again on the same DIR to change the hosts or the archive."
        })
final class InitCommand implements Callable<Integer> {
    private static final String COMMA = "\\s*,\\s*";

    @Option(names = "--dir", required = true, description = "Where to keep it all. Only DIR/hosts/NAME goes to a host.")
    private Path dir;

    @Option(
            names = "--coordinators",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "[ID=]HOST[:PORT]",
            description = "The name or IP address of each coordinator's host: 1, 3 or 5 of them. The port is 7100.")
    private @Nullable List<String> coordinators;

    @Option(
            names = "--feeds",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "[ID=]HOST[:PORT]",
            description = "The same for each feed. The port is 7110.")
    private @Nullable List<String> feeds;

    @Mixin
    private ArchiveOptions archive;

    @Option(
            names = "--gateway-archive-credentials",
            paramLabel = "FILE",
            description = "Separate keys that can only read the bucket. With them, gateways read old history for their"
                    + " replicas, which then carry far more queries.")
    private @Nullable Path gatewaysKeys;

    @Option(
            names = "--hosts",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "HOST",
            description = "For tests, in place of the above: make or renew credentials that may do everything, for each"
                    + " of these hosts, and no settings.")
    private @Nullable List<String> hosts;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        if (hosts != null) {
            List<CredentialHolder> holders = hosts.stream()
                    .map(host -> new CredentialHolder(host, CredentialRole.ANY, host))
                    .toList();
            ClusterFolder cluster = ClusterFolder.openOrCreate(dir);
            holders.forEach(cluster::issue);
            holders.forEach(cluster::renew);
            cluster.save();
            System.out.printf(
                    "Made credentials for %d hosts. Copy %s to each host, and give it as --credentials.%n",
                    hosts.size(), cluster.hosts().resolve("HOST"));
            return 0;
        }
        if (coordinators == null || feeds == null) {
            throw new SetupException("give --coordinators, --feeds and --archive");
        }
        Deployment deployment = Deployment.of(coordinators, feeds, archive.required(), gatewaysKeys);
        ClusterFolder cluster = ClusterFolder.openOrCreate(dir);
        deployment.writeTo(cluster);
        System.out.println("Each of these folders is ready for its hosts, where `scripts/install FOLDER` starts it:");
        for (CredentialHolder holder : cluster.holders()) {
            String where = holder.host() == null ? "any " + holder.role() : holder.host();
            System.out.printf("  %-40s %s%n", cluster.folder(holder), where);
        }
        if (gatewaysKeys == null) {
            System.out.println("Gateways have no archive, so replicas fetch old history by themselves."
                    + " docs/gateway.md says how to spare them that.");
        }
        CredentialsCommand.remindOfRotation(cluster);
        return 0;
    }
}
