package tipfleet.runtime.net;

import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The open links that have no certificates, each with the secret that its far end proved. Any thread may use it. */
final class ProvedLinks {
    private final Credentials credentials;
    private final Map<Channel, String> open = new ConcurrentHashMap<>();

    ProvedLinks(Credentials credentials) {
        this.credentials = credentials;
    }

    void add(Channel link, String secret) {
        if (TlsChannels.peer(link) == null) {
            // Listed before the check, so that a rotation at this moment meets it in one place or the other.
            open.put(link, secret);
            link.closeFuture().addListener(_ -> open.remove(link));
            retireUnlessAccepted(link, secret);
        }
    }

    void retireDistrusted() {
        open.forEach(this::retireUnlessAccepted);
    }

    private void retireUnlessAccepted(Channel link, String secret) {
        if (!credentials.acceptedSecrets().contains(secret)) {
            TlsChannels.retire(link);
        }
    }
}
