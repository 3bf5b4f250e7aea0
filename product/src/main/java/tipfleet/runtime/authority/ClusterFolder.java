package tipfleet.runtime.authority;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import tipfleet.runtime.authority.Registry.Issued;
import tipfleet.runtime.net.CredentialFiles;
import tipfleet.runtime.net.CredentialRole;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.SetupException;

/**
 * The operator's private folder: the authority's key, the cluster's secret, and under {@code hosts} a credentials folder
 * for each {@link CredentialHolder}. Changes take effect at {@link #save}, which brings every folder up to date.
 *
 * <p>The authority, the secret and the tokens rotate together, as one <em>edition</em>. Folders reach their hosts one by
 * one, so a rotation takes three steps, and hosts that are one step apart always accept each other:
 *
 * <pre>
 * before:  use A, accept A
 * step 1:  use A, accept A and B
 * step 2:  use B, accept A and B
 * step 3:  use B, accept B
 * </pre>
 *
 * <p>A revoked node knows the secret, so revoking one begins a rotation. If it knew B too, step 3 is also step 1 of the next. So nodes accept
 * two secrets, and raise an alarm, for as long as they accept one that has leaked.
 */
public final class ClusterFolder {
    public static final int ROTATION_STEPS = 3;

    private record Edition(CertificateAuthority authority, String secret) {}

    private final Path directory;
    private final String cluster;
    private final List<String> renewals = new ArrayList<>();
    private final List<String> revokedTokenSeeds = new ArrayList<>();
    private Registry registry;
    private int newestSavedEdition;

    private ClusterFolder(Path directory) throws IOException, GeneralSecurityException {
        this.directory = directory;
        cluster = Files.readString(directory.resolve(CredentialFiles.CLUSTER)).strip();
        registry = Registry.read(directory, hosts());
        newestSavedEdition = newestEdition();
    }

    public static ClusterFolder openOrCreate(Path directory) throws IOException, GeneralSecurityException {
        if (!Credentials.existIn(directory)) {
            Credentials.generate().save(directory);
        }
        return open(directory);
    }

    public static ClusterFolder open(Path directory) throws IOException, GeneralSecurityException {
        if (!Credentials.existIn(directory) || Files.exists(directory.resolve(CredentialFiles.HOST_KEY))) {
            throw new SetupException(directory + " is not the folder that `tipfleet init` was given");
        }
        return new ClusterFolder(directory);
    }

    public Path hosts() {
        return directory.resolve("hosts");
    }

    public Path folder(CredentialHolder holder) {
        return hosts().resolve(holder.name());
    }

    public List<CredentialHolder> holders() {
        return registry.holders().values().stream().map(Issued::holder).toList();
    }

    /** When the certificate in the holder's folder expires. */
    public Instant expiry(CredentialHolder holder) throws IOException, GeneralSecurityException {
        return Registry.certificateIn(folder(holder)).getNotAfter().toInstant();
    }

    /** The last step taken of an unfinished rotation, or 0. */
    public int rotationStep() {
        return registry.rotationSteps() % ROTATION_STEPS;
    }

    /** Adds the holder, unless it exists. If its name had another host or role, those credentials are revoked. */
    public void issue(CredentialHolder holder) {
        Issued before = registry.holders().get(holder.name());
        if (before == null || !before.holder().equals(holder)) {
            if (before != null) {
                revoke(holder.name());
            }
            registry.holders().put(holder.name(), Issued.to(holder));
            renew(holder);
        }
    }

    /** Gives the holder a new certificate. The old one stays valid. */
    public void renew(CredentialHolder holder) {
        renewals.add(holder.name());
    }

    public void revoke(String name) {
        Issued issued = registry.holders().remove(name);
        if (issued == null) {
            throw new SetupException("no credentials are named " + name + "; " + hosts() + " has a folder for each");
        }
        registry.revoked().addAll(issued.serials());
        if (issued.holder().role().isNode()) {
            registry = registry.afterLeakOf(newestSavedEdition);
            beginRotationIfLeaked();
        } else {
            revokedTokenSeeds.add(issued.tokenSeed());
        }
    }

    /** Takes the next step of a rotation, and returns its number, from 1 to 3. */
    public int rotate() {
        int step = rotationStep() + 1;
        registry = registry.afterRotationStep();
        beginRotationIfLeaked();
        return step;
    }

    private void beginRotationIfLeaked() {
        if (Objects.equals(registry.leakedEdition(), newestEdition()) && rotationStep() == 0) {
            registry = registry.afterRotationStep();
        }
    }

    private int newestEdition() {
        return Math.ceilDiv(registry.rotationSteps(), ROTATION_STEPS);
    }

