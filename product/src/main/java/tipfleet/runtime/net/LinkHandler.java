package tipfleet.runtime.net;

/** Hears of links on their event loop, so it must not block. Each link is opened once, and then closed once. */
public interface LinkHandler<I, O> {
    void opened(Link<O> link);

    void received(Link<O> link, I message);

    void closed(Link<O> link);
}
