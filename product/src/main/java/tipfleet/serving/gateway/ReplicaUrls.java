package tipfleet.serving.gateway;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.TextFiles;

/** Lists of replicas, as people write them. */
public final class ReplicaUrls {
    private ReplicaUrls() {}

    /** Takes {@code http://HOST:PORT}, or just {@code HOST:PORT}. */
    public static URI parse(String text) {
        try {
            var url = new URI((text.contains("://") ? text : "http://" + text).replaceFirst("/$", ""));
            Hosts.endpoint(url);
            if (url.toString().equals("http://" + url.getRawAuthority())) {
                return url;
            }
        } catch (URISyntaxException | IllegalArgumentException e) {
            // Reported below, like any other wrong form.
        }
        throw new IllegalArgumentException("expected http://HOST:PORT");
    }

    /** One URL to a line. Blank lines, and anything after {@code #}, are left out. */
    public static List<URI> read(Path file) throws IOException {
        var urls = new ArrayList<URI>();
        List<String> lines = TextFiles.lines(file);
        for (int i = 0; i < lines.size(); i++) {
            String text = lines.get(i).replaceFirst("#.*", "").strip();
            try {
                if (!text.isEmpty()) {
                    urls.add(parse(text));
                }
            } catch (IllegalArgumentException e) {
                throw new SetupException("line " + (i + 1) + " of " + file + ": " + e.getMessage(), e);
            }
        }
        return urls;
    }

    /** One of {@code count} parts of a fleet, numbered from 0. Neighbours in the list go to different parts. */
    public record Share(int index, int count) {
        public Share {
            if (index < 0 || index >= count) {
                throw new IllegalArgumentException("in a share K/N, K must be from 0 to N-1");
            }
        }

        public static Share parse(String text) {
            if (!text.matches("[0-9]{1,6}/[0-9]{1,6}")) {
                throw new IllegalArgumentException("expected a share K/N, such as 0/4");
            }
            int slash = text.indexOf('/');
            return new Share(Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
        }

        /** A stretch of the list. With every Nth replica, one that left would change all of a gateway's links. */
        public <T> List<T> of(List<T> replicas) {
            return List.copyOf(replicas.subList(boundary(index, replicas), boundary(index + 1, replicas)));
        }

        private int boundary(int part, List<?> replicas) {
            return (int) Math.ceilDiv((long) part * replicas.size(), count);
        }
    }
}
