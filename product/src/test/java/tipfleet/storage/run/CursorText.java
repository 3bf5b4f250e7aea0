package tipfleet.storage.run;

import java.io.IOException;
import java.util.HexFormat;

/** Spells out a part's entries, so that tests can compare them. */
public final class CursorText {
    private CursorText() {}

    public static String of(Part part, RunCursor entries) throws IOException {
        StringBuilder text = new StringBuilder(part.toString());
        while (entries.next()) {
            text.append("\n%s %s %s"
                    .formatted(
                            HexFormat.of().formatHex(entries.key(part.run().kind())),
                            entries.copy(),
                            entries.lacksBody));
        }
        return text.toString();
    }
}
