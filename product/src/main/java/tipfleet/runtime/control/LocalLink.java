package tipfleet.runtime.control;

import io.netty.channel.EventLoop;
import java.util.function.Consumer;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.os.Lifecycle;

/** One end of a link between two handlers of one process. It needs no network, and never closes. */
final class LocalLink<M> implements Link<M> {
    private final EventLoop loop;
    private Consumer<M> farEnd = _ -> {};

    private LocalLink(EventLoop loop) {
        this.loop = loop;
    }

    /** Both handlers then hear of the link on that loop. */
    static <U, D> void open(EventLoop loop, LinkHandler<D, U> dialler, LinkHandler<U, D> listener) {
        LocalLink<U> up = new LocalLink<>(loop);
        LocalLink<D> down = new LocalLink<>(loop);
        up.farEnd = message -> listener.received(down, message);
        down.farEnd = message -> dialler.received(up, message);
        up.post(() -> {
            listener.opened(down);
            dialler.opened(up);
        });
    }

    @Override
    public void send(M message) {
        post(() -> farEnd.accept(message));
    }

    @Override
    public long silentNanos() {
        return 0;
    }

    @Override
    public void close() {
        // Dialling again could mend nothing.
    }

    private void post(Runnable event) {
        if (!loop.isShuttingDown()) {
            loop.execute(Lifecycle.orCrash(event));
        }
    }
}
