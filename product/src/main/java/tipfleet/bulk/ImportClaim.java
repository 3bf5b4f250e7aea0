package tipfleet.bulk;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Heartbeat;
import tipfleet.storage.archive.ObjectStore;

/**
 * One process's claim on an archive, which is its {@link ImportManifest}. Any thread may use it.
 *
 * <p>A newcomer is refused while the holder's manifest keeps changing, and replaces a holder that is silent. That one may only be paused,
 * so nothing rests on the silence, nor on a conditional write:
 *
 * <ul>
 *   <li>Until it {@linkplain #decide decides}, an import writes and deletes nothing that an import of other blocks relies on.
 *   <li>It writes its decision, and then looks for a newer manifest. A newcomer writes its manifest, and later looks for a decision. So at
 *       least one sees the other: either the old one stops, or the new one may publish only the same blocks.
 * </ul>
 */
final class ImportClaim implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ImportClaim.class);
    private static final String DECISIONS = "decisions/";

    final ImportNotes<ImportManifest> manifests;
    final ImportAttempt attempt;

    /** The manifests of those that held a share before this one began. */
    final Map<ImportAttempt, ImportManifest> before = new HashMap<>();

    private final ImportNotes<Hash> decisions;
    private final Heartbeat heart;
    private ImportManifest manifest = ImportManifest.NEW;
    private volatile boolean replaced;

    /** @throws SetupException if another import is running. It has written nothing then */
    ImportClaim(ObjectStore archive, ImportShare share, Duration silence) throws IOException {
        manifests = new ImportNotes<>(archive, new Codec<>(ImportManifest.class));
        decisions = new ImportNotes<>(archive, new Codec<>(Hash.class));
        List<ImportAttempt> earlier = ImportAttempt.list(manifests);
        attempt = ImportAttempt.after(earlier, share);
        for (ImportAttempt each : earlier) {
            if (each.holdsItsShare(earlier)) {
                before.put(each, read(each));
            }
        }
        awaitSilence(silence);

        update(UnaryOperator.identity());
        heart = new Heartbeat(silence, this::beat);
    }

    /** One that is damaged reads as new, until its next beat. */
    ImportManifest read(ImportAttempt other) throws IOException {
        return manifests.read(other.manifestName()).orElse(ImportManifest.NEW);
    }

    synchronized void update(UnaryOperator<ImportManifest> change) throws IOException {
        requireHeld();
        manifest = change.apply(manifest).nextBeat();
        manifests.write(attempt.manifestName(), manifest);
    }

    /** Lists all attempts, and throws if this one has been replaced. */
    List<ImportAttempt> confirm() throws IOException {
        List<ImportAttempt> all = ImportAttempt.list(manifests);
        if (!attempt.holdsItsShare(all)) {
            replaced = true;
        }
        requireHeld();
        return all;
    }

    /** Goes by the last listing, so it only saves work. */
    void requireHeld() {
        if (replaced) {
            throw new SetupException("another import has taken over the archive " + manifests.archive());
        }
    }

    boolean isDecided(String place) throws IOException {
        return !decisions.list(DECISIONS + place + "/").isEmpty();
    }

    /** Once it returns, no import will ever publish other blocks in that place. */
    void decide(String place, Hash blocks) throws IOException {
        List<String> earlier = decisions.list(DECISIONS + place + "/");
        if (!earlier.isEmpty() && !decisions.read(earlier.getLast()).equals(Optional.of(blocks))) {
            throw new SetupException(
                    ("an import of other blocks has begun to publish them in the archive %s. Run that one again. Or make sure"
                                    + " that none of its processes is left, delete %s from the archive, and run this one again")
                            .formatted(decisions.archive(), ImportNotes.PREFIX + DECISIONS));
        }
        confirm();
        decisions.write(DECISIONS + place + "/" + attempt.name(), blocks);
        confirm();
    }

    /** Leaves no trace of an attempt that has done nothing else. */
    synchronized void withdraw() throws IOException {
        replaced = true;
        manifests.delete(attempt.manifestName());
    }

    @Override
    public void close() {
        heart.close();
        try {
            confirm();
            update(ImportManifest::end);
        } catch (IOException | SetupException e) {
            LOG.debug("the manifest does not say that this import has ended: {}", e.getMessage());
        }
    }

    private void awaitSilence(Duration silence) throws IOException {
        Map<ImportAttempt, Long> rivals = new HashMap<>();
        before.forEach((each, its) -> rivals.put(each, its.beat()));
        rivals.keySet().removeIf(each -> !each.share().excludes(attempt.share()));
        Optional<ImportAttempt> living = Heartbeat.findLiving(rivals, this::beats, silence);
        if (living.isPresent()) {
            throw new SetupException("another import is running on the archive %s, as share %s; wait for it, or stop it"
                    .formatted(manifests.archive(), living.get().share()));
        }
    }

    private OptionalLong beats(ImportAttempt other) throws IOException {
        ImportManifest now = read(other);
        return now.ended() ? OptionalLong.empty() : OptionalLong.of(now.beat());
    }

    private void beat() {
        try {
            confirm();
            update(UnaryOperator.identity());
        } catch (IOException | SetupException e) {
            LOG.debug("the manifest was not renewed: {}", e.getMessage());
        }
    }
}
