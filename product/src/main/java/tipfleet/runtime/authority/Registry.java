package tipfleet.runtime.authority;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.CredentialFiles;
import tipfleet.runtime.net.CredentialRole;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.SetupException;
import tools.jackson.core.JacksonException;

/**
 * What a cluster has issued and revoked, as {@code registry.json} keeps it.
 *
 * @param rotationSteps how many steps of rotation have been taken, three for each rotation
 * @param revoked serial numbers and tokens' digests, in hexadecimal
 * @param leakedEdition the newest edition whose secret a revoked node was given, if any
 */
record Registry(
        int version,
        int rotationSteps,
        SortedMap<String, Issued> holders,
        List<String> revoked,
        @Nullable Integer leakedEdition) {
    private static final int VERSION = 1;
    private static final String FILE = "registry.json";

    /**
     * One holder's credentials.
     *
     * @param tokenSeed random, so that a name that is revoked and issued again gets another token
     * @param serials of every certificate that it was given
     */
    record Issued(CredentialHolder holder, String tokenSeed, List<String> serials) {
        static Issued to(CredentialHolder holder) {
            return new Issued(holder, Credentials.randomHex(16), new ArrayList<>());
        }
    }

    /** A cluster of 0.4.0 has no such file, and each of its hosts may do everything. */
    static Registry read(Path directory, Path hosts) throws IOException, GeneralSecurityException {
        Path file = directory.resolve(FILE);
        if (Files.notExists(file)) {
            return new Registry(VERSION, 0, existing(hosts), new ArrayList<>(), null);
        }
        try {
            Registry registry = Mappers.JSON.readValue(Files.readAllBytes(file), Registry.class);
            if (registry.version() != VERSION) {
                throw new SetupException(
                        file + " has version " + registry.version() + "; this release reads " + VERSION);
            }
            return registry;
        } catch (JacksonException e) {
            throw new SetupException(file + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    Registry afterRotationStep() {
        return new Registry(version, rotationSteps + 1, holders, revoked, leakedEdition);
    }

    Registry afterLeakOf(int edition) {
        return new Registry(version, rotationSteps, holders, revoked, edition);
    }

    void write(Path directory) throws IOException {
        DurableFiles.writePrivate(
                directory.resolve(FILE),
                Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    }

    static X509Certificate certificateIn(Path folder) throws IOException, GeneralSecurityException {
        return (X509Certificate) CredentialFiles.readKey(folder.resolve(CredentialFiles.HOST_KEY))
                .getCertificate();
    }

    private static SortedMap<String, Issued> existing(Path hosts) throws IOException, GeneralSecurityException {
        SortedMap<String, Issued> holders = new TreeMap<>();
        try (Stream<Path> folders = Files.list(DurableFiles.createDirectories(hosts))) {
            for (Path folder : folders.filter(Credentials::existIn).toList()) {
                String host = folder.getFileName().toString();
                Issued issued = Issued.to(new CredentialHolder(host, CredentialRole.ANY, host));
                issued.serials().add(certificateIn(folder).getSerialNumber().toString(16));
                holders.put(host, issued);
            }
        }
        return holders;
    }
}
