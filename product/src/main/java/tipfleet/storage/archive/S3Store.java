package tipfleet.storage.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** An object store under a prefix of an S3 bucket. The server checks each upload's CRC32C. */
final class S3Store implements ObjectStore {
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final String bucket;
    private final String root;
    private final TimedCalls calls;
    private final CompletableFuture<S3Client> client;

    /**
     * Contacts nothing.
     *
     * @param root empty, or a prefix that ends in a slash
     * @param endpoint null for Amazon's own
     */
    S3Store(String bucket, String root, @Nullable URI endpoint, String region, AwsCredentialsProvider credentials) {
        this.bucket = bucket;
        this.root = root;
        calls = new TimedCalls(toString());
        // Loading the SDK takes most of a second, which a node's start should not wait for.
        client = CompletableFuture.supplyAsync(
                () -> client(endpoint, region, credentials),
                Thread.ofPlatform().daemon().name("archive-start")::start);
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        PutObjectRequest request = upload(key, Checksum.of(content), timeout).build();
        calls.call("write " + key, timeout, () -> client.get().putObject(request, RequestBody.fromBytes(content)));
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        PutObjectRequest request = upload(key, checksum, timeout).build();
        calls.call("write " + key, timeout, () -> client.get().putObject(request, RequestBody.fromFile(file)));
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        PutObjectRequest request =
                upload(key, Checksum.of(content), timeout).ifNoneMatch("*").build();
        calls.call("write " + key, timeout, () -> {
            S3Client s3 = client.get();
            return unless(PRECONDITION_FAILED, () -> s3.putObject(request, RequestBody.fromBytes(content)));
        });
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        GetObjectRequest request =
                reading(key, timeout).checksumMode(ChecksumMode.ENABLED).build();
        return calls.call("read " + key, timeout, () -> {
            S3Client s3 = client.get();
            return ifPresent(() -> s3.getObjectAsBytes(request).asByteArrayUnsafe());
        });
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        if (length == 0) {
            return stat(key, timeout).map(_ -> new byte[0]);
        }
        String range = offset + "-" + (offset + length - 1);
        GetObjectRequest request = reading(key, timeout).range("bytes=" + range).build();
        return calls.call("read " + key, timeout, () -> {
            S3Client s3 = client.get();
            return ifPresent(() -> unless(
                            RANGE_NOT_SATISFIABLE,
                            () -> s3.getObject(request, (response, body) -> readRange(offset, response, body)))
                    .orElse(new byte[0]));
        });
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        GetObjectRequest request =
                reading(key, timeout).checksumMode(ChecksumMode.ENABLED).build();
        return calls.download(key, target, timeout, out -> copy(client.join(), request, out));
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        String name = name(key);
        return calls.call("look up " + key, timeout, () -> {
            S3Client s3 = client.get();
            Optional<HeadObjectResponse> head = ifPresent(() ->
                    s3.headObject(request -> request.bucket(bucket).key(name).overrideConfiguration(within(timeout))));
            return head.map(found -> new StoredObject(key, found.contentLength(), found.lastModified()));
        });
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        ListObjectsV2Request.Builder request = ListObjectsV2Request.builder()
                .bucket(bucket)
                .prefix(root + prefix)
                .startAfter(afterKey == null ? null : root + afterKey)
                .overrideConfiguration(within(timeout));
        return calls.call("list " + prefix, timeout, () -> {
            List<StoredObject> page = new ArrayList<>();
            ListObjectsV2Response answer;
            // A server may return fewer keys than were asked for, though it has more.
            do {
                answer = client.get()
                        .listObjectsV2(request.maxKeys(limit - page.size()).build());
                request.continuationToken(answer.nextContinuationToken());
                answer.contents().stream()
                        .map(found -> new StoredObject(
                                found.key().substring(root.length()), found.size(), found.lastModified()))
                        .filter(found -> ArchiveKeys.isKey(found.key()))
                        .forEach(page::add);
            } while (page.size() < limit && answer.isTruncated());
            return page;
        });
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        String name = name(key);
        calls.call(
                "delete " + key,
                timeout,
                () -> client.get()
                        .deleteObject(
                                request -> request.bucket(bucket).key(name).overrideConfiguration(within(timeout))));
    }

    @Override
    public void close() {
        calls.close();
        client.thenAccept(S3Client::close);
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + root;
    }

    /** The region, the credentials and the defaults are all given, since the SDK would look for each at a metadata address. */
    private static S3Client client(@Nullable URI endpoint, String region, AwsCredentialsProvider credentials) {
        S3ClientBuilder builder = S3Client.builder()
                .region(Region.of(region))
                .credentialsProvider(credentials)
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(settings ->
                        settings.defaultProfileFile(ProfileFile.aggregator().build()))
                .httpClient(new StreamingHttpClient())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false));
        return endpoint == null
                ? builder.build()
                : builder.endpointOverride(endpoint).forcePathStyle(true).build();
    }

    private PutObjectRequest.Builder upload(String key, Checksum checksum, Duration timeout) {
        byte[] crc =
                ByteBuffer.allocate(Integer.BYTES).putInt(checksum.crc32c()).array();
        return PutObjectRequest.builder()
                .bucket(bucket)
                .key(name(key))
                .contentLength(checksum.sizeBytes())
                .checksumCRC32C(Base64.getEncoder().encodeToString(crc))
                .overrideConfiguration(within(timeout));
    }

    private GetObjectRequest.Builder reading(String key, Duration timeout) {
        return GetObjectRequest.builder().bucket(bucket).key(name(key)).overrideConfiguration(within(timeout));
    }

    private String name(String key) {
        return root + ArchiveKeys.checked(key);
    }

    /** Makes the SDK close the connection of a call that its caller has given up on. */
    private static AwsRequestOverrideConfiguration within(Duration timeout) {
        return AwsRequestOverrideConfiguration.builder().apiCallTimeout(timeout).build();
    }

    private static byte[] readRange(long offset, GetObjectResponse response, InputStream body) throws IOException {
        if (!String.valueOf(response.contentRange()).startsWith("bytes " + offset + "-")) {
            throw new IOException("the server ignores ranges");
        }
        byte[] bytes = body.readAllBytes();
        requireWhole(bytes.length, response);
        return bytes;
    }

    private static boolean copy(S3Client s3, GetObjectRequest request, OutputStream out) throws IOException {
        try (ResponseInputStream<GetObjectResponse> body = s3.getObject(request)) {
            requireWhole(body.transferTo(out), body.response());
            return true;
        } catch (NoSuchKeyException e) {
            return false;
        }
    }

    private static void requireWhole(long received, GetObjectResponse response) throws IOException {
        if (response.contentLength() != null && received != response.contentLength()) {
            throw new IOException(
                    "the answer was cut after " + received + " of " + response.contentLength() + " bytes");
        }
    }

    private static <T> Optional<T> ifPresent(Supplier<T> call) {
        try {
            return Optional.of(call.get());
        } catch (NoSuchKeyException e) {
            return Optional.empty();
        }
    }

    private static <T> Optional<T> unless(int status, Supplier<T> call) {
        try {
            return Optional.of(call.get());
        } catch (S3Exception e) {
            if (e.statusCode() != status) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
