package tipfleet.cli;

import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveLocation;

/** Where the fleet's archive is. */
public final class ArchiveOptions {
    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description = "The fleet's archive: s3://BUCKET/PREFIX, or a folder that every node shares.")
    private @Nullable String place;

    @Option(
            names = "--archive-endpoint",
            paramLabel = "URL",
            defaultValue = "${env:AWS_ENDPOINT_URL_S3:-${env:AWS_ENDPOINT_URL}}",
            showDefaultValue = Visibility.NEVER,
            description = "The S3 server. Default: AWS_ENDPOINT_URL, or else Amazon's.")
    private @Nullable URI endpoint;

    @Option(
            names = "--archive-region",
            paramLabel = "REGION",
            defaultValue = "${env:AWS_REGION:-${env:AWS_DEFAULT_REGION:-us-east-1}}",
            showDefaultValue = Visibility.NEVER,
            description = "The bucket's region. Default: AWS_REGION, or else us-east-1.")
    private String region;

    @Option(
            names = "--archive-credentials",
            paramLabel = "FILE",
            description = "The bucket's keys, in the format of ~/.aws/credentials. Default: AWS_ACCESS_KEY_ID and"
                    + " AWS_SECRET_ACCESS_KEY.")
    private @Nullable Path credentials;

    public Optional<ArchiveLocation> given() {
        if (place == null || place.isBlank()) {
            return Optional.empty();
        }
        // Anything that looks like a URL, so that a mistyped one does not become a folder's name.
        return Optional.of(
                place.contains(":/")
                        ? ArchiveLocation.s3(place, endpoint, region, credentials)
                        : ArchiveLocation.folder(Path.of(place)));
    }

    public ArchiveLocation required() {
        return given().orElseThrow(
                        () -> new SetupException("--archive is required, and must be the same on every node"));
    }
}
