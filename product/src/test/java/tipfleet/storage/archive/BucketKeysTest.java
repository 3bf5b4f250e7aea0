package tipfleet.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.os.SetupException;

/**
 * One mock on the loopback interface is the bucket and every source of keys, and each source that is named points at it. The SDK reads these
 * properties as it does its variables. The tag gives the class a network of its own.
 */
@Tag("tools")
class BucketKeysTest {
    private static final String STS = "/";
    private static final String ROLES = "/latest/meta-data/iam/security-credentials/";

    private final List<String> properties = new ArrayList<>();
    private final List<String> asked = new CopyOnWriteArrayList<>();
    private volatile Duration life = Duration.ofHours(1);
    private volatile boolean stsRefuses;
    private HttpServer mock;
    private String url;

    @TempDir
    private Path folder;

    @BeforeEach
    void startMock() throws IOException {
        assumeTrue(
                System.getenv().keySet().stream()
                        .noneMatch(name -> name.matches("AWS_(ACCESS|WEB|CONTAINER|EC2|IGNORE).*")),
                "the environment names a real source of keys");
        mock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        mock.start();
        url = "http://127.0.0.1:" + mock.getAddress().getPort();
        set("aws.endpointUrlSts", url);
        set("aws.configFile", folder.resolve("none").toString());
        set("aws.sharedCredentialsFile", folder.resolve("none").toString());
        set("aws.disableEc2Metadata", "true");
    }

    @AfterEach
    void stopMock() {
        properties.forEach(System::clearProperty);
        if (mock != null) {
            mock.stop(0);
        }
    }

    @Test
    void aWebIdentityIsTradedForKeysAndItsNewTokenBeforeThoseExpire() throws IOException {
        Path token = nameWebIdentity();
        life = Duration.ofSeconds(30);
        try (ObjectStore store = open(null)) {
            assertThat(asked).isEmpty();
            assertThat(signer(store)).isEqualTo("web-first");

            Files.writeString(token, "second");

            await().atMost(Duration.ofSeconds(30)).until(() -> signer(store).equals("web-second"));
        }
    }

    @Test
    void aContainersKeysAreFetchedOnceWithItsToken() throws IOException {
        nameContainer();
        try (ObjectStore store = open(null)) {
            assertThat(signer(store)).isEqualTo("container-pod");
            assertThat(signer(store)).isEqualTo("container-pod");
        }
        assertThat(asked).containsExactly("/container");
    }

    @Test
    void anInstancesRoleIsUsedOnlyIfItsAddressIsNamed() throws IOException {
        assertThatThrownBy(() -> open(null)).isInstanceOf(SetupException.class).hasMessageContaining("needs keys");

        nameInstance();
        try (ObjectStore store = open(null)) {
            assertThat(signer(store)).isEqualTo("instance");
        }
    }

    @Test
    void aRefusedWebIdentityMakesTheArchiveAwayAndNoOtherRoleIsTried() throws IOException {
        nameWebIdentity();
        nameContainer();
        nameInstance();
        stsRefuses = true;
        try (ObjectStore store = open(null)) {
            assertThatThrownBy(() -> store.get("key", TIMEOUT))
                    .isInstanceOf(ArchiveAwayException.class)
                    .hasMessageContaining("not trusted");
            assertThatThrownBy(() -> signer(store)).hasMessageContaining("not trusted");

            stsRefuses = false;
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> signer(store).equals("web-first"));
        }
        assertThat(asked).allMatch(STS::equals);
    }

    @Test
    void aFileGoesBeforeEveryRole() throws IOException {
        nameWebIdentity();
        Path keys =
                Files.writeString(folder.resolve("keys"), Minio.keys("filed", "s") + "aws_session_token = of-filed\n");
        try (ObjectStore store = open(keys)) {
            assertThat(signer(store)).isEqualTo("filed");
        }
        assertThat(asked).isEmpty();
    }

    private Path nameWebIdentity() throws IOException {
        Path token = Files.writeString(folder.resolve("token"), "first");
        set("aws.webIdentityTokenFile", token.toString());
        set("aws.roleArn", "arn:aws:iam::000000000000:role/ledger");
        return token;
    }

    private void nameContainer() throws IOException {
        set("aws.containerCredentialsFullUri", url + "/container");
        set(
                "aws.containerAuthorizationTokenFile",
                Files.writeString(folder.resolve("pod-token"), "pod").toString());
    }

    private void nameInstance() {
        set("aws.ec2MetadataServiceEndpoint", url);
        set("aws.disableEc2Metadata", "false");
    }

    private void set(String property, String value) {
        properties.add(property);
        System.setProperty(property, value);
    }

    private ObjectStore open(Path keys) {
        return ArchiveLocation.s3("s3://ledger", URI.create(url), "eu-west-1", keys)
                .open();
    }

    /** The mock's object holds the id of the keys that signed for it. */
    private static String signer(ObjectStore store) throws IOException {
        return new String(ObjectStoreContract.read(store, "key", 0, 100).orElseThrow(), UTF_8);
    }

    private void answer(HttpExchange call) throws IOException {
        String path = call.getRequestURI().getPath();
        String authorization = call.getRequestHeaders().getFirst("Authorization");
        if (path.startsWith("/ledger/")) {
            String id = authorization.replaceFirst(".*Credential=([^/]*)/.*", "$1");
            boolean hasToken = ("of-" + id).equals(call.getRequestHeaders().getFirst("x-amz-security-token"));
            reply(call, hasToken ? 200 : 403, id);
            return;
        }
        asked.add(path);
        if (path.equals(STS) && stsRefuses) {
            reply(
                    call,
                    403,
                    "<ErrorResponse><Error><Code>AccessDenied</Code><Message>not trusted</Message></Error></ErrorResponse>");
        } else if (path.equals(STS)) {
            String token = new String(call.getRequestBody().readAllBytes(), UTF_8)
                    .replaceFirst(".*WebIdentityToken=([a-z]*).*", "$1");
            reply(call, 200, keys("web-" + token, """
                <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                <AccessKeyId>%s</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>%s</SessionToken>
                <Expiration>%s</Expiration>
                </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""));
        } else if (path.equals("/container") || path.equals(ROLES + "ledger")) {
            reply(call, 200, keys(path.equals("/container") ? "container-" + authorization : "instance", """
                {"AccessKeyId": "%s", "SecretAccessKey": "s", "Token": "%s", "Expiration": "%s"}"""));
        } else {
            reply(call, 200, path.equals(ROLES) ? "ledger" : "session");
        }
    }

    private String keys(String id, String form) {
        return form.formatted(id, "of-" + id, Instant.now().plus(life).truncatedTo(ChronoUnit.SECONDS));
    }

    private static void reply(HttpExchange call, int status, String text) throws IOException {
        byte[] body = text.getBytes(UTF_8);
        call.sendResponseHeaders(status, body.length);
        call.getResponseBody().write(body);
        call.close();
    }
}
