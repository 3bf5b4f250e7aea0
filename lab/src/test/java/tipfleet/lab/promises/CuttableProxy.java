package tipfleet.lab.promises;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Passes TCP connections on to a local port. While it is cut it drops every byte and closes nothing, as a partition does. */
final class CuttableProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile boolean cut;

    CuttableProxy(int target) throws IOException {
        Thread.startVirtualThread(() -> {
            while (!listener.isClosed()) {
                accept(target);
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    void cut() {
        cut = true;
    }

    /** Connections that have lost bytes cannot go on, so their ends must dial again. */
    void heal() throws IOException {
        if (cut) {
            cut = false;
            closeSockets();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        closeSockets();
    }

    private void accept(int target) {
        try {
            Socket near = listener.accept();
            sockets.add(near);
            Socket far = new Socket(InetAddress.getLoopbackAddress(), target);
            sockets.add(far);
            Thread.startVirtualThread(() -> pump(near, far));
            Thread.startVirtualThread(() -> pump(far, near));
        } catch (IOException e) {
            // The proxy has closed, or the target is down. Whoever dialled hears nothing, and dials again.
        }
    }

    private void pump(Socket from, Socket to) {
        try {
            to.setTcpNoDelay(true);
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
                to.getOutputStream().write(buffer, 0, cut ? 0 : length);
            }
            if (!cut) {
                to.close();
            }
        } catch (IOException e) {
            // The other direction has closed the connection.
        }
    }

    private void closeSockets() throws IOException {
        for (Socket socket : List.copyOf(sockets)) {
            sockets.remove(socket);
            socket.close();
        }
    }
}
