package tipfleet.storage.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * An object in the archive that tells every replica what a {@link RunAudit} or a backup has found bad there. It proves nothing: replicas
 * look for themselves.
 *
 * @param lines {@code RUN} for an incomplete run, {@code RUN.PART} for a damaged part, and a random line that tells two reports apart
 */
public record MissingReport(Set<String> lines) {
    static final MissingReport NONE = new MissingReport(Set.of());

    private static final String KEY = "missing/1/runs";

    public static MissingReport read(ObjectStore archive) throws IOException {
        return ReadBack.attempt(archive, KEY, ArchivedRuns.TIMEOUT)
                .map(content ->
                        new MissingReport(new String(content, UTF_8).lines().collect(Collectors.toSet())))
                .orElse(NONE);
    }

    public void write(ObjectStore archive) throws IOException {
        archive.put(KEY, String.join("\n", lines).getBytes(UTF_8), ArchivedRuns.TIMEOUT);
    }

    static void delete(ObjectStore archive) throws IOException {
        archive.delete(KEY, ArchivedRuns.TIMEOUT);
    }

    MissingReport withIncomplete(Collection<SortedRun> runs) {
        return with(runs.stream().map(SortedRun::name));
    }

    public MissingReport withDamaged(Collection<Part> parts) {
        return with(parts.stream().map(MissingReport::line));
    }

    boolean names(SortedRun run) {
        return lines.contains(run.name());
    }

    List<SortedRun> incompleteRuns(Catalog sealed) {
        return sealed.runs().stream().map(SizedRun::run).filter(this::names).toList();
    }

    public List<Part> damagedParts(Catalog sealed) {
        Set<String> runs = lines.stream()
                .filter(line -> line.contains("."))
                .map(line -> line.substring(0, line.indexOf('.')))
                .collect(Collectors.toSet());
        return sealed.runs().stream()
                .map(SizedRun::run)
                .filter(run -> runs.contains(run.name()))
                .flatMap(SortedRun::parts)
                .filter(part -> lines.contains(line(part)))
                .toList();
    }

    private MissingReport with(Stream<String> more) {
        return new MissingReport(
                Stream.of(lines.stream(), more, Stream.of(UUID.randomUUID().toString()))
                        .flatMap(each -> each)
                        .collect(Collectors.toSet()));
    }

    private static String line(Part part) {
        return part.run().name() + "." + part.index();
    }
}
