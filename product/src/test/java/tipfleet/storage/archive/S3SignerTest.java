package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;

class S3SignerTest {
    private static final String REGION = "eu-west-1";

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "https://ledger.s3.example/",
                "https://store.example:443/ledger/",
                "http://store.example/ledger/",
                "https://store.example:80/a%20b/ledger/",
                "http://[::1]:9000/ledger/"
            })
    void signsAsTheSdkDoesWhileKeysAndDaysChange(String url) {
        URI bucket = URI.create(url);
        var signer = new S3Signer(bucket, REGION);
        Instant now = Instant.parse("2026-12-31T23:59:58Z");
        for (int i = 0; i < 300; i++) {
            now = now.plusMillis(any(List.of(0, 0, 300, 40_000_000, -5000)));
            HttpMethod method = any(List.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.PUT, HttpMethod.DELETE));
            String key = any(List.of("", "runs/1/HISTORY_BASE-0/0a.spare"));
            Map<String, String> query = any(
                    List.of(Map.of(), Map.of("list-type", "2", "prefix", "", "continuation-token", "a/b+c= *~%7E&é")));
            Map<String, String> headers = any(List.of(
                    Map.of(),
                    Map.of("Range", "bytes=0-9"),
                    Map.of("If-None-Match", "*", "Content-Length", "5", "x-amz-checksum-crc32c", "a+/Q==")));
            AwsCredentials keys = any(List.of(
                    AwsBasicCredentials.create("id", "secret"),
                    AwsBasicCredentials.create("id", "rotated"),
                    AwsSessionCredentials.create("other", "secret", "to/ken+=")));

            HttpRequest ours = signer.sign(method, key, query, headers, keys, now);

            var plain = SdkHttpRequest.builder()
                    .method(SdkHttpMethod.fromValue(method.name()))
                    .uri(bucket.resolve(key));
            query.forEach(plain::putRawQueryParameter);
            headers.forEach(plain::putHeader);
            SdkHttpRequest theirs = signedBySdk(plain.build(), keys, now);
            var target = new QueryStringDecoder(ours.uri());
            assertThat(target.rawPath()).isEqualTo(theirs.encodedPath());
            assertThat(target.parameters()).isEqualTo(theirs.rawQueryParameters());
            assertThat(ours.headers().size()).isEqualTo(theirs.numHeaders());
            theirs.forEachHeader(
                    (name, values) -> assertThat(ours.headers().getAll(name)).isEqualTo(values));
        }
    }

    private static SdkHttpRequest signedBySdk(SdkHttpRequest plain, AwsCredentials keys, Instant now) {
        return AwsV4HttpSigner.create()
                .sign(signing -> signing.identity(keys)
                        .request(plain)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, REGION)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC)))
                .request();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
