package tipfleet.runtime.net;

import tipfleet.protocol.chain.FeatureLevel;

/** Lets tests in other packages play a node of an earlier release. */
public final class OlderNetworks {
    private OlderNetworks() {}

    /** On loopback. Its handshakes say what those of 0.8.0 do. */
    public static Network ofLastRelease(Credentials credentials) {
        return new Network(credentials, "127.0.0.1", "127.0.0.1", null, FeatureLevel.TWO, _ -> {});
    }
}
