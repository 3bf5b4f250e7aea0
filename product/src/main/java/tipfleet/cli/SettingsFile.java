package tipfleet.cli;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.runtime.os.TextFiles;

/**
 * The syntax of a settings file: {@code name=value} lines, where a colon or a space may stand for the equals sign. A
 * {@code #} begins a comment at the start of a line or after a space. Quotes keep spaces and {@code #} in a value. A
 * backslash at the end of a line continues it, and anywhere else is an ordinary character.
 */
final class SettingsFile {
    /** A line below this one may replace a line above it. */
    static final String OWN_SETTINGS = "# `tipfleet init` rewrites the lines above, and keeps those below.";

    private static final Pattern COMMENT = Pattern.compile("[\\h]*([#!;].*)?");
    private static final Pattern SETTING =
            Pattern.compile("\\h*(?:--)?(?<name>[A-Za-z][A-Za-z0-9_-]*)(?:\\h*[=:]|\\h|$)(?<rest>.*)");
    private static final Pattern QUOTED = Pattern.compile("\\h*(?<quote>[\"'])(?<value>.*?)\\k<quote>\\h*(#.*)?");
    private static final Pattern BARE = Pattern.compile("(?<value>.*?)(\\h#.*)?");

    private SettingsFile() {}

    /** Throws {@link IllegalArgumentException} with the number of a line that is wrong, and never with its value. */
    static Map<String, String> parse(List<String> lines) {
        Map<String, String> settings = new LinkedHashMap<>();
        Set<String> named = new HashSet<>();
        for (int index = 0; index < lines.size(); index++) {
            String place = "line " + (index + 1);
            String line = lines.get(index);
            if (line.strip().equals(OWN_SETTINGS)) {
                named.clear();
            }
            if (COMMENT.matcher(line).matches()) {
                continue;
            }
            while (line.endsWith("\\") && !line.contains(" #") && index + 1 < lines.size()) {
                line = line.substring(0, line.length() - 1) + lines.get(++index).stripLeading();
            }
            Matcher setting = SETTING.matcher(line);
            if (!setting.matches()) {
                throw new IllegalArgumentException(place + " is not of the form name=value, in UTF-8");
            }
            String name = setting.group("name").toLowerCase(Locale.ROOT).replace('_', '-');
            settings.put(name, value(setting.group("rest"), place));
            if (!named.add(name)) {
                throw new IllegalArgumentException(place + " sets '" + name + "' a second time");
            }
        }
        return settings;
    }

    private static String value(String text, String place) {
        Matcher quoted = QUOTED.matcher(text);
        Matcher bare = BARE.matcher(text);
        String value;
        if (quoted.matches()) {
            value = quoted.group("value");
        } else if (bare.matches() && !text.matches("\\h*[\"'\u2018\u201C].*")) {
            value = bare.group("value").replaceAll("^\\h+|\\h+$", "");
        } else {
            throw new IllegalArgumentException(
                    place + " needs a pair of straight quotes around the whole value, or none");
        }
        if (value.indexOf(TextFiles.UNREADABLE) >= 0) {
            throw new IllegalArgumentException(place + " is not in UTF-8");
        }
        return value;
    }
}
