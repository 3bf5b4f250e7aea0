package tipfleet.serving.link;

import static tipfleet.serving.answer.Recipient.PIECE_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.FairBudget;
import tipfleet.serving.answer.Loops;

/**
 * The bodies of over one piece that are leaving or reaching one end of a link, whose event loop owns it. They take turns by the piece, and
 * each piece goes once the socket has taken the last. So a huge body holds up neither small frames nor other large bodies.
 */
final class LargeBodies {
    private record Leaving(InetAddress client, ByteBuffer body) {}

    private record Arriving(InetAddress client, ByteBuffer body, Consumer<ByteBuffer> whole) {}

    private final LinkEnd end;
    private final FairBudget bytes;

    /** In the order of their turns. */
    private final SequencedMap<Integer, Leaving> leaving = new LinkedHashMap<>();

    private final Map<Integer, Arriving> arriving = new HashMap<>();
    private boolean pieceDue;

    LargeBodies(LinkEnd end, FairBudget bytes) {
        this.end = end;
        this.bytes = bytes;
    }

    /** Returns false if there is no room. The first piece follows the frames that the caller adds now. */
    boolean trySend(int id, InetAddress client, ByteBuffer body) {
        if (!bytes.tryTake(client, body.remaining())) {
            return false;
        }
        release(leaving.put(id, new Leaving(client, body.slice())));
        schedulePiece();
        return true;
    }

    void stopSending(int id) {
        if (!leaving.isEmpty()) {
            release(leaving.remove(id));
        }
    }

    /** Returns false if there is no room. */
    boolean tryReceive(int id, InetAddress client, int length, Consumer<ByteBuffer> whole) {
        if (length <= PIECE_BYTES || arriving.containsKey(id)) {
            throw new CorruptedFrameException("pieces for a body of " + length + " bytes");
        }
        if (!bytes.tryTake(client, length)) {
            return false;
        }
        arriving.put(id, new Arriving(client, ByteBuffer.allocate(length), whole));
        return true;
    }

    void receivedPiece(int id, ByteBuf piece) {
        Arriving next = arriving.get(id);
        if (next != null && !next.body().put(piece.nioBuffer()).hasRemaining()) {
            stopReceiving(id);
            next.whole().accept(next.body().flip());
        }
    }

    void stopReceiving(int id) {
        Arriving stopped = arriving.isEmpty() ? null : arriving.remove(id);
        if (stopped != null) {
            bytes.add(stopped.client(), -stopped.body().capacity());
        }
    }

    void close() {
        List.copyOf(leaving.keySet()).forEach(this::stopSending);
        List.copyOf(arriving.keySet()).forEach(this::stopReceiving);
    }

    private void release(@Nullable Leaving stopped) {
        if (stopped != null) {
            bytes.add(stopped.client(), -stopped.body().capacity());
        }
    }

    private void schedulePiece() {
        if (!pieceDue && !leaving.isEmpty() && !end.channel.eventLoop().isShuttingDown()) {
            pieceDue = true;
            Loops.afterNextPoll(end.channel.eventLoop(), this::sendPiece);
        }
    }

    private void sendPiece() {
        Map.Entry<Integer, Leaving> next = leaving.pollFirstEntry();
        if (next == null) {
            pieceDue = false;
            return;
        }
        ByteBuffer rest = next.getValue().body();
        int length = Math.min(rest.remaining(), PIECE_BYTES);
        int start = LinkFrames.begin(end.out(), LinkFrames.PIECE);
        LinkFrames.end(end.out().writeInt(next.getKey()).writeBytes(rest.slice(rest.position(), length)), start);
        if (rest.position(rest.position() + length).hasRemaining()) {
            leaving.put(next.getKey(), next.getValue());
        } else {
            release(next.getValue());
        }
        end.write().addListener(_ -> {
            pieceDue = false;
            schedulePiece();
        });
    }
}
