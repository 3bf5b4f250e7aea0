package tipfleet.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.FaultyProxy.Fault;

@Tag("tools")
class S3StoreTest extends ObjectStoreContract {
    private static final byte[] MARKED = FaultyProxy.MARK.repeat(8).getBytes(UTF_8);

    private static Minio minio;
    private static FaultyProxy proxy;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        minio = new Minio(directory);
        proxy = new FaultyProxy(minio.endpoint());
    }

    @AfterAll
    static void stop() throws IOException {
        proxy.close();
        minio.close();
    }

    @Override
    ObjectStore emptyStore() {
        proxy.fault = Fault.NONE;
        return ArchiveLocation.s3("s3://ledger/" + UUID.randomUUID(), proxy.endpoint(), "us-east-1", minio.keys())
                .open();
    }

    @Test
    void pausedServerIsAwayByTheTimeoutAndThenWorksAgain() throws Exception {
        store.put("key", DIGITS, TIMEOUT);
        minio.signal("STOP");
        try {
            assertAway(() -> store.get("key", Duration.ofMillis(250)), "read key");
            assertAway(() -> store.put("other", DIGITS, Duration.ofMillis(250)), "write other");
        } finally {
            minio.signal("CONT");
        }
        assertThat(store.get("key", TIMEOUT)).contains(DIGITS);
    }

    @Test
    void deadServerIsAwayAndKeepsWhatItConfirmed() throws IOException {
        try (ObjectStore direct = minio.location("restart").open()) {
            direct.put("key", DIGITS, TIMEOUT);
            minio.kill();
            try {
                assertAway(() -> direct.get("key", TIMEOUT), "refused");
                assertAway(() -> direct.stat("absent", TIMEOUT), "refused");
            } finally {
                minio.start();
            }
            assertThat(direct.get("key", TIMEOUT)).contains(DIGITS);
        }
    }

    @Test
    void wrongBucketOrPrefixIsAwayAndNeverEmpty() {
        for (String place : new String[] {"s3://no-such-bucket", "s3://ledger/another-prefix"}) {
            try (Archive wrong = new Archive(
                    ArchiveLocation.s3(place, minio.endpoint(), "us-east-1", minio.keys())
                            .open(),
                    FleetId::random)) {
                assertAway(() -> wrong.stat("key", TIMEOUT), place);
                assertAway(() -> wrong.get("key", TIMEOUT), place);
                assertAway(() -> wrong.listAll(ArchiveKeys.RECORDS, TIMEOUT), place);
                assertAway(() -> wrong.put("key", DIGITS, TIMEOUT), place);
            }
        }
    }

    @Test
    void fullServerRefusesWritesAndStillReads() throws IOException {
        store.put("key", DIGITS, TIMEOUT);
        proxy.fault = Fault.FULL;

        assertAway(() -> store.put("more", MARKED, TIMEOUT), "minimum free drive");
        assertThat(store.get("key", TIMEOUT)).contains(DIGITS);
    }

    @Test
    void uploadThatIsDamagedOnTheWayIsNotKept() throws IOException {
        proxy.fault = Fault.DAMAGE_UPLOAD;

        assertAway(() -> store.put("key", MARKED, TIMEOUT), "write key");
        assertThat(store.stat("key", TIMEOUT)).isEmpty();
    }

    @Test
    void anObjectWhoseReadsAreThrottledIsNotCalledDamaged() throws IOException {
        Archive archive = Archives.over(store);
        archive.put(FaultyProxy.MARK, DIGITS, TIMEOUT);
        proxy.fault = Fault.THROTTLE;

        assertAway(
                () -> ReadBack.isSound(
                        archive,
                        TIMEOUT,
                        () -> archive.stat(FaultyProxy.MARK, TIMEOUT).isPresent()),
                "503");
        assertAway(
                () -> ReadBack.isSound(
                        archive,
                        TIMEOUT,
                        () -> archive.get(FaultyProxy.MARK, TIMEOUT).isPresent()),
                "SlowDown");
    }

    @Test
    void manyRequestsInARowGetThroughThoughAThirdAreThrottled() throws IOException {
        store.put(FaultyProxy.MARK, DIGITS, TIMEOUT);
        proxy.fault = Fault.THROTTLE_A_THIRD;

        for (int request = 0; request < 100; request++) {
            assertThat(store.get(FaultyProxy.MARK, TIMEOUT)).contains(DIGITS);
        }
    }

    @Test
    void aServerThatRefusesConditionalWritesKeepsTheFirstObject() throws IOException {
        proxy.fault = Fault.NO_CONDITIONAL_WRITES;

        store.putIfAbsent(FaultyProxy.MARK, new byte[0], TIMEOUT);
        assertThat(store.stat(FaultyProxy.MARK, TIMEOUT)).isPresent();
        store.put(FaultyProxy.MARK, DIGITS, TIMEOUT);
        store.putIfAbsent(FaultyProxy.MARK, new byte[0], TIMEOUT);

        assertThat(store.get(FaultyProxy.MARK, TIMEOUT)).contains(DIGITS);
    }

    @Test
    void anObjectInColdStorageIsToldFromADamagedOne() throws IOException {
        proxy.fault = Fault.LOST_METADATA;
        assertThat(ReadBack.start(Archives.over(store), FaultyProxy.MARK, 1, TIMEOUT))
                .contains(new byte[0]);

        proxy.fault = Fault.COLD_STORAGE;
        assertAway(() -> ReadBack.start(store, FaultyProxy.MARK, 1, TIMEOUT), "InvalidObjectState");
    }

    @Test
    void damageThatOnlyAHeaderReportsIsNotTakenForThrottling() throws IOException {
        Archive archive = Archives.over(store);
        proxy.fault = Fault.LOST_METADATA;

        assertThat(ReadBack.isSound(
                        archive,
                        TIMEOUT,
                        () -> archive.stat(FaultyProxy.MARK, TIMEOUT).isPresent()))
                .isFalse();
    }

    @Test
    void answerThatIsDamagedOrCutOnTheWayIsAway() throws IOException {
        store.put("key", MARKED, TIMEOUT);
        Path copy = folder.resolve("copy");

        for (Fault fault : new Fault[] {Fault.DAMAGE_ANSWER, Fault.CUT_ANSWER}) {
            proxy.fault = fault;
            assertAway(() -> store.get("key", TIMEOUT), "read key");
            assertAway(() -> store.download("key", copy, TIMEOUT), "download key");
            assertThat(copy).doesNotExist();
        }
        assertAway(() -> store.get("key", 3, 100, TIMEOUT), "read key");
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE_BAD_GATEWAY", "ONE_GATEWAY_TIMEOUT", "ONE_CUT_ANSWER"})
    void everyKindOfReadIsRepeatedAfterAStrayFailure(Fault stray) throws IOException {
        store.put(FaultyProxy.MARK, MARKED, TIMEOUT);
        Path copy = folder.resolve("copy");
        List<Parallel.Call<String, Optional<byte[]>>> reads = List.of(
                key -> store.get(key, TIMEOUT),
                key -> store.get(key, 0, 1000, TIMEOUT),
                key -> read(store, key, 0, 1000),
                key -> store.download(key, copy, TIMEOUT) ? Optional.of(Files.readAllBytes(copy)) : Optional.empty());

        for (var read : reads) {
            proxy.fault = stray;
            assertThat(read.with(FaultyProxy.MARK)).contains(MARKED);
            assertThat(proxy.fault).isEqualTo(Fault.NONE);
        }
    }

    @Test
    void lookUpAndUploadThatGetNoAnswerAreSentAgainWithinTheirTimeout(@TempDir Path folder) throws IOException {
        Path file = Files.write(folder.resolve("file"), DIGITS);
        Duration timeout = Duration.ofSeconds(20);

        proxy.fault = Fault.ONE_LOST_REQUEST;
        assertThat(store.stat(FaultyProxy.MARK, timeout)).isEmpty();
        assertThat(proxy.fault).isEqualTo(Fault.NONE);

        proxy.fault = Fault.ONE_UNANSWERED_CONNECTION;
        store.put(FaultyProxy.MARK, file, Checksum.of(file), timeout);
        assertThat(proxy.fault).isEqualTo(Fault.NONE);
        assertThat(store.get(FaultyProxy.MARK, TIMEOUT)).contains(DIGITS);
    }

    @Test
    void queryReadThatGetsNoAnswerIsSentAgain() throws IOException {
        store.put(FaultyProxy.MARK, DIGITS, TIMEOUT);
        proxy.fault = Fault.ONE_LOST_REQUEST;

        assertThat(read(store, FaultyProxy.MARK, 0, 10)).contains(DIGITS);
        assertThat(proxy.fault).isEqualTo(Fault.NONE);
    }

    @Test
    void failedQueryReadSaysWhetherTheStoreIsBusyOrRefusesOrReportsDamage() {
        Map.of(
                        Fault.THROTTLE, ArchiveBusyException.class,
                        Fault.COLD_STORAGE, ArchiveRefusedException.class,
                        Fault.LOST_METADATA, ReportedDamageException.class)
                .forEach((fault, kind) -> {
                    proxy.fault = fault;
                    assertThatThrownBy(() -> read(store, FaultyProxy.MARK, 0, 10))
                            .isInstanceOf(kind);
                });
    }

    @Test
    void keysRotateWithoutARestart() throws IOException {
        Path keys = Files.writeString(folder.resolve("keys"), Minio.keys("retired", "no-longer-valid"));
        try (ObjectStore rotating = ArchiveLocation.s3("s3://ledger/rotating", minio.endpoint(), "us-east-1", keys)
                .open()) {
            assertAway(() -> rotating.get("key", TIMEOUT), "403");

            Files.writeString(keys, Files.readString(minio.keys()));

            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> rotating.get("key", TIMEOUT).isEmpty());
        }
    }

    @Test
    void hostWhoseClockIsHoursWrongStillReachesTheServer() throws IOException {
        Clock wrong = Clock.offset(Clock.systemUTC(), Duration.ofHours(-3));
        var keys = StaticCredentialsProvider.create(AwsBasicCredentials.create(Minio.USER, Minio.PASSWORD));
        try (ObjectStore skewed = new S3Store(
                "skewed", "", new S3Requests(minio.endpoint().resolve("/ledger/"), "us-east-1", keys, wrong))) {
            skewed.put("skewed", DIGITS, TIMEOUT);

            assertThat(skewed.get("skewed", TIMEOUT)).contains(DIGITS);
        }
    }

    @Test
    void httpsWorksOnlyWithATrustedCertificateForThatHost() throws Exception {
        String script = """
            mkdir certificates && cd certificates
            openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test \\
                -addext subjectAltName=IP:127.0.0.1 -keyout private.key -out public.crt
            "$0/bin/keytool" -importcert -noprompt -file public.crt -keystore ../trusted.jks -storetype JKS -storepass public
            """;
        ProcessBuilder certify = new ProcessBuilder("sh", "-ec", script, System.getProperty("java.home"));
        assertThat(certify.directory(folder.toFile()).start().waitFor()).isZero();
        Path file = Files.write(folder.resolve("file"), new byte[3_000_000]);
        try (Minio secure = new Minio(folder);
                ObjectStore distrusting = secure.location("tls").open()) {
            System.setProperty(
                    "javax.net.ssl.trustStore", folder.resolve("trusted.jks").toString());
            URI otherName = URI.create("https://localhost:" + secure.endpoint().getPort());
            try (ObjectStore trusting = secure.location("tls").open();
                    ObjectStore misnamed = ArchiveLocation.s3("s3://ledger/tls", otherName, "us-east-1", secure.keys())
                            .open()) {
                trusting.put("key", file, Checksum.of(file), TIMEOUT);
                assertThat(trusting.download("key", folder.resolve("copy"), TIMEOUT))
                        .isTrue();
                assertThat(folder.resolve("copy")).hasSameBinaryContentAs(file);

                assertAway(() -> distrusting.get("key", TIMEOUT), "SSLHandshakeException");
                assertAway(() -> misnamed.get("key", TIMEOUT), "SSLHandshakeException");
            } finally {
                System.clearProperty("javax.net.ssl.trustStore");
            }
        }
    }

    @Test
    void amazonsBucketsAreNamedInTheHostWhereACertificateAllows() {
        ArchiveLocation amazon = ArchiveLocation.s3("s3://ledger", null, "eu-west-1", null);

        assertThat(amazon.bucketUrl("ledger", "eu-west-1")).hasToString("https://ledger.s3.eu-west-1.amazonaws.com/");
        assertThat(amazon.bucketUrl("a.b", "eu-west-1")).hasToString("https://s3.eu-west-1.amazonaws.com/a.b/");
    }

    @Test
    void largeUploadDoesNotPassThroughTheHeap() throws IOException {
        Path file = folder.resolve("large");
        try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
            sparse.setLength(100_000_000);
        }
        Checksum checksum = Checksum.of(file);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (ObjectStore direct = minio.location("large").open()) {
            direct.put("first", DIGITS, TIMEOUT);
            long before = threads.getTotalThreadAllocatedBytes();

            direct.put("large", file, checksum, TIMEOUT.multipliedBy(3));

            assertThat(threads.getTotalThreadAllocatedBytes() - before).isLessThan(20_000_000);
        }
    }

    @Test
    void aConditionalWriteThatMeetsAConflictIsRepeated() throws IOException {
        proxy.fault = Fault.ONE_CONFLICT;

        store.putIfAbsent(FaultyProxy.MARK, new byte[0], TIMEOUT);

        assertThat(proxy.fault).isEqualTo(Fault.NONE);

        assertThat(store.stat(FaultyProxy.MARK, TIMEOUT)).isPresent();
    }

    @Test
    void aWholeObjectAnswersOnlyARangeThatCoversIt() throws IOException {
        proxy.fault = Fault.WHOLE_OBJECT;
        byte[] whole = FaultyProxy.MARK.getBytes(UTF_8);

        assertThat(store.get(FaultyProxy.MARK, 0, whole.length, TIMEOUT)).contains(whole);
        assertAway(() -> store.get(FaultyProxy.MARK, 1, whole.length, TIMEOUT), "ignores ranges");
        assertAway(() -> store.get(FaultyProxy.MARK, 0, whole.length - 1, TIMEOUT), "ignores ranges");
    }

    private static void assertAway(ThrowingCallable call, String reason) {
        assertThatThrownBy(call).isInstanceOf(ArchiveAwayException.class).hasMessageContaining(reason);
    }
}
