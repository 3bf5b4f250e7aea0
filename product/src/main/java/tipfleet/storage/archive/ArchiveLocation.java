package tipfleet.storage.archive;

import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.SetupException;

/**
 * Where an archive is, as the operator gives it. It holds no secret. The last three fields are for S3 alone.
 *
 * @param place a folder's absolute path, or {@code s3://BUCKET/PREFIX}
 * @param endpoint null for Amazon's own
 * @param credentialsFile in the format of AWS's shared credentials; null to take them as {@link BucketKeys} says
 */
public record ArchiveLocation(
        String place,
        @Nullable URI endpoint,
        @Nullable String region,
        @Nullable String credentialsFile) {
    private static final Pattern S3 = Pattern.compile("(?i:s3)://([A-Za-z0-9][A-Za-z0-9._-]{1,254})(?:/(.*?))?/*");

    public static ArchiveLocation folder(Path folder) {
        return new ArchiveLocation(folder.toAbsolutePath().normalize().toString(), null, null, null);
    }

    public static ArchiveLocation s3(String place, @Nullable URI endpoint, String region, @Nullable Path credentials) {
        Matcher parts = S3.matcher(place);
        if (!parts.matches() || !(prefix(parts).isEmpty() || ArchiveKeys.isKey(prefix(parts)))) {
            throw new SetupException("--archive takes a folder, or s3://BUCKET/PREFIX with only letters, digits, dots,"
                    + " hyphens, underscores and slashes in the prefix");
        }
        if (endpoint != null && !String.valueOf(endpoint).matches("https?://[^/?#@]+/?")) {
            throw new SetupException("--archive-endpoint takes a URL with no path, such as https://s3.example:9000");
        }
        if (!region.matches("[A-Za-z0-9_-]{1,63}")) {
            throw new SetupException("--archive-region takes a name such as eu-west-1");
        }
        return new ArchiveLocation(
                place,
                endpoint,
                region,
                credentials == null ? null : credentials.toAbsolutePath().toString());
    }

    /** Contacts no bucket, and takes a folder that is away, unless its mount is one that could hide an object. */
    public ObjectStore open() {
        Matcher parts = S3.matcher(place);
        if (region == null || !parts.matches()) {
            NfsCheck.requireUncached(Path.of(place));
            return new FolderStore(Path.of(place));
        }
        String prefix = prefix(parts);
        return new S3Store(
                place,
                prefix.isEmpty() ? "" : prefix + "/",
                new S3Requests(
                        bucketUrl(parts.group(1), region),
                        region,
                        BucketKeys.provider(place, region, credentialsFile),
                        Clock.systemUTC()));
    }

    /**
     * The same bucket, with keys for nodes that must not be able to write to it. Only the bucket knows what keys may do, so this can refuse
     * no more than the writers' own.
     */
    public ArchiveLocation withReadersKeys(Path file) {
        if (region == null) {
            throw new SetupException("keys are for an archive in a bucket, and " + place + " is a folder");
        }
        ArchiveLocation readers = s3(place, endpoint, region, file);
        String writersId = credentialsFile == null ? System.getenv("AWS_ACCESS_KEY_ID") : keyId();
        if (readers.keyId().equals(writersId)) {
            throw new SetupException(file + " has the keys that write the archive; give keys that can only read it");
        }
        return readers;
    }

    /** The options that give a node this location. */
    public List<String> options() {
        List<String> options = new ArrayList<>(List.of("--archive", place));
        if (endpoint != null) {
            options.addAll(List.of("--archive-endpoint", endpoint.toString()));
        }
        if (region != null) {
            options.addAll(List.of("--archive-region", region));
        }
        if (credentialsFile != null) {
            options.addAll(List.of("--archive-credentials", credentialsFile));
        }
        return options;
    }

    /** Amazon names a bucket in the host, unless its dots would break the certificate's wildcard. */
    URI bucketUrl(String bucket, String awsRegion) {
        if (endpoint != null) {
            return URI.create(endpoint.toString().replaceFirst("/$", "") + "/" + bucket + "/");
        }
        String host = "s3." + awsRegion + ".amazonaws.com" + (awsRegion.startsWith("cn-") ? ".cn" : "");
        return URI.create(
                bucket.matches("[a-z0-9-]+")
                        ? "https://" + bucket + "." + host + "/"
                        : "https://" + host + "/" + bucket + "/");
    }

    private static String prefix(Matcher parts) {
        return parts.group(2) == null ? "" : parts.group(2);
    }

    private String keyId() {
        return BucketKeys.fixed(place, credentialsFile).resolveCredentials().accessKeyId();
    }
}
