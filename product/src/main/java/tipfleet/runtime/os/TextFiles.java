package tipfleet.runtime.os;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Text files that people write. */
public final class TextFiles {
    /** What a byte that is not UTF-8 reads as. It does no harm in a comment, and a reader refuses it anywhere else. */
    public static final char UNREADABLE = '\uFFFD';

    private TextFiles() {}

    /** The lines of a file in UTF-8, or in UTF-16 with a byte order mark, as Windows tools save it. */
    public static List<String> lines(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        boolean utf16 = bytes.length > 0 && (bytes[0] == (byte) 0xFF || bytes[0] == (byte) 0xFE);
        return new String(bytes, utf16 ? UTF_16 : UTF_8)
                .replaceFirst("^\uFEFF", "")
                .lines()
                .toList();
    }
}
