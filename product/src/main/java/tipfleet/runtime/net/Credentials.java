package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.SetupException;

/**
 * What lets a process into a cluster, and what it lets in. See {@link CredentialFiles}.
 *
 * <p>A folder with certificates is read again whenever it changes, so they rotate without a restart. Without
 * certificates a node stays on loopback, and the secret is the only credential.
 */
public final class Credentials {
    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    private static final int MIN_SECRET_LENGTH = 16;
    private static final Duration WATCH_PERIOD = Duration.ofSeconds(1);
    private static final List<String> WATCHED = List.of(
            CredentialFiles.SECRET,
            CredentialFiles.HOST_KEY,
            CredentialFiles.AUTHORITIES,
            CredentialFiles.REVOKED,
            CredentialFiles.TOKENS,
            CredentialFiles.TOKEN_SERIALS);

    /** The tokens are by their digests. */
    private record Content(
            List<String> secrets,
            Map<String, CredentialRole> tokens,
            Map<String, BigInteger> tokenSerials,
            @Nullable TlsIdentity tls) {
        boolean isRevoked(String digest) {
            BigInteger serial = tokenSerials.get(digest);
            return tls != null
                    && (tls.revoked().contains(new BigInteger(digest, 16))
                            || (serial != null && tls.revoked().contains(serial)));
        }
    }

    private final String cluster;
    private final TlsChannels channels = new TlsChannels(this);
    private final ProvedLinks provedLinks = new ProvedLinks(this);
    private volatile Content content;

    /** The digests of the tokens that were once accepted. This object's lock guards this and the next two fields. */
    private final Set<String> withdrawnTokens = new HashSet<>();

    private boolean remembersMoreThanFolder;
    private @Nullable RevocationFile revocations;

    private Credentials(String cluster, Content content) {
        this.cluster = cluster;
        this.content = content;
    }

    /** A new cluster's name and secret. */
    public static Credentials generate() {
        List<String> secrets = List.of(randomHex(32));
        return new Credentials(randomHex(8), new Content(secrets, asTokens(secrets), Map.of(), null));
    }

    /** Reads a folder that {@code tipfleet init} or {@code tipfleet up} made. */
    public static Credentials load(Path folder) {
        try {
            List<ByteBuffer> files = fingerprint(folder);
            Credentials loaded = new Credentials(
                    Files.readString(folder.resolve(CredentialFiles.CLUSTER)).strip(), read(folder));
            if (loaded.hasCertificates()) {
                Thread.ofPlatform().daemon().name("credentials").start(() -> loaded.watch(folder, files));
            }
            return loaded;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new SetupException(
                    "cannot read the credentials in " + folder + " (`tipfleet init` makes them): " + e, e);
        }
    }

    public static boolean existIn(Path folder) {
        return Files.exists(folder.resolve(CredentialFiles.CLUSTER));
    }

    public static String randomHex(int bytes) {
        byte[] random = new byte[bytes];
        new SecureRandom().nextBytes(random);
        return HexFormat.of().formatHex(random);
    }

    /** Writes the name and the secret. */
    public void save(Path folder) throws IOException {
        DurableFiles.createDirectories(folder);
        DurableFiles.writePrivate(folder.resolve(CredentialFiles.SECRET), (secret() + "\n").getBytes(UTF_8));
        DurableFiles.write(folder.resolve(CredentialFiles.CLUSTER), (cluster + "\n").getBytes(UTF_8));
    }

    /** The cluster's name, which labels its data folders. */
    public String cluster() {
        return cluster;
    }

    /** The secret that this process proves on links. */
    public String secret() {
        return content.secrets().getFirst();
    }

    /** Whether this node accepts two secrets, as it does from the first step of a rotation until the last. */
    public boolean isRotating() {
        return content.secrets().size() > 1;
    }

    public boolean hasCertificates() {
        return content.tls() != null;
    }

    public CredentialRole role() {
        TlsIdentity tls = content.tls();
        return tls == null ? CredentialRole.ANY : tls.self().role();
    }

    /** The host that the certificate is for, unless it is a group's. */
    public Optional<String> certifiedHost() {
        return Optional.ofNullable(content.tls())
                .flatMap(tls -> tls.self().hosts().stream().findFirst());
    }

    /** When the certificate stops working, if there is one. */
    public Optional<Instant> expiry() {
        return Optional.ofNullable(content.tls()).map(TlsIdentity::expiry);
    }

    @Override
    public String toString() {
        return "cluster " + cluster;
    }

    List<String> acceptedSecrets() {
        return content.secrets();
    }

    /** Only digests are compared, so the time that this takes tells nothing about a token. */
    @Nullable
    CredentialRole roleOfToken(String token) {
        Content now = content;
        String digest = CredentialFiles.tokenDigest(token);
        return now.isRevoked(digest) ? null : now.tokens().get(digest);
    }

