package tipfleet.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.testing.ReservedPort;
import tipfleet.testing.Signals;

/** A real S3 server on loopback, with one bucket. The variable MINIO names the program, if it is not where CI puts it. */
public final class Minio implements AutoCloseable {
    public static final String BUCKET = "ledger";

    static final String USER = "tipfleet";
    static final String PASSWORD = "only-for-tests";

    private final Path folder;
    private final ReservedPort port = new ReservedPort();
    private Process process;

    /** It speaks HTTPS if the folder has {@code certificates/public.crt} and {@code private.key}. */
    public Minio(Path folder) throws IOException {
        this.folder = folder;
        Files.createDirectories(folder.resolve("data").resolve(BUCKET));
        Files.writeString(keys(), keys(USER, PASSWORD));
        start();
    }

    public static String keys(String user, String password) {
        return "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n".formatted(user, password);
    }

    public Path keys() {
        return folder.resolve("keys");
    }

    /** Makes a file of keys with which the server allows nothing but to get the bucket's objects. */
    public Path readOnlyKeys() throws IOException {
        String policy = """
                {"Version": "2012-10-17", "Statement": [
                  {"Effect": "Allow", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s/*"}]}""".formatted(BUCKET);
        List<String> curl = new ArrayList<>(List.of("curl", "-sSk", "--noproxy", "*", "-m", "30"));
        curl.addAll(List.of("--aws-sigv4", "aws:amz:us-east-1:sts", "--user", USER + ":" + PASSWORD));
        curl.addAll(List.of("-d", "Action=AssumeRole&Version=2011-06-15&DurationSeconds=7200"));
        curl.addAll(List.of("--data-urlencode", "Policy=" + policy, endpoint() + "/"));
        String reply = new String(
                new ProcessBuilder(curl)
                        .redirectErrorStream(true)
                        .start()
                        .getInputStream()
                        .readAllBytes(),
                UTF_8);
        return Files.writeString(
                folder.resolve("read-only-keys"),
                keys(element("AccessKeyId", reply), element("SecretAccessKey", reply)) + "aws_session_token = "
                        + element("SessionToken", reply) + "\n");
    }

    private static String element(String name, String xml) throws IOException {
        Matcher element = Pattern.compile("<" + name + ">([^<]+)<").matcher(xml);
        if (!element.find()) {
            throw new IOException("MinIO gave no " + name + ": " + xml);
        }
        return element.group(1);
    }

    public URI endpoint() {
        return URI.create((Files.exists(folder.resolve("certificates/public.crt")) ? "https" : "http") + "://127.0.0.1:"
                + port.number());
    }

    public ArchiveLocation location(String prefix) {
        return ArchiveLocation.s3("s3://" + BUCKET + "/" + prefix, endpoint(), "us-east-1", keys());
    }

    public void start() throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Objects.requireNonNullElse(System.getenv("MINIO"), "/opt/minio/bin/minio"),
                "server",
                "--quiet",
                "--address=127.0.0.1:" + port.number(),
                "--certs-dir=" + folder.resolve("certificates"),
                folder.resolve("data").toString());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        USER,
                        "MINIO_ROOT_PASSWORD",
                        PASSWORD,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off"));
        Path log = folder.resolve("minio.log");
        process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        try {
            // When only one of its addresses is taken, it says so and lives on.
            await().atMost(Duration.ofSeconds(60))
                    .failFast(() -> !process.isAlive() || Files.readString(log).contains("already in use"))
                    .until(this::isReady);
        } catch (RuntimeException e) {
            kill();
            throw new IOException("MinIO did not start:\n" + Files.readString(log), e);
        }
    }

    /** It can be started again, on the same port. */
    public void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** Sends STOP or CONT. */
    public void signal(String name) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                .start()
                .waitFor();
        if (name.equals("STOP")) {
            Signals.awaitStopped(process.pid());
        }
    }

    @Override
    public void close() {
        kill();
        port.close();
    }

    private boolean isReady() throws IOException, InterruptedException {
        String health = endpoint() + "/minio/health/cluster";
        return new ProcessBuilder("curl", "-sfk", "--noproxy", "*", "-m", "5", health)
                        .start()
                        .waitFor()
                == 0;
    }
}
