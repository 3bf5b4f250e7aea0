package tipfleet.storage.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.net.URI;
import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import tipfleet.runtime.net.Hosts;

/**
 * Makes the heads of requests to one bucket, with AWS Signature Version 4. The SDK's signer gives the same, which a test checks, but took
 * a fifth of the time of a query that reads the archive. Bodies are not hashed: their checksums are among the headers. Any thread may use it.
 */
final class S3Signer {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String HMAC = "HmacSHA256";
    private static final String UNSIGNED = "UNSIGNED-PAYLOAD";
    private static final HexFormat HEX = HexFormat.of();
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** What all signatures of one second share. Each uses clones of the last two. */
    private record Second(long number, AwsCredentials keys, String time, String scope, Mac mac, MessageDigest digest) {}

    private final String host;
    private final String path;
    private final String region;
    private volatile @Nullable Second latest;

    /** The bucket's URL ends in a slash. */
    S3Signer(URI bucket, String region) {
        var server = Hosts.endpoint(bucket);
        String name = server.host().contains(":") ? "[" + server.host() + "]" : server.host();
        host = server.port() == (Hosts.isSecure(bucket) ? 443 : 80) ? name : name + ":" + server.port();
        path = bucket.getRawPath();
        this.region = region;
    }

    /** The object's key must need no escaping. */
    HttpRequest sign(
            HttpMethod method,
            String key,
            Map<String, String> query,
            Map<String, String> headers,
            AwsCredentials keys,
            Instant now) {
        Second second = latest;
        if (second == null
                || second.number() != now.getEpochSecond()
                || !second.keys().equals(keys)) {
            second = begin(now, keys);
            latest = second;
        }
        Map<String, String> signed = new TreeMap<>();
        headers.forEach((name, value) -> signed.put(name.toLowerCase(Locale.ROOT), value));
        signed.put("host", host);
        signed.put("x-amz-content-sha256", UNSIGNED);
        signed.put("x-amz-date", second.time());
        if (keys instanceof AwsSessionCredentials session) {
            signed.put("x-amz-security-token", session.sessionToken());
        }
        var parameters = new StringJoiner("&");
        new TreeMap<>(query).forEach((name, value) -> parameters.add(name + "=" + escape(value)));

        HttpRequest head = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1, method, path + key + (query.isEmpty() ? "" : "?" + parameters));
        var canonical =
                new StringJoiner("\n").add(method.name()).add(path + key).add(parameters.toString());
        signed.forEach((name, value) -> {
            head.headers().add(ascii(name), ascii(value));
            canonical.add(name + ":" + value);
        });
        String names = String.join(";", signed.keySet());
        String signature =
                signature(second, canonical.add("").add(names).add(UNSIGNED).toString());
        head.headers()
                .add(
                        HttpHeaderNames.AUTHORIZATION,
                        ascii(ALGORITHM + " Credential=" + keys.accessKeyId() + "/" + second.scope()
                                + ", SignedHeaders=" + names + ", Signature=" + signature));
        return head;
    }

    /** Netty copies these into a request whole, and a String one character at a time. */
    private static AsciiString ascii(String text) {
        return new AsciiString(text.getBytes(ISO_8859_1), false);
    }

    private Second begin(Instant now, AwsCredentials keys) {
        String time = TIME.format(now);
        List<String> scope = List.of(time.substring(0, time.indexOf('T')), region, "s3", "aws4_request");
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(("AWS4" + keys.secretAccessKey()).getBytes(UTF_8), HMAC));
            for (String step : scope) {
                mac.init(new SecretKeySpec(mac.doFinal(step.getBytes(UTF_8)), HMAC));
            }
            return new Second(
                    now.getEpochSecond(),
                    keys,
                    time,
                    String.join("/", scope),
                    mac,
                    MessageDigest.getInstance("SHA-256"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    private static String signature(Second second, String canonicalRequest) {
        try {
            byte[] hash = ((MessageDigest) second.digest().clone()).digest(canonicalRequest.getBytes(UTF_8));
            String text = String.join("\n", ALGORITHM, second.time(), second.scope(), HEX.formatHex(hash));
            return HEX.formatHex(((Mac) second.mac().clone()).doFinal(text.getBytes(UTF_8)));
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("the JDK's SHA-256 can be cloned", e);
        }
    }

    /** As RFC 3986 has it, which differs from a form in three characters. */
    private static String escape(String value) {
        return URLEncoder.encode(value, UTF_8)
                .replace("+", "%20")
                .replace("*", "%2A")
                .replace("%7E", "~");
    }
}
