package tipfleet.fleet;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import tipfleet.node.SetupException;

/** Finds ports that nothing listens on. */
public final class FreePorts {
    // Below 32768, where Linux takes the ports of outgoing connections from.
    private static final int LOWEST = 20_000;
    private static final int HIGHEST = 32_768;
    private static final int TRIES = 100;

    private FreePorts() {}

    /** The first of {@code count} free loopback ports in a row. */
    public static int findRange(int count) {
        return ThreadLocalRandom.current()
                .ints(TRIES, LOWEST, HIGHEST - count)
                .filter(first -> IntStream.range(first, first + count).allMatch(port -> isFree("127.0.0.1", port)))
                .findFirst()
                .orElseThrow(() -> new SetupException("found no " + count + " free ports in a row"));
    }

    static boolean isFree(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(host, port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
