package tipfleet.runtime.net;

import tipfleet.protocol.chain.Endpoint;

/** Each node takes three ports in a row, and is known by the first, which is its URL's. */
public final class Ports {
    public static final int PER_NODE = 3;

    private Ports() {}

    /** A coordinator's links, or a replica's peer API. */
    public static int internal(int port) {
        return port + 1;
    }

    public static Endpoint internal(Endpoint node) {
        return new Endpoint(node.host(), internal(node.port()));
    }

    /** Block bytes. */
    public static int relay(int port) {
        return port + 2;
    }
}
