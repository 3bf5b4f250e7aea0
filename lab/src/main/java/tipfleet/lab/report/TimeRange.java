package tipfleet.lab.report;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A named part of a run, in seconds from the end of its warm-up: {@code from} is in it and {@code to} is not. */
public record TimeRange(String name, long from, long to) {
    private static final Pattern FORM = Pattern.compile("(.+)=\\s*([0-9]{1,9})s?\\s*-\\s*([0-9]{1,9})s?");

    public TimeRange {
        if (to <= from) {
            throw new IllegalArgumentException("a range must end after it begins");
        }
    }

    public static TimeRange parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("expected NAME=FROM-TO in seconds, such as 'leader killed=60-90'");
        }
        return new TimeRange(parts.group(1).strip(), Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3)));
    }
}
