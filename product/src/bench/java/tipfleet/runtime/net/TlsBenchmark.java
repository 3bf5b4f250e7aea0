package tipfleet.runtime.net;

import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import tipfleet.runtime.authority.ClusterFolder;
import tipfleet.runtime.authority.CredentialHolder;
import tipfleet.runtime.os.Folders;
import tipfleet.testing.CpuCost;

/**
 * The processor time of both ends of a call between replicas, from a cold start. The first run issues credentials into the
 * folder that it is given, and the second measures and deletes them. Run that on one core, with a replica's options.
 */
final class TlsBenchmark {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private TlsBenchmark() {}

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        if (Files.notExists(folder)) {
            ClusterFolder cluster = ClusterFolder.openOrCreate(folder);
            cluster.issue(new CredentialHolder("replica", CredentialRole.REPLICA, null));
            cluster.save();
            return;
        }
        Network network = Network.loopback(Credentials.load(folder.resolve("hosts/replica")));
        try (ApiServer server = ApiServer.bindInternal(network, 0);
                ApiClient kept = network.apiClient()) {
            server.route("POST", "/", call -> {
                        call.body().transferTo(OutputStream.nullOutputStream());
                        call.respond(200, "text/plain", new byte[4096]);
                    })
                    .start();
            URI uri = kept.uri(server.endpoint(), "/");
            for (int calls : new int[] {1, 100, 400, 1000}) {
                CpuCost.print("call on a new connection", calls, _ -> {
                    try (ApiClient fresh = network.apiClient()) {
                        fresh.postBytes(uri, new byte[100], PATIENCE);
                    }
                });
            }
            for (int calls : new int[] {5000, 20_000}) {
                CpuCost.print("call on a kept connection", calls, _ -> kept.postBytes(uri, new byte[100], PATIENCE));
            }
            byte[] block = new byte[20_000_000];
            CpuCost.print("post of 20 MB", 10, _ -> kept.postBytes(uri, block, PATIENCE));
        } finally {
            Folders.delete(folder);
        }
    }
}
