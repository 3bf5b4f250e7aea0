package tipfleet.serving.http;

import java.net.InetAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.usage.Bill;

/** One request's place in its connection's order of responses. Its event loop owns it. */
final class PendingRequest implements Recipient {
    final ParsedRequest request;
    final long arrivedNanos;

    /** Whether the connection ends after the response. */
    boolean last;

    /** Whether nothing of the same client's was ahead of it, so that any wait since it arrived is the server's doing. */
    boolean first;

    /** Writes the response, once there is one. */
    @Nullable
    Consumer<ResponseWriter> response;

    /** The memory that the response takes while it waits for earlier ones, unless that is reserved. */
    int responseBytes;

    /** What its answer has of the connection's {@link AnswerRoom}. */
    int reservedBytes;

    /** Set once its call has begun, if anyone needs its figures. */
    @Nullable
    Bill bill;

    /** Set by the first turn of a stream that watches accounts. If that turn is given up, so is this, since it has moved on. */
    @Nullable
    Watch watch;

    /** The next in its {@link RequestQueue}. */
    @Nullable
    PendingRequest next;

    private final ClientConnection connection;
    private volatile boolean waiting = true;

    PendingRequest(ClientConnection connection, ParsedRequest request, long arrivedNanos) {
        this.connection = connection;
        this.request = request;
        this.arrivedNanos = arrivedNanos;
        last = request.last();
    }

    @Override
    public boolean isWaiting() {
        return waiting;
    }

    InetAddress client() {
        return (bill != null ? bill.client() : connection.clientOf(request.sender())).share();
    }

    boolean isFromProxy() {
        return connection.isProxy;
    }

    /** Ask when its call begins. */
    CallDeadline deadline() {
        return first ? CallDeadline.since(arrivedNanos) : CallDeadline.fromNow();
    }

    @Override
    public void answered(@Nullable TipName tip, Answer answer) {
        if (connection.withholds(this, tip)) {
            refused(connection.lostRefusal());
            return;
        }
        boolean large = answer.body().remaining() > PIECE_BYTES;
        // One that names no block may have sent a transaction. It is never refused, and with no room counts as small
        // ones do.
        if (waiting && large && !connection.tryReserve(this, answer.body().remaining()) && tip != null) {
            refused(Refusals.NO_ROOM);
        } else if (waiting) {
            boolean kept = large || connection.sendsAtOnce(this);
            Outgoing plain = Outgoing.of(request.route(), tip, kept ? answer : answer.copy());
            if (bill != null) {
                bill.answered(plain.status(), plain.bytes());
            }
            connection.encode(this, plain, this::send);
        }
    }

    @Override
    public void refused(Refused refused) {
        goesUnanswered(refused.code());
        respond(0, out -> connection.writeRefusal(this, refused));
    }

    private void send(Outgoing answer) {
        respond(reservedBytes > 0 ? 0 : answer.bytes().remaining(), out -> connection.writeAnswer(this, answer));
    }

    void respond(int bytes, Consumer<ResponseWriter> write) {
        if (waiting) {
            waiting = false;
            response = write;
            responseBytes = bytes;
            connection.responded(this);
        }
    }

    void cancel() {
        goesUnanswered("cancelled");
        giveUp();
    }

    private void giveUp() {
        waiting = false;
        if (watch != null) {
            watch.close();
        }
    }

    private void goesUnanswered(String why) {
        if (waiting && bill != null) {
            bill.unanswered(why);
        }
    }

    /** Cancels it, and gives the same request to begin afresh. */
    PendingRequest restarted() {
        giveUp();
        PendingRequest again = new PendingRequest(connection, request, arrivedNanos);
        again.last = last;
        again.bill = bill;
        return again;
    }
}
