package tipfleet.storage.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Locale;
import java.util.Random;

/** Passes TCP on to a server of the test's own, and spoils it where a run of {@link #MARK} goes by. */
final class FaultyProxy implements AutoCloseable {
    static final String MARK = "xxxxxxxxxxxxxxxx";

    enum Fault {
        NONE,
        DAMAGE_UPLOAD,
        DAMAGE_ANSWER,
        CUT_ANSWER,
        /** Answers an upload as MinIO does when its disk is full. */
        FULL,
        /** Refuses a request for a key with the mark, as a store does that throttles one prefix. */
        THROTTLE,
        /** Answers HEAD as MinIO does for an object whose metadata is damaged on most drives. */
        LOST_METADATA,
        /** Throttles a third of the requests for keys with the mark. */
        THROTTLE_A_THIRD,
        /** Answers as Amazon does for an object that a lifecycle rule has moved to Glacier. */
        COLD_STORAGE,
        NO_CONDITIONAL_WRITES,
        /** Answers one conditional write as Amazon does when it races with another. */
        ONE_CONFLICT,
        /** Gives an object that holds the mark, whatever range is asked for. */
        WHOLE_OBJECT,
        /** These four strike once, as a balancer in front of the store may. */
        ONE_BAD_GATEWAY,
        ONE_GATEWAY_TIMEOUT,
        ONE_CUT_ANSWER,
        ONE_LOST_REQUEST,
        /** Takes a request and all that follows it on that connection, and passes nothing on. */
        ONE_UNANSWERED_CONNECTION
    }

    private static final String FULL_BODY = "<Error><Code>XMinioStorageFull</Code><Message>Storage backend has"
            + " reached its minimum free drive threshold.</Message></Error>";

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Random random = new Random(1);
    volatile Fault fault = Fault.NONE;

    FaultyProxy(URI server) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket upstream = new Socket(server.getHost(), server.getPort());
                    Thread.startVirtualThread(() -> pass(client, upstream, true));
                    Thread.startVirtualThread(() -> pass(upstream, client, false));
                }
            } catch (IOException e) {
                // Closed.
            }
        });
    }

    URI endpoint() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private static void refuse(Socket client, String status, String body) throws IOException {
        String head = "HTTP/1.1 " + status + "\r\nConnection: close\r\nContent-Length: " + body.length();
        client.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(ISO_8859_1));
    }

    private void pass(Socket from, Socket to, boolean upload) {
        try (from;
                to) {
            InputStream in = from.getInputStream();
            byte[] buffer = new byte[1 << 16];
            for (int count = in.read(buffer); count > 0; count = in.read(buffer)) {
                String text = new String(buffer, 0, count, ISO_8859_1);
                int mark = text.indexOf(MARK);
                boolean isConditional = text.toLowerCase(Locale.ROOT).contains("if-none-match");
                Fault now = mark < 0 ? Fault.NONE : fault;
                if (now == (upload ? Fault.DAMAGE_UPLOAD : Fault.DAMAGE_ANSWER)) {
                    buffer[mark] ^= 1;
                } else if (now == Fault.ONE_LOST_REQUEST && upload) {
                    fault = Fault.NONE;
                    continue;
                } else if (now == Fault.ONE_UNANSWERED_CONNECTION && upload) {
                    fault = Fault.NONE;
                    in.transferTo(OutputStream.nullOutputStream());
                    return;
                } else if ((now == Fault.ONE_BAD_GATEWAY || now == Fault.ONE_GATEWAY_TIMEOUT) && upload) {
                    fault = Fault.NONE;
                    refuse(from, now == Fault.ONE_BAD_GATEWAY ? "502 Bad Gateway" : "504 Gateway Timeout", "<html>");
                    return;
                } else if ((now == Fault.CUT_ANSWER || now == Fault.ONE_CUT_ANSWER) && !upload) {
                    fault = now == Fault.CUT_ANSWER ? now : Fault.NONE;
                    to.getOutputStream().write(buffer, 0, mark + 1);
                    return;
                } else if (now == Fault.FULL && upload) {
                    refuse(from, "507 Insufficient Storage", FULL_BODY);
                    return;
                } else if (now == Fault.LOST_METADATA && upload) {
                    refuse(from, "503 Service Unavailable\r\nX-Minio-Error-Code: SlowDownRead", "");
                    return;
                } else if (now == Fault.COLD_STORAGE && upload) {
                    refuse(from, "403 Forbidden", "<Error><Code>InvalidObjectState</Code></Error>");
                    return;
                } else if (now == Fault.ONE_CONFLICT && isConditional) {
                    fault = Fault.NONE;
                    refuse(from, "409 Conflict", "<Error><Code>ConditionalRequestConflict</Code></Error>");
                    return;
                } else if (now == Fault.WHOLE_OBJECT && upload) {
                    refuse(from, "200 OK", MARK);
                    return;
                } else if (now == Fault.NO_CONDITIONAL_WRITES && isConditional) {
                    refuse(from, "501 Not Implemented", "<Error><Code>NotImplemented</Code></Error>");
                    return;
                } else if (upload
                        && (now == Fault.THROTTLE || (now == Fault.THROTTLE_A_THIRD && random.nextInt(3) == 0))) {
                    refuse(from, "503 Slow Down", "<Error><Code>SlowDown</Code></Error>");
                    return;
                }
                to.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException e) {
            // Either end hung up.
        }
    }
}
