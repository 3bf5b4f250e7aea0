package tipfleet.serving.http;

import io.netty.channel.ChannelConfig;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.api.Route;

/**
 * One connection's requests that have no response on the wire yet, oldest first. The oldest few have been started. It
 * stops the socket being read while too many have not.
 *
 * <p>The requests themselves form the list. Among hundreds of connections, each further object is a wait for memory.
 */
final class RequestQueue {
    /** This many may be in progress, and with this many more waiting, the socket is not read. */
    static final int MAX_PIPELINED = 64;

    /** Less than the connection's own objects take. So an ordinary request never touches the count that all loops share. */
    private static final int UNCOUNTED_BYTES = 512;

    private final ChannelConfig socket;
    private final RequestDecoder decoder;
    private @Nullable PendingRequest oldest;
    private @Nullable PendingRequest firstWaiting;
    private @Nullable PendingRequest newest;
    private int started;
    private int waiting;
    private boolean paused;
    private int window = MAX_PIPELINED;
    private int heldBytes;
    private boolean ending;

    RequestQueue(ChannelConfig socket, RequestDecoder decoder) {
        this.socket = socket;
        this.decoder = decoder;
    }

    void add(PendingRequest pending) {
        append(pending);
        waiting++;
        heldBytes += pending.request.weightBytes();
        ending |= pending.last;
        if (waiting >= MAX_PIPELINED) {
            paused = true;
            socket.setAutoRead(false);
        }
    }

    /** Null if none may start now. JSON-RPC waits for its turn, since an upstream node must not get a call twice. */
    @Nullable
    PendingRequest startNext() {
        PendingRequest next = firstWaiting;
        if (next == null
                || started
                        >= (next.request.route() instanceof Route.Rpc
                                        || next.request.route() instanceof Route.Translated
                                ? 1
                                : window)) {
            return null;
        }
        firstWaiting = next.next;
        started++;
        waiting--;
        return next;
    }

    /** Counts a response that is ready. */
    void hold(PendingRequest pending) {
        heldBytes += pending.responseBytes;
    }

    /** Removes the oldest request, if it has its response. */
    @Nullable
    PendingRequest takeFinished() {
        PendingRequest first = oldest();
        if (first == null || first.response == null) {
            return null;
        }
        heldBytes -= first.request.weightBytes() + first.responseBytes;
        window = Math.min(window + 1, MAX_PIPELINED);
        started--;
        oldest = first.next;
        newest = oldest == null ? null : newest;
        first.next = null;
        return first;
    }

    /** Gives up all that was started after the oldest, to be done again later, and one at a time at first. */
    void backOff() {
        window = 1;
        if (started <= 1) {
            return;
        }
        PendingRequest rest = Objects.requireNonNull(oldest).next;
        newest = oldest;
        firstWaiting = null;
        for (; rest != null; rest = rest.next) {
            if (started > 1) {
                heldBytes -= rest.responseBytes;
                started--;
                waiting++;
                append(rest.restarted());
            } else {
                append(rest);
            }
        }
    }

    /** The oldest request, if it has been started. */
    @Nullable
    PendingRequest oldest() {
        return started > 0 ? oldest : null;
    }

    void resumeIfRoom() {
        if (paused && waiting < MAX_PIPELINED / 2) {
            paused = false;
            socket.setAutoRead(true);
        }
    }

    /** Discards the unfinished request and all later input. The newest request that is left becomes the last. */
    void seal() {
        ending = true;
        decoder.stop();
        if (newest != null) {
            newest.last = true;
        }
    }

    void cancelAll() {
        for (PendingRequest each = oldest; each != null && started > 0; each = each.next, started--) {
            each.cancel();
        }
        oldest = null;
        firstWaiting = null;
        newest = null;
        waiting = 0;
        heldBytes = 0;
    }

    /** Whether the client's last request has arrived. */
    boolean isEnding() {
        return ending;
    }

    boolean isEmpty() {
        return oldest == null;
    }

    /** Whether part of a request has arrived and the rest has not. */
    boolean midRequest() {
        return decoder.midRequest();
    }

    /** The room of the large answers that have not been written yet. */
    long reservedBytes() {
        long bytes = 0;
        for (PendingRequest each = oldest; each != null; each = each.next) {
            bytes += each.reservedBytes;
        }
        return bytes;
    }

    int heldBytes() {
        return (heldBytes < UNCOUNTED_BYTES ? 0 : heldBytes) + decoder.heldBytes();
    }

    /** Adds one that has not been started. */
    private void append(PendingRequest pending) {
        if (newest == null) {
            oldest = pending;
        } else {
            newest.next = pending;
        }
        newest = pending;
        firstWaiting = firstWaiting == null ? pending : firstWaiting;
    }
}
