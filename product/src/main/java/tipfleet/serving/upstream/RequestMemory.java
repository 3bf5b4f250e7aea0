package tipfleet.serving.upstream;

import java.net.InetAddress;
import tipfleet.serving.admission.FairBudget;

/** What one request that waits for the node has of the memory that all of them share. Any thread may use it. */
final class RequestMemory implements AutoCloseable {
    /** Bytes are kept as they came, in the response's buffer, and in its copy. */
    private static final int COPIES = 3;

    /** A parsed value with its place in its parent. */
    private static final int VALUE_BYTES = 100;

    private final FairBudget budget;
    private final InetAddress client;
    private long takenBytes;
    private boolean closed;

    RequestMemory(FairBudget budget, InetAddress client) {
        this.budget = budget;
        this.client = client;
    }

    /** Whether there is room for the request's own body, parsed. */
    boolean tryKeepParsed(byte[] body) {
        long values = 0;
        for (byte character : body) {
            values += character == ',' || character == '[' || character == '{' ? 1 : 0;
        }
        return tryTake((long) COPIES * body.length + values * VALUE_BYTES);
    }

    /** Whether there is room for so many bytes of replies. */
    boolean tryKeep(int bytes) {
        return tryTake((long) COPIES * bytes);
    }

    synchronized void forget(int bytes) {
        takenBytes -= (long) COPIES * bytes;
        budget.add(client, (long) -COPIES * bytes);
    }

    @Override
    public synchronized void close() {
        budget.add(client, -takenBytes);
        takenBytes = 0;
        closed = true;
    }

    private synchronized boolean tryTake(long bytes) {
        boolean taken = !closed && budget.tryTake(client, bytes);
        takenBytes += taken ? bytes : 0;
        return taken;
    }
}
