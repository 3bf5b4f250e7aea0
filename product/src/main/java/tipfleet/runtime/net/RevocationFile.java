package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.DurableFiles;

/** Every revocation that a node has known, in its data folder. Its credentials may be replaced by ones from a backup, which lack some. */
record RevocationFile(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationFile.class);
    private static final String FORMAT = "tipfleet revocations, version 1\n";

    /** It passes over damaged lines. */
    Set<BigInteger> read() throws IOException {
        return Files.notExists(path)
                ? Set.of()
                : Files.readAllLines(path, ISO_8859_1).stream()
                        .filter(line -> line.matches("[0-9a-f]+"))
                        .map(line -> new BigInteger(line, 16))
                        .collect(toUnmodifiableSet());
    }

    /** A full disk must stop neither a node nor a revocation, so a failure is only logged. */
    void store(Set<BigInteger> revoked) {
        try {
            if (!read().containsAll(revoked)) {
                DurableFiles.write(
                        path,
                        revoked.stream()
                                .sorted()
                                .map(each -> each.toString(16))
                                .collect(joining("\n", FORMAT, "\n"))
                                .getBytes(ISO_8859_1));
            }
        } catch (IOException e) {
            LOG.warn("cannot keep the revocations in {}: {}", path, e.toString());
        }
    }
}
