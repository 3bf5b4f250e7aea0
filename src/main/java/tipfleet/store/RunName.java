package tipfleet.store;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names the run that indexes the settled entries from one sequence up to, but not including, another. */
record RunName(long from, long to) {
    private static final Pattern INDEX_FILE = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})\\.index");

    static @Nullable RunName ofIndexFile(String name) {
        Matcher parts = INDEX_FILE.matcher(name);
        return parts.matches() ? new RunName(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))) : null;
    }

    String dataFile() {
        return from + "-" + to + ".data";
    }

    String indexFile() {
        return from + "-" + to + ".index";
    }
}
