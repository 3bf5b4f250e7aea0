package tipfleet.protocol.chain;

/** A host and port. */
public record Endpoint(String host, int port) {
    public Endpoint {
        if (host.isBlank() || port < 0 || port > 65_535) {
            throw new IllegalArgumentException("expected a host, and a port up to 65535");
        }
    }

    /** Parses {@code HOST:PORT}, with brackets around an IPv6 host. */
    public static Endpoint parse(String text) {
        String trimmed = text.strip();
        int colon = trimmed.lastIndexOf(':');
        if (colon < 1 || !trimmed.substring(colon + 1).matches("[0-9]{1,5}")) {
            throw new IllegalArgumentException("expected HOST:PORT");
        }
        String host = trimmed.substring(0, colon).replaceAll("^\\[(.*)]$", "$1");
        return new Endpoint(host, Integer.parseInt(trimmed.substring(colon + 1)));
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
