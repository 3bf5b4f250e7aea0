package tipfleet.bulk;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.bulk.ImportManifest.Stage;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.Heartbeat;

/** The machines of an import, as one of them sees them. They meet through their manifests and notes. One thread owns it. */
final class ImportTeam {
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(200);

    private record Member(ImportAttempt attempt, ImportManifest manifest) {}

    private final ImportClaim claim;
    private final ImportShare share;
    private final ImportProgress progress;

    /** The inputs of the last import that this share took part in, if it saw that succeed. This process then belongs to a new one. */
    private final @Nullable Hash lastSuccess;

    private final List<Member> members = new ArrayList<>();

    /** As of the last look. */
    private List<ImportAttempt> attempts = List.of();

    /** Waits until every machine has loaded its inputs. */
    ImportTeam(ImportClaim claim, Hash ownInputs, ImportProgress progress) throws IOException {
        this.claim = claim;
        this.progress = progress;
        share = claim.attempt.share();
        lastSuccess = lastSuccess(claim);

        claim.update(own -> own.loaded(ownInputs, null));
        while (!findMembers()) {
            waitFor(members.size() + 1);
        }
        claim.update(own -> own.loaded(ownInputs, allInputs()));
    }

    /** The digest of each machine's inputs. */
    List<Hash> inputs() {
        return members.stream()
                .map(member -> Objects.requireNonNull(member.manifest().inputs()))
                .toList();
    }

    /** Changes whenever the number of machines does, since the others may have deleted runs that these machines' notes name. */
    long formation() throws IOException {
        return claim.confirm().stream()
                .filter(each -> each.share().machines() != share.machines())
                .mapToLong(ImportAttempt::number)
                .max()
                .orElse(0);
    }

    /** Waits until every machine has come that far with the same inputs. */
    void meetAt(Stage stage) throws IOException {
        claim.update(own -> own.at(stage));
        Hash all = allInputs();
        var _ = fromEach(machine -> Optional.of(present(members.get(machine - 1)))
                .filter(manifest -> manifest.hasReached(stage) && all.equals(manifest.allInputs())));
    }

    /** Every machine's note of that step, in order, once each has written it. */
    <T> List<T> gather(ImportNotes<T> notes, String step) throws IOException {
        return fromEach(machine -> notes.read(share.ofMachine(machine).noteName(step)));
    }

    private <T> List<T> fromEach(Parallel.Call<Integer, Optional<T>> look) throws IOException {
        List<T> all = new ArrayList<>();
        attempts = claim.confirm();
        while (all.size() < share.machines()) {
            Optional<T> found = look.with(all.size() + 1);
            if (found.isPresent()) {
                all.add(found.get());
            } else {
                requireSameInputs();
                waitFor(all.size() + 1);
                attempts = claim.confirm();
            }
        }
        return all;
    }

    private void requireSameInputs() throws IOException {
        for (Member member : members) {
            ImportShare other = member.attempt().share();
            Hash now = member.attempt().holdsItsShare(attempts)
                    ? null
                    : present(member).inputs();
            if (now != null && !now.equals(member.manifest().inputs())) {
                throw new IOException("share " + other + " has begun again with other inputs; run this share again");
            }
        }
    }

    /** That of the process which has that machine's share now. One that has finished may be in its next import already. */
    private ImportManifest present(Member member) throws IOException {
        ImportAttempt met = member.attempt();
        ImportAttempt holder = ImportAttempt.holder(attempts, met.share()).orElse(met);
        ImportManifest manifest = claim.read(met);
        return holder.equals(met) || manifest.hasReached(Stage.FINISHED) ? manifest : claim.read(holder);
    }

    /**
     * Leaves in {@link #members} those before the first that is missing. A process that has given no sign of life since this one began
     * may have been stopped for a correction. It counts only if it has published these very inputs, and this share's last process missed
     * that end.
     */
    private boolean findMembers() throws IOException {
        attempts = claim.confirm();
        members.clear();
        while (members.size() < share.machines()) {
            Optional<ImportAttempt> holder = ImportAttempt.holder(attempts, share.ofMachine(members.size() + 1));
            ImportManifest manifest = holder.isEmpty() ? ImportManifest.NEW : claim.read(holder.get());
            if (manifest.inputs() == null || isOfLastImport(holder.orElseThrow())) {
                return false;
            }
            members.add(new Member(holder.orElseThrow(), manifest));
        }
        Hash all = allInputs();
        members.retainAll(members.stream()
                .takeWhile(member -> member.manifest().hasReached(Stage.FINISHED)
                        ? all.equals(member.manifest().allInputs())
                        : !member.manifest().equals(claim.before.get(member.attempt())))
                .toList());
        return members.size() == share.machines();
    }

    private boolean isOfLastImport(ImportAttempt other) {
        ImportManifest before = claim.before.getOrDefault(other, ImportManifest.NEW);
        return before.hasReached(Stage.INDEXED) && Objects.equals(before.allInputs(), lastSuccess);
    }

    private static @Nullable Hash lastSuccess(ImportClaim claim) throws IOException {
        for (ImportAttempt earlier : claim.confirm().reversed()) {
            ImportManifest manifest =
                    earlier.share().equals(claim.attempt.share()) ? claim.read(earlier) : ImportManifest.NEW;
            if (manifest.allInputs() != null) {
                return manifest.hasReached(Stage.FINISHED) ? manifest.allInputs() : null;
            }
        }
        return null;
    }

    private Hash allInputs() {
        return Hash.sha256(inputs().stream().map(Hash::toBytes).toList());
    }

    private void waitFor(int machine) throws IOException {
        progress.doing("waiting for share " + share.ofMachine(machine)
                + (lastSuccess != null && members.size() < share.machines()
                        ? " to begin a new import, since the last one succeeded"
                        : ""));
        Heartbeat.rest(LOOK_INTERVAL);
    }
}
