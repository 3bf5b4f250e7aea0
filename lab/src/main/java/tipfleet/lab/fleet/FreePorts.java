package tipfleet.lab.fleet;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import tipfleet.runtime.os.SetupException;

/**
 * Finds ports that nothing listens on, and that no other caller on this machine will be given while this process lives.
 *
 * <p>A port is also silent before its node has started, and while that node is down. So each one is claimed by binding
 * the UDP port of the same number, which leaves the TCP port to the node, and which the kernel frees when we end.
 */
public final class FreePorts {
    // Below 32768, where Linux takes the ports of outgoing connections from.
    private static final int LOWEST = 20_000;
    private static final int HIGHEST = 32_768;
    private static final int TRIES = 100;

    /** Keeps the sockets from being collected, which would close them. */
    private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

    private FreePorts() {}

    /** The first of {@code count} free loopback ports in a row. */
    public static synchronized int findRange(int count) {
        for (int tried = 0; tried < TRIES; tried++) {
            int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count);
            if (claim(first, count)) {
                return first;
            }
        }
        throw new SetupException("found no " + count + " free ports in a row");
    }

    static boolean isFree(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(host, port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** The claim comes before the probe, which binds: probing another's port could keep its node from starting. */
    static synchronized boolean claim(int first, int count) {
        List<DatagramSocket> sockets = new ArrayList<>();
        boolean free;
        try {
            for (int port = first; port < first + count; port++) {
                sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
            free = IntStream.range(first, first + count).allMatch(port -> isFree("127.0.0.1", port));
        } catch (SocketException claimedByAnother) {
            free = false;
        }
        if (free) {
            CLAIMS.addAll(sockets);
        } else {
            sockets.forEach(DatagramSocket::close);
        }
        return free;
    }
}
