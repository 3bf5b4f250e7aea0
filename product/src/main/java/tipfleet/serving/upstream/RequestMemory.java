package tipfleet.serving.upstream;

import java.net.InetAddress;
import tipfleet.runtime.net.FairBudget;
import tipfleet.serving.admission.RefusalException;

/** Weighs what one request that waits for the node keeps, against the memory that all of them share. Any thread may use it. */
final class RequestMemory implements AutoCloseable {
    /** Bytes are kept as they came, in the response's buffer, and in its copy. */
    private static final int COPIES = 3;

    /** A parsed value with its place in its parent. */
    private static final int VALUE_BYTES = 100;

    private final FairBudget.Holding holding;

    RequestMemory(FairBudget budget, InetAddress client) {
        holding = budget.holdingOf(client);
    }

    /** Whether there is room for the request's own body, parsed. */
    boolean tryKeepParsed(byte[] body) {
        long values = 0;
        for (byte character : body) {
            values += character == ',' || character == '[' || character == '{' ? 1 : 0;
        }
        return holding.tryAdd((long) COPIES * body.length + values * VALUE_BYTES);
    }

    /** Whether there is room for so many bytes of replies. */
    boolean tryKeep(int bytes) {
        return holding.tryAdd((long) COPIES * bytes);
    }

    /** The same, but it refuses the request if there is none. */
    void keep(int bytes) {
        if (!tryKeep(bytes)) {
            throw new RefusalException(Upstream.BUSY);
        }
    }

    void forget(int bytes) {
        holding.giveBack((long) COPIES * bytes);
    }

    @Override
    public void close() {
        holding.close();
    }
}
