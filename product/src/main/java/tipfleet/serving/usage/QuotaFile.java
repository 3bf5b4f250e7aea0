package tipfleet.serving.usage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.runtime.os.SetupException;

/** The file that {@code --quotas} names. Each line has a client's name and its cost a second, as in {@code alice 100}. */
public final class QuotaFile {
    /** The name that stands for each client that no line names. */
    static final String OTHERS = "*";

    /** Each name is a label of two metrics. */
    static final int MAX_NAMES = 10_000;

    private static final int MAX_BYTES = 2 << 20;

    /** A name has no comma, since that would split it in X-Forwarded-For. */
    private static final Pattern LINE = Pattern.compile("([!-~&&[^,]]{1,64})\\s+([1-9][0-9]{0,7})");

    /** A subnet or a pattern. Taken as a name, it would leave its clients with no limit, and nobody would be told. */
    private static final Pattern GROUP = Pattern.compile("[\\p{XDigit}:.]+/[0-9]+|.+\\*.*|\\*.+");

    private QuotaFile() {}

    /**
     * Returns each name's cost a second.
     *
     * @throws SetupException if anything is wrong with the file
     */
    public static Map<String, Long> read(Path file) {
        List<String> lines = textOf(file).lines().toList();
        Map<String, Long> quotas = new HashMap<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).split("#", 2)[0].strip();
            if (line.isEmpty()) {
                continue;
            }
            Matcher words = LINE.matcher(line);
            if (!words.matches()) {
                throw new SetupException(
                        file + ", line " + (i + 1) + ": expected a name and its cost a second, as in \"alice 100\"."
                                + " A name has up to 64 ASCII characters and no comma, and a cost is from 1 to 99999999");
            }
            if (GROUP.matcher(words.group(1)).matches()) {
                throw new SetupException(file + ", line " + (i + 1) + ": " + words.group(1)
                        + " would match no client. Name each address or client by itself, or all others as *");
            }
            if (quotas.put(Client.named(words.group(1)).name(), Long.valueOf(words.group(2))) != null) {
                throw new SetupException(file + ", line " + (i + 1) + ": " + words.group(1) + " is named twice");
            }
        }
        // An editor may leave the file empty for a moment, which must not lift every quota.
        if (quotas.isEmpty() || quotas.size() > MAX_NAMES) {
            throw new SetupException(file + " must name from 1 to " + MAX_NAMES + " clients, not " + quotas.size());
        }
        return quotas;
    }

    private static String textOf(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(MAX_BYTES + 1);
            if (bytes.length > MAX_BYTES) {
                throw new SetupException(file + " is over the limit of " + MAX_BYTES + " bytes");
            }
            return new String(bytes, StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new SetupException(
                    "cannot read the quotas in " + file + ": " + e.getClass().getSimpleName());
        }
    }
}
