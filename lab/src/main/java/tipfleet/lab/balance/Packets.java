package tipfleet.lab.balance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The buffers through which all of a loop's connections send and receive, and which therefore stay in the processor's cache. */
final class Packets {
    private static final int MOST_BYTES = 64 << 10;

    private final ByteBuffer direct = ByteBuffer.allocateDirect(MOST_BYTES);
    private final ByteBuf received = Unpooled.buffer(MOST_BYTES);
    private final ByteBuf request = Unpooled.buffer();

    /** The exchange's request, which is valid until the next call. */
    ByteBuf requestOf(Exchange exchange) {
        exchange.writeRequest(request.clear());
        return request;
    }

    /** Takes from the bytes as many as the socket has room for. */
    void send(Socket socket, ByteBuf bytes) throws IOException {
        int length = Math.min(bytes.readableBytes(), MOST_BYTES);
        direct.put(0, bytes.array(), bytes.arrayOffset() + bytes.readerIndex(), length);
        bytes.skipBytes(socket.send(direct, 0, length));
    }

    /** Whatever has arrived, which is valid until the next call. */
    ByteBuf receive(Socket socket) throws IOException {
        int length = socket.recv(direct, 0, MOST_BYTES);
        if (length < 0) {
            throw new IOException("the server has closed the connection");
        }
        direct.get(0, received.array(), received.arrayOffset(), length);
        return received.setIndex(0, length);
    }
}