    public void save() throws IOException, GeneralSecurityException {
        int oldest = registry.rotationSteps() / ROTATION_STEPS;
        List<Edition> editions = switch (rotationStep()) {
            case 0 -> List.of(edition(oldest));
            case 1 -> List.of(edition(oldest), edition(oldest + 1));
            default -> List.of(edition(oldest + 1), edition(oldest));
        };
        List<String> authorities = new ArrayList<>();
        Map<String, Issued> tokens = new LinkedHashMap<>();
        for (Edition edition : editions) {
            authorities.add(edition.authority().pem());
            for (String seed : revokedTokenSeeds) {
                registry.revoked()
                        .add(CredentialFiles.tokenDigest(edition.authority().token(seed)));
            }
            for (Issued issued : registry.holders().values()) {
                if (!issued.holder().role().isNode()) {
                    String token = edition.authority().token(issued.tokenSeed());
                    tokens.put(CredentialFiles.tokenDigest(token), issued);
                }
            }
        }
        for (Issued issued : registry.holders().values()) {
            Path folder = DurableFiles.createDirectories(folder(issued.holder()));
            write(folder, CredentialFiles.AUTHORITIES, authorities);
            write(folder, CredentialFiles.REVOKED, registry.revoked());
            certify(issued, editions.getFirst().authority());
        }
        for (Issued issued : registry.holders().values()) {
            writeSecrets(issued, editions, tokens);
            write(folder(issued.holder()), CredentialFiles.CLUSTER, List.of(cluster));
        }
        renewals.clear();
        revokedTokenSeeds.clear();
        registry.write(directory);
        newestSavedEdition = newestEdition();
        deleteRetired(oldest - 1);
    }

    private void certify(Issued issued, CertificateAuthority authority) throws IOException, GeneralSecurityException {
        Path folder = folder(issued.holder());
        Path key = folder.resolve(CredentialFiles.HOST_KEY);
        if (renewals.contains(issued.holder().name())
                || Files.notExists(key)
                || !authority.issued(Registry.certificateIn(folder))) {
            authority.issue(issued.holder(), key);
        }
        String serial = Registry.certificateIn(folder).getSerialNumber().toString(16);
        if (!issued.serials().contains(serial)) {
            issued.serials().add(serial);
        }
    }

    private void writeSecrets(Issued issued, List<Edition> editions, Map<String, Issued> tokens)
            throws IOException, GeneralSecurityException {
        Path folder = folder(issued.holder());
        if (!issued.holder().role().isNode()) {
            write(
                    folder,
                    CredentialFiles.TOKEN,
                    List.of(editions.getFirst().authority().token(issued.tokenSeed())));
            Files.deleteIfExists(folder.resolve(CredentialFiles.SECRET));
            return;
        }
        // The secret stays a bearer token only while all who know it may do everything anyway.
        if (holders().stream().anyMatch(holder -> holder.role() != CredentialRole.ANY)
                || Files.exists(folder.resolve(CredentialFiles.TOKENS))) {
            write(
                    folder,
                    CredentialFiles.TOKEN_SERIALS,
                    lines(tokens, owner -> owner.serials().getFirst()));
            write(
                    folder,
                    CredentialFiles.TOKENS,
                    lines(tokens, owner -> owner.holder().role()));
        }
        write(
                folder,
                CredentialFiles.SECRET,
                editions.stream().map(Edition::secret).toList());
    }

    private static List<String> lines(Map<String, Issued> tokens, Function<Issued, Object> value) {
        return tokens.entrySet().stream()
                .map(token -> token.getKey() + " " + value.apply(token.getValue()))
                .toList();
    }

    private Edition edition(int number) throws IOException, GeneralSecurityException {
        Path secret = directory.resolve(secretFile(number));
        if (Files.notExists(secret)) {
            write(directory, secretFile(number), List.of(Credentials.randomHex(32)));
        }
        return new Edition(
                CertificateAuthority.in(
                        directory.resolve(authorityFile(number)), "tipfleet " + cluster + suffix(number)),
                Files.readString(secret).strip());
    }

    private void deleteRetired(int edition) throws IOException {
        if (edition >= 0) {
            Files.deleteIfExists(directory.resolve(secretFile(edition)));
            Files.deleteIfExists(directory.resolve(authorityFile(edition)));
        }
        try (var folders = Files.list(hosts())) {
            for (Path folder : folders.filter(Credentials::existIn).toList()) {
                if (!registry.holders().containsKey(folder.getFileName().toString())) {
                    Folders.delete(folder);
                }
            }
        }
    }

    private static String secretFile(int edition) {
        return CredentialFiles.SECRET + suffix(edition);
    }

    private static String authorityFile(int edition) {
        return "authority" + suffix(edition) + ".p12";
    }

    private static String suffix(int edition) {
        return edition == 0 ? "" : "-" + edition;
    }

    private static void write(Path folder, String name, List<String> lines) throws IOException {
        String text = lines.isEmpty() ? "" : String.join("\n", lines) + "\n";
        DurableFiles.writePrivate(folder.resolve(name), text.getBytes(UTF_8));
    }
}
