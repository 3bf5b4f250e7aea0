package tipfleet.cli;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import tipfleet.storage.archive.ArchiveLocation;

/** How to reach an archive that is an S3 bucket. */
final class BucketOptions {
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
                    + " AWS_SECRET_ACCESS_KEY, or a role that the environment names.")
    private @Nullable Path credentials;

    ArchiveLocation locate(String place) {
        return locate(place, null, null, null);
    }

    /** For a second bucket, whose settings are the archive's where they are null. */
    ArchiveLocation locate(
            String place, @Nullable URI ownEndpoint, @Nullable String ownRegion, @Nullable Path ownCredentials) {
        return ArchiveLocation.s3(
                place,
                ownEndpoint == null ? endpoint : ownEndpoint,
                ownRegion == null ? region : ownRegion,
                ownCredentials == null ? credentials : ownCredentials);
    }
}
