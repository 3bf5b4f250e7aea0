package tipfleet.serving.websocket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import tipfleet.serving.http.Wire;

/** A WebSocket client's side of a {@link Wire}. */
public final class ClientFrames {
    public static final int TEXT = 0x81;
    private static final byte PING = (byte) 0x89;
    private static final byte PONG = (byte) 0x8a;

    private ClientFrames() {}

    /** That of the next frame which is no ping or pong. */
    public static byte[] nextPayload(Wire socket) throws IOException {
        byte[] head = socket.bytes(2);
        byte[] payload = socket.bytes(
                switch (head[1]) {
                    case 126 -> ByteBuffer.wrap(socket.bytes(2)).getChar();
                    case 127 -> (int) ByteBuffer.wrap(socket.bytes(8)).getLong();
                    default -> head[1];
                });
        return head[0] == PING || head[0] == PONG ? nextPayload(socket) : payload;
    }

    /** A client's frame, with a mask of zeros. */
    public static String frame(int kind, String payload) {
        ByteBuffer head = ByteBuffer.allocate(14).put((byte) kind);
        if (payload.length() < 126) {
            head.put((byte) (0x80 | payload.length()));
        } else if (payload.length() <= Character.MAX_VALUE) {
            head.put((byte) 0xfe).putChar((char) payload.length());
        } else {
            head.put((byte) 0xff).putLong(payload.length());
        }
        return ISO_8859_1.decode(head.putInt(0).flip()) + payload;
    }
}
