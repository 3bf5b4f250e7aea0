package tipfleet.lab.bench;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/** How far some nodes' counters have risen, in all, since this was made. */
final class MetricsSince {
    private final List<URI> nodes;
    private final String before;

    MetricsSince(List<URI> nodes) throws IOException {
        this.nodes = nodes;
        before = scrape();
    }

    double atStart(String series) {
        return sum(before, Pattern.quote(series));
    }

    double rise(String series) throws IOException {
        return riseOfAll(Pattern.quote(series));
    }

    /** Of every series that the regular expression matches. */
    double riseOfAll(String series) throws IOException {
        return sum(scrape(), series) - sum(before, series);
    }

    private String scrape() throws IOException {
        var text = new StringBuilder();
        for (URI node : nodes) {
            try (InputStream body = node.resolve("/metrics").toURL().openStream()) {
                text.append(new String(body.readAllBytes(), StandardCharsets.UTF_8));
            }
        }
        return text.toString();
    }

    /** Not a number if no node has that series. */
    private static double sum(String text, String series) {
        return text.lines()
                .filter(line -> line.matches(series + " \\S+"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }
}
