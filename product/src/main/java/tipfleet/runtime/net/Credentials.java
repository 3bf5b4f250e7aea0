package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.SetupException;

/**
 * What lets a process into a cluster.
 *
 * @param cluster the cluster's name, which labels its data folders
 * @param secret the bearer token, and the key that links prove knowledge of
 * @param tls this host's certificate and the cluster's authority; without them a node stays on loopback
 */
public record Credentials(
        String cluster, String secret, @Nullable SSLContext tls) {
    private static final String CLUSTER_FILE = "cluster";
    private static final String SECRET_FILE = "secret";
    private static final int MIN_SECRET_LENGTH = 16;

    /** A new cluster's name and secret. */
    public static Credentials generate() {
        return new Credentials(randomHex(8), randomHex(32), null);
    }

    /** Reads a folder that {@code tipfleet init} or {@code tipfleet up} made. */
    public static Credentials load(Path directory) {
        try {
            String secret = Files.readString(directory.resolve(SECRET_FILE)).strip();
            if (secret.length() < MIN_SECRET_LENGTH) {
                throw new SetupException("the secret in " + directory + " has under 16 characters");
            }
            return new Credentials(
                    Files.readString(directory.resolve(CLUSTER_FILE)).strip(), secret, Certificates.load(directory));
        } catch (IOException | GeneralSecurityException e) {
            throw new SetupException(
                    "cannot read the credentials in " + directory + " (`tipfleet init` makes them): " + e, e);
        }
    }

    public static boolean existIn(Path directory) {
        return Files.exists(directory.resolve(CLUSTER_FILE));
    }

    /** Writes the name and the secret. */
    public void save(Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        DurableFiles.writePrivate(directory.resolve(SECRET_FILE), (secret + "\n").getBytes(UTF_8));
        DurableFiles.write(directory.resolve(CLUSTER_FILE), (cluster + "\n").getBytes(UTF_8));
    }

    /** Compares in constant time. */
    public boolean isSecret(String offered) {
        return MessageDigest.isEqual(offered.getBytes(UTF_8), secret.getBytes(UTF_8));
    }

    @Override
    public String toString() {
        return "cluster " + cluster;
    }

    private static String randomHex(int bytes) {
        byte[] random = new byte[bytes];
        new SecureRandom().nextBytes(random);
        return HexFormat.of().formatHex(random);
    }
}
