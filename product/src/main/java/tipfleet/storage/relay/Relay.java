package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Listener;
import tipfleet.runtime.net.Network;
import tipfleet.storage.blockfile.ChunkDigests;

/** One node's part in spreading blocks. Any thread may call it; its state belongs to one event loop. */
public final class Relay implements AutoCloseable {
    private final RelayLoop loop;
    private final Uploads uploads;
    private final Downloads downloads;
    private final Pusher pusher;
    private final EarlyChunks early;
    private final Listener listener;

    private Relay(Network network, int port, EventLoop eventLoop, RelayStorage files, PrometheusRegistry registry) {
        RelayMetrics metrics = new RelayMetrics(registry);
        loop = new RelayLoop(eventLoop);
        Children children = new Children(metrics);
        pusher = new Pusher(loop, children, metrics);
        uploads = new Uploads(loop, new ShareOpener(files), children, metrics);
        early = new EarlyChunks(loop, files);
        downloads = new Downloads(
                loop,
                network.zone(),
                (to, setup) -> network.dialInTheClear(eventLoop, to, Connection.SERVICE, setup),
                uploads,
                children,
                early,
                files,
                metrics);
        listener = network.listenInTheClear(eventLoop, port, Connection.SERVICE, uploads::accepted);
    }

    /**
     * Listens on the port, or on a free one if it is 0.
     *
     * @param eventLoop hashes and writes chunks, so it must not be the one that renews leases. Relays may share it
     */
    public static Relay start(
            Network network, int port, EventLoop eventLoop, RelayStorage files, PrometheusRegistry metrics) {
        return new Relay(network, port, eventLoop, files, metrics);
    }

    public Endpoint endpoint() {
        return listener.endpoint();
    }

    /** Sets the peers to pull from, for the fetches under way too. */
    public void sources(Sources sources) {
        loop.execute(() -> downloads.sources(sources));
    }

    /**
     * Fetches a block that the tip may be waiting for, and passes its chunks on meanwhile. Earlier calls have priority.
     *
     * <p>The result completes, on the event loop, when {@code staging} is whole, verified and synced; its name is not
     * synced. It never times out, and fails only if this node's disk does. It replaces an existing file, and
     * cancelling it leaves the file. The caller's thread opens the file, so it is never created after a cancel.
     * A block may have one fetch at a time.
     */
    public CompletableFuture<Void> fetch(BlockInfo block, Path staging) {
        return fetch(block, staging, Urgency.LIVE);
    }

    /** Like {@link #fetch}, for history: throttled by peers that serve, and behind every live block. */
    public CompletableFuture<Void> fetchOld(BlockInfo block, Path staging) {
        return fetch(block, staging, Urgency.CATCH_UP);
    }

    /** About how many bytes {@link #fetchOld} has received in all, counting blocks that are not yet whole. */
    public long oldBytes() {
        return downloads.oldChunks() * ChunkDigests.CHUNK_BYTES;
    }

    /** Pushes a chunk of a new block down the trees, in any order. The bytes must not change afterwards. */
    public void push(Hash block, int chunk, Hash digest, ByteBuffer bytes, Deltas deltas) {
        Optional<byte[]> delta = deltas.of(chunk, bytes);
        ByteBuf sent = delta.map(Unpooled::wrappedBuffer).orElseGet(() -> Unpooled.wrappedBuffer(bytes));
        Message.Push push = new Message.Push(block, chunk, digest, delta.isPresent(), sent);
        int length = bytes.remaining();
        loop.execute(() -> pusher.push(push, length));
    }

    /**
     * Says that every chunk has been pushed, and offers the file to those that miss any. The caller vouches for the file and
     * its digests, and may rename the file.
     */
    public void announce(BlockInfo block, ChunkDigests manifest, Path file) throws IOException {
        OfferedBlock share = ShareOpener.openWhole(block.hash(), manifest, file);
        loop.execute(() -> {
            pusher.announce(new Message.Announce(block.hash(), manifest));
            offer(share);
        });
    }

    /** Offers a block that is not pushed: one that most replicas have, or do not want yet. It goes only to those that ask. */
    public void seed(BlockInfo block, ChunkDigests manifest, Path file) throws IOException {
        OfferedBlock share = ShareOpener.openWhole(block.hash(), manifest, file);
        share.offers.startRationing();
        loop.execute(() -> offer(share));
    }

    /** Says whether old blocks get only this machine's spare time. Replicas that catch up together have none, and must feed each other. */
    public void yieldToQueries(boolean yields) {
        uploads.yieldToQueries(yields);
    }

    /** Sets the pace of pushes. At 0, which is the default, it follows the replicas' reports of stalls. */
    public void pushAt(long bytesPerSecond) {
        loop.execute(() -> pusher.fixRate(bytesPerSecond));
    }

    /** Cancels every fetch. Must not be called on the event loop. */
    @Override
    public void close() {
        loop.execute(() -> {
            downloads.close();
            uploads.close();
        });
        listener.close();
    }

    private void offer(OfferedBlock share) {
        share.pinned = true;
        uploads.share(share);
        uploads.unpinSoon(share);
    }

    private CompletableFuture<Void> fetch(BlockInfo block, Path staging, Urgency urgency) {
        try {
            Download download = new Download(block, urgency, early.openFile(block.hash(), staging));
            loop.execute(() -> downloads.start(download));
            return download.result;
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
