package tipfleet.lab.balance;

import java.net.InetSocketAddress;
import java.net.URI;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.os.SetupException;

/** A replica's URL with its host looked up, which an event loop must not wait for. */
public record ReplicaAddress(URI url, InetSocketAddress socket) {
    public static ReplicaAddress resolve(URI url) {
        Endpoint endpoint = Hosts.endpoint(url);
        var socket = new InetSocketAddress(endpoint.host(), endpoint.port());
        if (socket.isUnresolved()) {
            throw new SetupException("the host of " + url + " is unknown");
        }
        return new ReplicaAddress(url, socket);
    }
}
