package tipfleet.runtime.net;

/**
 * One kind of link: what the dialling end sends ({@code U}, up) and what the listening end sends ({@code D}, down).
 *
 * @param name ends in the wire format's version, such as {@code raft/1}; 16 ASCII characters at most
 * @param maxMessageBytes also bounds what a link may have queued
 */
public record Service<U, D>(String name, Codec<U> up, Codec<D> down, int maxMessageBytes) {
    public static <U, D> Service<U, D> of(String name, Class<U> up, Class<D> down, int maxMessageBytes) {
        return new Service<>(name, new Codec<>(up), new Codec<>(down), maxMessageBytes);
    }

    /** This service as a listener offers it. */
    public Offer<U, D> handledBy(LinkHandler<U, D> handler) {
        return new Offer<>(this, handler);
    }

    /** A service and the handler of the links that are dialled to it. */
    public record Offer<U, D>(Service<U, D> service, LinkHandler<U, D> handler) {}
}
