package tipfleet.serving.http;

import io.netty.channel.ChannelConfig;
import java.util.ArrayDeque;
import tipfleet.serving.api.Route;

/** One connection's requests that wait for an answer, oldest first. It stops the socket being read while it is full. */
final class Inbox {
    /** With this many requests waiting, the socket is not read. */
    static final int MAX_PIPELINED = 64;

    private final ChannelConfig socket;
    private final RequestDecoder decoder;
    private final ArrayDeque<Request> queue = new ArrayDeque<>(4);
    private int queuedBytes;
    private boolean ending;

    Inbox(ChannelConfig socket, RequestDecoder decoder) {
        this.socket = socket;
        this.decoder = decoder;
    }

    void add(Request request) {
        queue.add(request);
        queuedBytes += request.weightBytes();
        ending |= request.last();
        if (queue.size() == MAX_PIPELINED) {
            socket.setAutoRead(false);
        }
    }

    boolean nextIsGated() {
        return !queue.isEmpty() && queue.element().route() instanceof Route.Gated;
    }

    Request take() {
        Request request = queue.remove();
        queuedBytes -= request.weightBytes();
        return request;
    }

    /** Undoes {@link #take}. */
    void putBack(Request request) {
        queue.addFirst(request);
        queuedBytes += request.weightBytes();
    }

    void resumeIfRoom() {
        if (queue.size() < MAX_PIPELINED / 2 && !socket.isAutoRead()) {
            socket.setAutoRead(true);
        }
    }

    /** Discards the unfinished request and all later input. The newest request that waits becomes the last. */
    void seal() {
        ending = true;
        decoder.stop();
        if (!queue.isEmpty()) {
            queue.add(queue.removeLast().asLast());
        }
    }

    void clear() {
        queue.clear();
        queuedBytes = 0;
    }

    /** Whether the client's last request has arrived. */
    boolean isEnding() {
        return ending;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    int size() {
        return queue.size();
    }

    /** Whether part of a request has arrived and the rest has not. */
    boolean midRequest() {
        return decoder.midRequest();
    }

    int heldBytes() {
        return queuedBytes + decoder.heldBytes();
    }
}
