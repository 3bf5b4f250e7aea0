package tipfleet.protocol.chain;

import java.util.regex.Pattern;

/** A host and port. */
public record Endpoint(String host, int port) {
    private static final Pattern PORT = Pattern.compile("[0-9]{1,5}");

    public Endpoint {
        if (host.isBlank() || port < 0 || port > 65_535) {
            throw new IllegalArgumentException("expected a host, and a port up to 65535");
        }
    }

    /** Parses {@code HOST:PORT}, with brackets around an IPv6 host. */
    public static Endpoint parse(String text) {
        String trimmed = text.strip();
        int colon = trimmed.lastIndexOf(':');
        if (colon < 1 || !PORT.matcher(trimmed.substring(colon + 1)).matches()) {
            throw new IllegalArgumentException("expected HOST:PORT");
        }
        boolean bracketed = trimmed.startsWith("[") && trimmed.charAt(colon - 1) == ']';
        String host = bracketed ? trimmed.substring(1, colon - 1) : trimmed.substring(0, colon);
        return new Endpoint(host, Integer.parseInt(trimmed.substring(colon + 1)));
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
