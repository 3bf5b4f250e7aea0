package tipfleet.serving.link;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Meets the needs that a gateway's calls have at their replicas. The links' event loop calls it, so it never blocks. */
public interface Meeter {
    /** Leaves all needs to the replicas. */
    Meeter NONE = new Meeter() {
        @Override
        public boolean readsArchive() {
            return false;
        }

        @Override
        public CompletableFuture<ByteBuffer> meet(
                byte[] needs, String replicaId, InetAddress client, long deadlineNanos) {
            return CompletableFuture.failedFuture(new IllegalStateException("this gateway meets no needs"));
        }
    };

    /** If not, replicas are told to meet their needs by themselves. Every frame asks. */
    boolean readsArchive();

    /**
     * Meets one round of one call's needs, as the replica has encoded them.
     *
     * @return the encoded supplies, on any thread. A failure makes them all unavailable. The link cancels it if the call ends first
     */
    CompletableFuture<ByteBuffer> meet(byte[] needs, String replicaId, InetAddress client, long deadlineNanos);
}
