package tipfleet.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tipfleet.runtime.net.Certificates;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "init",
        description = {
            "Make a cluster's secret, its certificate authority and a credentials folder for each host.",
            "Run it again on the same folder to add hosts or renew their certificates."
        })
final class InitCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "Where to keep them. Only DIR/hosts/HOST goes to a host.")
    private Path dir;

    @Option(
            names = "--hosts",
            required = true,
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "HOST",
            description = "The name or IP address by which each host is reached.")
    private List<String> hosts;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        for (String host : hosts) {
            if (!Hosts.isValid(host)) {
                throw new SetupException("'" + host + "' is not a host name or an IP address");
            }
        }
        if (!Credentials.existIn(dir)) {
            Credentials.generate().save(dir);
        }
        Credentials credentials = Credentials.load(dir);
        Certificates authority = Certificates.authority(dir, credentials.cluster());
        for (String host : hosts) {
            Path folder = dir.resolve("hosts").resolve(host);
            credentials.save(folder);
            authority.issue(host, folder);
        }
        System.out.printf(
                "Made credentials for %d hosts of %s. Copy %s to each host, and give it as --credentials.%n",
                hosts.size(), credentials, dir.resolve("hosts").resolve("HOST"));
        return 0;
    }
}
