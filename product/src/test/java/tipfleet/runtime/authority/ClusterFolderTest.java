package tipfleet.runtime.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static tipfleet.runtime.net.CredentialRole.ANY;
import static tipfleet.runtime.net.CredentialRole.FEED;
import static tipfleet.runtime.net.CredentialRole.MONITOR;
import static tipfleet.runtime.net.CredentialRole.PUBLISHER;
import static tipfleet.runtime.net.CredentialRole.REPLICA;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.CredentialFiles;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Resources;
import tipfleet.testing.KnownIssue;

/** What each issued folder may do at a server whose one route is for publishers. */
class ClusterFolderTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final CredentialHolder SERVER = new CredentialHolder("feed-0", FEED, "127.0.0.1");
    private static final CredentialHolder PUBLISHING = new CredentialHolder("publisher", PUBLISHER, null);
    private static final CredentialHolder WATCHING = new CredentialHolder("monitor", MONITOR, null);
    private static final CredentialHolder REPLICAS = new CredentialHolder("replica", REPLICA, null);

    private final Resources open = new Resources();

    @TempDir
    Path folder;

    private ClusterFolder cluster;
    private int copies;

    @BeforeEach
    void create() throws Exception {
        cluster = ClusterFolder.openOrCreate(folder.resolve("cluster"));
        List.of(SERVER, PUBLISHING, WATCHING, REPLICAS).forEach(cluster::issue);
        cluster.save();
    }

    @AfterEach
    void stop() {
        open.close();
    }

    @Test
    void onlyAPublishersCertificateOrTokenPublishes() throws Exception {
        URI route = serve(copy(SERVER));

        assertThat(withCertificate(copy(PUBLISHING), route)).isEqualTo(200);
        assertThat(withCertificate(copy(WATCHING), route)).isEqualTo(403);
        assertThat(withCertificate(copy(REPLICAS), route)).isEqualTo(403);
        assertThat(withToken(copy(PUBLISHING), "token", route)).isEqualTo(200);
        assertThat(withToken(copy(WATCHING), "token", route)).isEqualTo(403);
        assertThat(withToken(copy(REPLICAS), "secret", route)).isEqualTo(401);
        assertThat(cluster.folder(PUBLISHING).resolve("secret")).doesNotExist();
    }

    @Test
    void replicaCannotStandInForAFeed() throws Exception {
        URI impostor = serve(copy(REPLICAS));

        assertThatThrownBy(() -> withCertificate(copy(PUBLISHING), impostor))
                .hasMessageContaining("another host or role");
    }

    @Test
    void internalPortTakesNoTokenAndNoOtherAuthority() throws Exception {
        ClusterFolder other = ClusterFolder.openOrCreate(folder.resolve("other"));
        CredentialHolder host = new CredentialHolder("127.0.0.1", ANY, "127.0.0.1");
        other.issue(host);
        other.save();
        Network network = Network.loopback(Credentials.load(other.folder(host)));
        URI internal = serve(ApiServer.bindInternal(network, 0));

        assertThat(withCertificate(other.folder(host), internal)).isEqualTo(200);
        assertThat(withToken(other.folder(host), "secret", serve(other.folder(host))))
                .isEqualTo(200);
        assertThatThrownBy(() -> withToken(other.folder(host), "secret", internal))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> withCertificate(copy(PUBLISHING), internal)).isInstanceOf(IOException.class);
    }

    @Test
    void revocationCutsAnOpenConnectionAndTheToken() throws Exception {
        Path running = copy(SERVER);
        Path stolen = copy(PUBLISHING);
        URI route = serve(running);
        ApiClient client = open.add(new ApiClient(Credentials.load(stolen)));
        client.get(route, String.class, PATIENCE);

        cluster.revoke(PUBLISHING.name());
        cluster.issue(PUBLISHING);
        cluster.save();
        copy(SERVER, running);

        await().atMost(PATIENCE).until(() -> withToken(stolen, "token", route) == 401);
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThatThrownBy(() -> client.get(route, String.class, PATIENCE))
                        .isInstanceOf(IOException.class));
        assertThat(withCertificate(copy(PUBLISHING), route)).isEqualTo(200);
    }

    @Test
    void hostsOneStepApartAcceptEachOtherAndTheLastStepShutsOutTheOld() throws Exception {
        List<URI> servers = new ArrayList<>(List.of(serve(copy(SERVER))));
        List<Path> clients = new ArrayList<>(List.of(copy(PUBLISHING)));
        for (int step = 1; step <= ClusterFolder.ROTATION_STEPS; step++) {
            cluster = ClusterFolder.open(folder.resolve("cluster"));
            assertThat(cluster.rotate()).isEqualTo(step);
            cluster.save();
            servers.add(serve(copy(SERVER)));
            clients.add(copy(PUBLISHING));

            assertThat(withCertificate(clients.get(step - 1), servers.get(step)))
                    .isEqualTo(200);
            assertThat(withCertificate(clients.get(step), servers.get(step - 1)))
                    .isEqualTo(200);
            assertThat(withToken(clients.get(step - 1), "token", servers.get(step)))
                    .isEqualTo(200);
            assertThat(withToken(clients.get(step), "token", servers.get(step - 1)))
                    .isEqualTo(200);
        }

        assertThat(withCertificate(clients.get(1), servers.getLast())).isEqualTo(401);
        assertThat(withToken(clients.get(1), "token", servers.getLast())).isEqualTo(401);
        assertThat(folder.resolve("cluster/authority.p12")).doesNotExist();
    }

    @Test
    void aClusterThatWasRestoredFromBeforeARevocationStillRotatesAndTheRevocationHolds() throws Exception {
        Path running = copy(SERVER);
        Path revoked = copy(WATCHING);
        Path old = copy(PUBLISHING);
        URI route = serve(running);
        ClusterFolder backup = backUpAndRevoke(WATCHING);
        copy(SERVER, running);
        await().atMost(PATIENCE).until(() -> withToken(revoked, "token", route) == 401);

        cluster = backup;
        for (int step = 1; step <= 2; step++) {
            cluster.rotate();
            cluster.save();
            copy(SERVER, running);
        }
        Path fresh = copy(PUBLISHING);
        await().atMost(PATIENCE).until(() -> withToken(fresh, "token", route) == 200);
        assertThat(isShutOut(revoked, fresh, route)).isTrue();

        cluster.rotate();
        cluster.save();
        copy(SERVER, running);
        await().atMost(PATIENCE).until(() -> isShutOut(old, fresh, route));
        assertThat(withToken(fresh, "token", route)).isEqualTo(200);
    }

    /** Release 0.7.0 listed no token among the revocations. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itHoldsAtANodeThatRestartsToo(boolean byTheLastRelease) throws Exception {
        Path revoked = copy(PUBLISHING);
        ClusterFolder backup = backUpAndRevoke(PUBLISHING);
        Path running = copy(SERVER);
        if (byTheLastRelease) {
            List<String> lines = new ArrayList<>(Files.readAllLines(running.resolve("revoked")));
            assertThat(lines.remove(CredentialFiles.tokenDigest(
                            Files.readString(revoked.resolve("token")).strip())))
                    .isTrue();
            Files.write(running.resolve("revoked"), lines);
        }
        Path data = folder.resolve("data");
        Network.loopback(Credentials.load(running)).openData(data, "feed").close();

        cluster = backup;
        cluster.rotate();
        cluster.save();
        Network network = Network.loopback(Credentials.load(copy(SERVER)));
        open.add(network.openData(data, "feed"));
        URI restarted = serve(ApiServer.bind(network, 0));

        assertThat(withToken(revoked, "token", restarted)).isEqualTo(401);
    }

    @Test
    void aNewHostThatGetsOnlyARestoredClustersFolderRefusesTheRevokedHolder() throws Exception {
        Path revoked = copy(PUBLISHING);
        cluster = backUpAndRevoke(PUBLISHING);

        int status = withToken(revoked, "token", serve(copy(SERVER)));

        KnownIssue.shows(() -> assertThat(status).isEqualTo(401));
    }

    private ClusterFolder backUpAndRevoke(CredentialHolder holder) throws Exception {
        ClusterFolder backup = ClusterFolder.open(copyTree(folder.resolve("cluster"), folder.resolve("backup")));
        cluster.revoke(holder.name());
        cluster.save();
        return backup;
    }

    /** An old folder no longer trusts the server, so its token is tried with the new authorities. */
    private static boolean isShutOut(Path old, Path fresh, URI route) throws Exception {
        Files.copy(fresh.resolve("ca.pem"), old.resolve("ca.pem"), StandardCopyOption.REPLACE_EXISTING);
        return withToken(old, "token", route) == 401;
    }

    private static Path copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
        return to;
    }

    private URI serve(Path credentials) {
        return serve(ApiServer.bind(Network.loopback(Credentials.load(credentials)), 0));
    }

    private URI serve(ApiServer server) {
        open.add(server)
                .route("GET", "/", Set.of(PUBLISHER), call -> call.respondJson(200, "done"))
                .start();
        return URI.create("https://" + server.endpoint() + "/");
    }

    private static int withCertificate(Path credentials, URI route) throws Exception {
        try (ApiClient client = new ApiClient(Credentials.load(credentials))) {
            client.get(route, String.class, PATIENCE);
            return 200;
        } catch (ApiException e) {
            return e.status();
        }
    }

    /** As another program would call: with the authority's certificate, and none of its own. */
    private static int withToken(Path credentials, String file, URI route) throws Exception {
        KeyStore trusted = KeyStore.getInstance("PKCS12");
        trusted.load(null, null);
        try (InputStream pem = Files.newInputStream(credentials.resolve("ca.pem"))) {
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                trusted.setCertificateEntry("ca" + trusted.size(), authority);
            }
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        String token = Files.readString(credentials.resolve(file)).strip();
        try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
            HttpRequest request = HttpRequest.newBuilder(route)
                    .header("Authorization", "Bearer " + token)
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    /** The folder as its host has it, which later changes do not reach. */
    private Path copy(CredentialHolder holder) throws IOException {
        return copy(holder, Files.createDirectory(folder.resolve("copy-" + copies++)));
    }

    private Path copy(CredentialHolder holder, Path target) throws IOException {
        try (Stream<Path> files = Files.list(cluster.folder(holder))) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        return target;
    }
}
