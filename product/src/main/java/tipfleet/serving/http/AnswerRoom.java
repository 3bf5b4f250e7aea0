package tipfleet.serving.http;

import java.net.InetAddress;

/**
 * One connection's part of the memory for large answers. It is taken before an answer's status is sent, so a shortage
 * brings a refusal that the client can retry, and never a body that ends short. Its event loop owns it.
 */
final class AnswerRoom {
    private final PortState port;
    private final InetAddress client;
    private long takenBytes;

    AnswerRoom(PortState port, InetAddress client) {
        this.port = port;
        this.client = client;
    }

    long takenBytes() {
        return takenBytes;
    }

    boolean tryGrowTo(long bytes) {
        if (bytes > takenBytes && !port.largeAnswers.tryTake(client, bytes - takenBytes)) {
            port.lackedRoomNanos = System.nanoTime();
            return false;
        }
        takenBytes = Math.max(takenBytes, bytes);
        return true;
    }

    void shrinkTo(long bytes) {
        if (bytes < takenBytes) {
            port.largeAnswers.add(client, bytes - takenBytes);
            takenBytes = bytes;
        }
    }
}
