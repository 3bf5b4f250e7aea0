package tipfleet.bulk;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.storage.archive.ArchiveKeys;

/**
 * One process of an import. Its manifest's name says all of this, so a listing shows which attempts have been replaced.
 *
 * @param number above that of every attempt that it saw when it began
 * @param random orders two that began at once
 */
record ImportAttempt(long number, long random, ImportShare share) {
    private static final String MANIFESTS = ArchiveKeys.IMPORT_MANIFESTS.substring(ImportNotes.PREFIX.length());
    private static final Pattern NAME =
            Pattern.compile(MANIFESTS + "(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\d{1,4})-of-(\\d{1,4})");

    /** All that the archive has had, oldest first. */
    static List<ImportAttempt> list(ImportNotes<ImportManifest> manifests) throws IOException {
        return manifests.list(MANIFESTS).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new ImportAttempt(
                        HexFormat.fromHexDigitsToLong(name.group(1)),
                        HexFormat.fromHexDigitsToLong(name.group(2)),
                        ImportShare.parse(name.group(3) + "/" + name.group(4))))
                .toList();
    }

    static ImportAttempt after(List<ImportAttempt> all, ImportShare share) {
        return new ImportAttempt(all.isEmpty() ? 1 : all.getLast().number + 1, new SecureRandom().nextLong(), share);
    }

    /** The one that has that share now. */
    static Optional<ImportAttempt> holder(List<ImportAttempt> all, ImportShare share) {
        return all.reversed().stream()
                .filter(each -> each.share.excludes(share))
                .findFirst()
                .filter(newest -> newest.share.equals(share));
    }

    boolean holdsItsShare(List<ImportAttempt> all) {
        return holder(all, share).equals(Optional.of(this));
    }

    String name() {
        return "%016x-%016x-%s-of-%s".formatted(number, random, share.number(), share.machines());
    }

    String manifestName() {
        return MANIFESTS + name();
    }
}
