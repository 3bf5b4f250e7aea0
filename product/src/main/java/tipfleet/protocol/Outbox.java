package tipfleet.protocol;

/**
 * The sending end of one connection to one process; two that are equal are the same connection. Sending never blocks
 * and never calls back. Safety survives lost, repeated and reordered messages.
 */
public interface Outbox<M> {
    void send(M message);
}
