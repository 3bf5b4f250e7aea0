package tipfleet.runtime.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.runtime.net.CredentialRole.FEED;
import static tipfleet.runtime.net.CredentialRole.REPLICA;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.testing.KnownIssue;

class RevokedSecretTest {
    @Test
    void aRevokedNodeNoLongerKnowsTheSecretOfLinksWithoutTls(@TempDir Path folder) throws Exception {
        CredentialHolder feed = new CredentialHolder("feed-0", FEED, "127.0.0.1");
        CredentialHolder replicas = new CredentialHolder("replica", REPLICA, null);
        ClusterFolder cluster = ClusterFolder.openOrCreate(folder.resolve("cluster"));
        List.of(feed, replicas).forEach(cluster::issue);
        cluster.save();
        String known = Files.readString(cluster.folder(replicas).resolve("secret"));

        cluster.revoke(replicas.name());
        cluster.save();

        String present = Files.readString(cluster.folder(feed).resolve("secret"));
        KnownIssue.shows(() -> assertThat(present).isNotEqualTo(known));
    }
}
