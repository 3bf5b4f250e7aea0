package tipfleet.serving.websocket;

import java.net.InetAddress;
import tipfleet.runtime.net.FairBudget;

/** The memory that one WebSocket's unanswered messages take of what the port's sockets share. Its event loop owns it. */
final class MessageRoom {
    /** The objects of a queued message. */
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    private final FairBudget shared;
    private final InetAddress client;
    private long takenBytes;

    MessageRoom(FairBudget shared, InetAddress client) {
        this.shared = shared;
        this.client = client;
    }

    long takenBytes() {
        return takenBytes;
    }

    boolean tryTake(byte[] message) {
        if (!shared.tryTake(client, beyondFree(takenBytes + weight(message)) - beyondFree(takenBytes))) {
            return false;
        }
        takenBytes += weight(message);
        return true;
    }

    void release(byte[] message) {
        releaseBytes(weight(message));
    }

    void releaseAll() {
        releaseBytes(takenBytes);
    }

    private void releaseBytes(long weight) {
        // Closing gives back the room of all of them.
        long left = Math.max(0, takenBytes - weight);
        if (takenBytes > SocketMemory.FREE_MESSAGE_BYTES) {
            shared.add(client, beyondFree(left) - beyondFree(takenBytes));
        }
        takenBytes = left;
    }

    private static int weight(byte[] message) {
        return message.length + MESSAGE_OVERHEAD_BYTES;
    }

    private static long beyondFree(long bytes) {
        return Math.max(0, bytes - SocketMemory.FREE_MESSAGE_BYTES);
    }
}
