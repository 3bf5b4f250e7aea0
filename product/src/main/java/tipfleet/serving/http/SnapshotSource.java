package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import tipfleet.runtime.os.LowPriority;
import tipfleet.serving.admission.DiskWatch;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.Workers;

/**
 * What all of a replica's event loops share in order to answer from its snapshots.
 *
 * @param callers for JSON-RPC calls
 * @param readers for queries while the data is cold
 */
record SnapshotSource(TipGate gate, DiskWatch disk, Workers callers, Workers readers) implements Backend.Factory {
    /** Together the readers then weigh about as much as one event loop, and do not crowd out the imports. */
    private static final int READER_NICE = 7;

    SnapshotSource(TipGate gate, DiskWatch disk) {
        this(
                gate,
                disk,
                new Workers(new DefaultThreadFactory("rpc", true)),
                new Workers(LowPriority.threads("reader", READER_NICE)));
    }

    @Override
    public Backend create(EventLoop loop, Responder responder) {
        return new Admissions(this, loop, responder);
    }
}
