package tipfleet.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An event loop's I/O, which lets a connection take its packets straight from the socket. A channel's pipeline is a dozen objects,
 * and among hundreds of connections each of them is a wait for memory. Ends, errors and room to write always go to Netty.
 */
public final class SocketTaps implements IoHandler {
    private static final int PACKET_BYTES = 8 << 10;

    private static final ThreadLocal<SocketTaps> OF_LOOP = new ThreadLocal<>();

    /** Takes packets of up to 8 KiB in place of a pipeline. It must not throw. */
    public interface Reader {
        /** Otherwise Netty reads as usual. Only Netty heeds auto-read, so say no while that may be off. */
        boolean takesNextPacket();

        void take(byte[] packet);
    }

    private final IoHandler epoll;
    private final Map<Integer, Tap> byDescriptor = new HashMap<>();
    private final ByteBuffer received = ByteBuffer.allocateDirect(PACKET_BYTES);

    private boolean hasEvents;
    private long polledNanos;
    private long readUntilNanos = System.nanoTime();

    SocketTaps(IoHandler epoll) {
        this.epoll = epoll;
    }

    /** Call it on a loop. */
    public static SocketTaps ofThisLoop() {
        return OF_LOOP.get();
    }

    /** The loop has read whatever reached its sockets before this {@link System#nanoTime}. Only up to then can it tell that a peer was silent. */
    public long readUntilNanos() {
        return readUntilNanos;
    }

    /** Call it on the channel's loop. Null gives every packet to Netty again, as registering the channel afresh does. */
    public static void setReader(Channel channel, @Nullable Reader reader) {
        Tap tap = OF_LOOP.get().byDescriptor.get(((UnixChannel) channel).fd().intValue());
        if (tap != null && channel.isOpen()) {
            tap.reader = reader;
        }
    }

    @Override
    public void initialize() {
        OF_LOOP.set(this);
        epoll.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        Tap tap = new Tap((EpollIoHandle) handle);
        byDescriptor.put(tap.fd().intValue(), tap);
        return epoll.register(tap);
    }

    @Override
    public int run(IoHandlerContext context) {
        hasEvents = false;
        int handled = epoll.run(context);
        readUntilNanos = hasEvents ? polledNanos : System.nanoTime();
        return handled;
    }

    @Override
    public void wakeup() {
        epoll.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return epoll.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        epoll.prepareToDestroy();
    }

    @Override
    public void destroy() {
        epoll.destroy();
    }

    private final class Tap implements EpollIoHandle {
        private final EpollIoHandle channel;
        private final Socket socket;

        @Nullable
        Reader reader;

        Tap(EpollIoHandle channel) {
            this.channel = channel;
            socket = (Socket) channel.fd();
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            if (!hasEvents) {
                hasEvents = true;
                polledNanos = System.nanoTime();
            }
            if (reader == null || !((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN) || !tryRead(reader)) {
                channel.handle(registration, event);
            }
        }

        private boolean tryRead(Reader taker) {
            int length;
            try {
                // The number of a closed socket may be another's by now.
                length = socket.isOpen() && taker.takesNextPacket() ? socket.recv(received, 0, PACKET_BYTES) : 0;
            } catch (IOException _) {
                // Netty's own read finds that the connection has ended.
                return false;
            }
            if (length > 0) {
                byte[] packet = new byte[length];
                received.get(0, packet);
                taker.take(packet);
            }
            return length > 0;
        }

        @Override
        public FileDescriptor fd() {
            return socket;
        }

        @Override
        public void registered() {
            channel.registered();
        }

        @Override
        public void unregistered() {
            byDescriptor.remove(socket.intValue(), this);
            channel.unregistered();
        }

        @Override
        public void close() throws Exception {
            channel.close();
        }
    }
}
