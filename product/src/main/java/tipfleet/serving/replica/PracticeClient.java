package tipfleet.serving.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * One connection of the {@link Rehearsal}. It knows only what this process's own server writes. A real HTTP client would
 * be compiled as well, which takes longer than compiling the server.
 */
final class PracticeClient implements AutoCloseable {
    private static final String LENGTH = "Content-Length: ";
    private static final String END_OF_HEAD = "\r\n\r\n";
    private static final String CURSOR = "\"next\":\"";

    private final InetSocketAddress address;
    private final ByteBuffer buffer = ByteBuffer.allocate(64 << 10);
    private SocketChannel channel;
    private String path = "";
    private @Nullable String nextPage;

    PracticeClient(InetSocketAddress address) throws IOException {
        this.address = address;
        channel = SocketChannel.open(address);
    }

    void reconnect() throws IOException {
        channel.close();
        channel = SocketChannel.open(address);
    }

    void send(String newPath) throws IOException {
        path = newPath;
        String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nAccept: */*" + END_OF_HEAD;
        channel.write(ByteBuffer.wrap(request.getBytes(ISO_8859_1)));
    }

    void receive() throws IOException {
        String response = readMore();
        while (!isWhole(response)) {
            response += readMore();
        }
        if (!response.startsWith("HTTP/1.1 200") && !response.startsWith("HTTP/1.1 404")) {
            throw new IOException(path + " got " + response);
        }
        int cursor = path.contains("cursor") ? -1 : response.indexOf(CURSOR);
        if (cursor >= 0) {
            nextPage = path + (path.contains("?") ? "&" : "?") + "cursor=" + between(response, CURSOR, '"');
        }
    }

    /** The path of the second page, after a first one. */
    @Nullable
    String takeNextPage() {
        String taken = nextPage;
        nextPage = null;
        return taken;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private String readMore() throws IOException {
        if (channel.read(buffer.clear()) < 0) {
            throw new EOFException("the server closed the connection");
        }
        return new String(buffer.array(), 0, buffer.position(), ISO_8859_1);
    }

    private static boolean isWhole(String response) {
        int head = response.indexOf(END_OF_HEAD);
        return head >= 0
                && response.length() - head - END_OF_HEAD.length() == Integer.parseInt(between(response, LENGTH, '\r'));
    }

    private static String between(String text, String opening, char closing) {
        int start = text.indexOf(opening) + opening.length();
        return text.substring(start, text.indexOf(closing, start));
    }
}
