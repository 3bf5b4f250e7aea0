package tipfleet.runtime.net;

/** One authenticated connection. Messages arrive in order until it closes; those in flight then may be lost. */
public interface Link<M> {
    /**
     * Sends from any thread and never blocks. Order holds only among one thread's messages, since the link's own loop
     * overtakes the others. A link whose far end has stopped reading is closed instead.
     */
    void send(M message);

    /** For how long nothing has come from the far end, which sends something at least once in each ping interval. For any thread. */
    long silentNanos();

    /** Closes the connection, after what was sent so far. The end that dialled it will dial again. */
    void close();
}
