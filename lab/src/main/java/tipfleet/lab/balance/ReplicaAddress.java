package tipfleet.lab.balance;

import java.net.InetSocketAddress;
import java.net.URI;
import tipfleet.runtime.os.SetupException;

/** A replica's URL with its host looked up, which an event loop must not wait for. */
public record ReplicaAddress(URI url, InetSocketAddress socket) {
    private static final int HTTP_PORT = 80;

    public static ReplicaAddress resolve(URI url) {
        var socket = new InetSocketAddress(url.getHost(), url.getPort() < 0 ? HTTP_PORT : url.getPort());
        if (socket.isUnresolved()) {
            throw new SetupException("the host of " + url + " is unknown");
        }
        return new ReplicaAddress(url, socket);
    }
}
