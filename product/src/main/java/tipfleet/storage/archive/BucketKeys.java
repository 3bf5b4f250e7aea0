package tipfleet.storage.archive;

import static software.amazon.awssdk.core.SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_EC2_METADATA_SERVICE_ENDPOINT;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_ROLE_ARN;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;
import tipfleet.runtime.os.SetupException;

/**
 * Chooses where a bucket's keys come from: a file, or else the first of the SDK's sources that the environment names. The SDK's own chain
 * would go on to the next source after a failure, and so to another role, and would ask the metadata address of any host.
 */
final class BucketKeys {
    private static final Duration STS_TIMEOUT = Duration.ofSeconds(10);

    private BucketKeys() {}

    /** Contacts nothing. It throws a {@link SetupException} if no source is named, or fixed keys are unusable. */
    static AwsCredentialsProvider provider(String place, String region, @Nullable String file) {
        if (file != null
                || !System.getenv().getOrDefault("AWS_ACCESS_KEY_ID", "").isBlank()) {
            return fixed(place, file);
        } else if (isSet(AWS_WEB_IDENTITY_TOKEN_FILE) && isSet(AWS_ROLE_ARN)) {
            return WebIdentity.provider(region);
        } else if (isSet(AWS_CONTAINER_CREDENTIALS_FULL_URI) || isSet(AWS_CONTAINER_CREDENTIALS_RELATIVE_URI)) {
            return ContainerCredentialsProvider.create();
        } else if (isSet(AWS_EC2_METADATA_SERVICE_ENDPOINT)) {
            return InstanceProfileCredentialsProvider.create();
        }
        return fixed(place, null);
    }

    /** From that file, or else from the variables that hold keys. */
    static AwsCredentialsProvider fixed(String place, @Nullable String file) {
        if (file != null && !Files.isReadable(Path.of(file))) {
            throw new SetupException("cannot read --archive-credentials " + file);
        }
        try {
            AwsCredentialsProvider provider = file == null
                    ? EnvironmentVariableCredentialsProvider.create()
                    : new KeyFile(Path.of(file), System::nanoTime);
            KeyFile.requireSendable(provider.resolveCredentials());
            return provider;
        } catch (SdkException | IOException e) {
            throw new SetupException(
                    "the archive " + place + " needs keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,"
                            + " give --archive-credentials a file with a [default] profile that has aws_access_key_id"
                            + " and aws_secret_access_key, or name a role as docs/archive.md says",
                    e);
        }
    }

    /** The SDK has a default for the metadata address, which must not count. */
    private static boolean isSet(SdkSystemSetting setting) {
        return setting.getNonDefaultStringValue()
                .filter(value -> !value.isBlank())
                .isPresent();
    }

    /** A class of its own, so that other processes never load the client of STS. */
    private static final class WebIdentity {
        /** The region and the mode are given, or the SDK might ask the metadata address for them. */
        static AwsCredentialsProvider provider(String region) {
            StsClient sts = StsClient.builder()
                    .region(Region.of(region))
                    .defaultsMode(DefaultsMode.STANDARD)
                    .credentialsProvider(AnonymousCredentialsProvider.create())
                    .httpClientBuilder(UrlConnectionHttpClient.builder()
                            .proxyConfiguration(proxy ->
                                    proxy.useEnvironmentVariablesValues(false).useSystemPropertyValues(false)))
                    .overrideConfiguration(settings -> settings.apiCallTimeout(STS_TIMEOUT))
                    .build();
            return StsWebIdentityTokenFileCredentialsProvider.builder()
                    .stsClient(sts)
                    .build();
        }
    }
}
