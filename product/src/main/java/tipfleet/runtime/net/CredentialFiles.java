package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import tipfleet.runtime.os.TextFiles;

/** The files of a credentials folder. */
public final class CredentialFiles {
    /** The cluster's name. */
    public static final String CLUSTER = "cluster";
    /** The secret that links prove knowledge of. Later lines are accepted too, while it rotates. */
    public static final String SECRET = "secret";
    /** The holder's key and certificate. */
    public static final String HOST_KEY = "host.p12";
    /** The certificates of the authorities that are trusted. */
    public static final String AUTHORITIES = "ca.pem";
    /** The serial numbers of revoked certificates and the SHA-256s of revoked tokens, in hexadecimal. */
    public static final String REVOKED = "revoked";
    /** The SHA-256 and role of each bearer token that is accepted. Without this file, the secret is the one token. */
    public static final String TOKENS = "tokens";
    /** The SHA-256 of each of those tokens, and the serial number of its holder's first certificate. Release 0.7.0 revoked only the latter. */
    public static final String TOKEN_SERIALS = "token-serials";
    /** The holder's bearer token, for programs other than tipfleet. */
    public static final String TOKEN = "token";

    /** File permissions protect the keys, as they do the secret beside them; the format merely insists on a password. */
    public static final String KEY_PASSWORD = "tipfleet";

    public static final String KEY_ALIAS = "key";

    private CredentialFiles() {}

    /** The lines that are not blank, or none if there is no such file. */
    public static List<String> lines(Path file) throws IOException {
        return Files.exists(file)
                ? TextFiles.lines(file).stream()
                        .map(String::strip)
                        .filter(line -> !line.isEmpty())
                        .toList()
                : List.of();
    }

    public static KeyStore.PrivateKeyEntry readKey(Path file) throws IOException, GeneralSecurityException {
        char[] password = KEY_PASSWORD.toCharArray();
        KeyStore store = KeyStore.getInstance(file.toFile(), password);
        if (store.getEntry(KEY_ALIAS, new KeyStore.PasswordProtection(password))
                instanceof KeyStore.PrivateKeyEntry key) {
            return key;
        }
        throw new GeneralSecurityException(file + " has no key");
    }

    public static String tokenDigest(String token) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
