package tipfleet.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.runtime.os.FleetId;

/**
 * The object that says whose archive a store is.
 *
 * @param level releases that lack this {@link FeatureLevel} refuse the store
 * @param isCopy a backup of a fleet at level 3 made the store, and no restore has claimed it
 */
public record ArchiveMarker(FleetId fleet, int level, boolean isCopy) {
    private static final String TEXT = "tipfleet archive %s\nfleet %s\n%s";
    private static final String COPY = "copy\n";
    private static final Pattern PATTERN = Pattern.compile(
            TEXT.formatted("([1-" + FeatureLevel.SUPPORTED + "])", "([0-9a-f]{16})", "(" + COPY + ")?"));

    /** Nothing if it is damaged, or of a newer release. */
    static Optional<ArchiveMarker> parse(byte[] content) {
        Matcher text = PATTERN.matcher(new String(content, UTF_8));
        return text.matches()
                ? Optional.of(new ArchiveMarker(
                        FleetId.parse(text.group(2)), Integer.parseInt(text.group(1)), text.group(3) != null))
                : Optional.empty();
    }

    /** Whether a fleet at level 3 may use the store as its archive. */
    public boolean isClaimed() {
        return level >= FeatureLevel.THREE && !isCopy;
    }

    byte[] content() {
        return TEXT.formatted(level, fleet, isCopy ? COPY : "").getBytes(UTF_8);
    }
}
