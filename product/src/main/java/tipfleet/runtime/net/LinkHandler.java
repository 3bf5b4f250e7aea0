package tipfleet.runtime.net;

import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/** Hears of links on their event loop, so it must not block. Each link is opened once, and then closed once. */
public interface LinkHandler<I, O> {
    void opened(Link<O> link);

    void received(Link<O> link, I message);

    void closed(Link<O> link);

    /** The loop that its links move to before they are opened. Null leaves each where its handshake ran. */
    default @Nullable EventLoop ownLoop() {
        return null;
    }
}