    /** Enforces the revocations in that file too, and adds all others to it from now on. */
    synchronized void remember(RevocationFile file) throws IOException {
        TlsIdentity given = content.tls();
        if (given != null) {
            TlsIdentity all = given.alsoRevoking(file.read());
            if (!all.revoked().equals(given.revoked())) {
                LOG.warn("the credentials lack a revocation; it stays in force, since {} has it", file.path());
                remembersMoreThanFolder = true;
                content = new Content(content.secrets(), content.tokens(), content.tokenSerials(), all);
                channels.closeDistrusted(all);
            }
            revocations = file;
            file.store(all.revoked());
        }
    }

    @Nullable
    TlsIdentity tls() {
        return content.tls();
    }

    TlsChannels channels() {
        return channels;
    }

    ProvedLinks provedLinks() {
        return provedLinks;
    }

    private void watch(Path folder, List<ByteBuffer> loaded) {
        List<ByteBuffer> seen = loaded;
        String lastFailure = "";
        while (true) {
            try {
                Thread.sleep(WATCH_PERIOD);
                List<ByteBuffer> files = fingerprint(folder);
                if (!files.equals(seen)) {
                    seen = files;
                    replace(read(folder), files.equals(fingerprint(folder)), folder);
                }
            } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
                if (!e.toString().equals(lastFailure)) {
                    LOG.warn("keeping the old credentials, since those in {} cannot be used: {}", folder, e.toString());
                }
                lastFailure = e.toString();
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    /** A folder that is being copied may lack a file for a moment, which must not open anything up. */
    private synchronized void replace(Content fresh, boolean steady, Path folder) throws IOException {
        TlsIdentity before = content.tls();
        TlsIdentity after = fresh.tls();
        if (after == null || before == null) {
            throw new IOException("a certificate is missing");
        }
        boolean forgets = !after.revoked().containsAll(before.revoked());
        // A cluster folder that was restored from a backup never gets its revocations back, and must still rotate.
        if (forgets && before.authorities().containsAll(after.authorities()) && !remembersMoreThanFolder) {
            throw new IOException(
                    "a revocation is missing; if the cluster folder was restored, rotate its credentials");
        }
        if (fresh.tokens().containsValue(CredentialRole.ANY)
                && !content.tokens().containsValue(CredentialRole.ANY)) {
            throw new IOException("the list of tokens is missing");
        }
        if (steady) {
            Map<String, CredentialRole> tokens = new HashMap<>(fresh.tokens());
            content.tokens().keySet().stream()
                    .filter(digest -> !tokens.containsKey(digest))
                    .forEach(withdrawnTokens::add);
            if (forgets) {
                LOG.warn("the new credentials lack a revocation; it stays in force");
                tokens.keySet().removeAll(withdrawnTokens);
            }
            remembersMoreThanFolder = forgets;
            after = after.alsoRevoking(before.revoked());
            content = new Content(fresh.secrets(), tokens, fresh.tokenSerials(), after);
            LOG.info("took the new credentials in {}", folder.toAbsolutePath().normalize());
            channels.closeDistrusted(after);
            provedLinks.retireDistrusted();
            if (revocations != null) {
                revocations.store(after.revoked());
            }
        }
    }

    private static Content read(Path folder) throws IOException, GeneralSecurityException {
        TlsIdentity tls = Files.exists(folder.resolve(CredentialFiles.HOST_KEY)) ? TlsIdentity.read(folder) : null;
        if (tls != null && !tls.self().role().isNode()) {
            return new Content(List.of(randomHex(32)), Map.of(), Map.of(), tls);
        }
        List<String> secrets = CredentialFiles.lines(folder.resolve(CredentialFiles.SECRET));
        if (secrets.isEmpty() || secrets.stream().anyMatch(secret -> secret.length() < MIN_SECRET_LENGTH)) {
            throw new IOException("the secret is missing, or has under 16 characters");
        }
        Path tokens = folder.resolve(CredentialFiles.TOKENS);
        boolean secretIsToken =
                Files.notExists(tokens) && (tls == null || tls.self().role() == CredentialRole.ANY);
        return new Content(
                secrets,
                secretIsToken ? asTokens(secrets) : readByDigest(tokens, CredentialRole::parse),
                readByDigest(folder.resolve(CredentialFiles.TOKEN_SERIALS), serial -> new BigInteger(serial, 16)),
                tls);
    }

    private static <T> Map<String, T> readByDigest(Path file, Function<String, T> parse) throws IOException {
        Map<String, T> values = new HashMap<>();
        for (String line : CredentialFiles.lines(file)) {
            String[] digestAndValue = line.split(" ", 2);
            values.put(digestAndValue[0], parse.apply(digestAndValue[digestAndValue.length - 1]));
        }
        return values;
    }

    private static Map<String, CredentialRole> asTokens(List<String> secrets) {
        Map<String, CredentialRole> tokens = new HashMap<>();
        secrets.forEach(secret -> tokens.put(CredentialFiles.tokenDigest(secret), CredentialRole.ANY));
        return tokens;
    }

    private static List<ByteBuffer> fingerprint(Path folder) throws IOException {
        List<ByteBuffer> files = new ArrayList<>();
        for (String name : WATCHED) {
            Path file = folder.resolve(name);
            files.add(ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]));
        }
        return files;
    }
}
