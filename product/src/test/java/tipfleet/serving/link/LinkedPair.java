package tipfleet.serving.link;

import static tipfleet.serving.http.TestServer.eventually;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.api.Answer;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.http.TestServer;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** Both real ends of one link. The test plays the replica's executor and disk, and the gateway's routing and meeter. */
final class LinkedPair implements AutoCloseable, Meeter {
    static final InetAddress CLIENT = InetAddress.getLoopbackAddress();

    record Meeting(ByteBuf needs, CompletableFuture<byte[]> supplies) {}

    /** A call as its gateway sees it. The outcome is an {@link Answer} or a {@link Refused}. */
    static final class Sent implements CallLink.Caller {
        final CompletableFuture<Object> outcome = new CompletableFuture<>();
        int id;

        @Override
        public InetAddress client() {
            return CLIENT;
        }

        @Override
        public void waitsElsewhere() {}

        @Override
        public void meeting(boolean underWay) {}

        @Override
        public void turnedCostly() {}

        @Override
        public void answered(boolean namesTip, Answer answer) {
            outcome.complete(answer);
        }

        @Override
        public void refused(Refused refused) {
            outcome.complete(refused);
        }
    }

    final ReplicaLink link;
    final BlockingQueue<Recipient> arrived = new LinkedBlockingQueue<>();
    final BlockingQueue<Meeting> meetings = new LinkedBlockingQueue<>();
    final FairBudget gatewayBytes = new FairBudget(64 << 20);
    volatile Function<Search, Findings> disk = Findings::none;
    volatile boolean ready = true;
    volatile boolean readsArchive = true;
    volatile Channel replicasEnd;

    private final EventLoopGroup loops = Transport.eventLoops("linked-gateway", 1);
    private final EventLoopGroup replicaLoops = Transport.eventLoops("linked-replica", 1);
    private final EventLoop hub = loops.next();

    LinkedPair() {
        this(TestServer.NETWORK, TestServer.NETWORK);
    }

    LinkedPair(Network gateway, Network replica) {
        QueryServer server = ScriptedPort.start(
                "replica",
                replica,
                (_, _, _, _, to) -> arrived.add(to),
                search -> disk.apply(search),
                () -> ready,
                () -> false,
                channel -> replicasEnd = channel,
                replicaLoops);
        link = atGateway(() -> new ReplicaLink(
                gateway,
                hub,
                System::nanoTime,
                new Endpoint("127.0.0.1", server.port()),
                new GatewaySlots(() -> 0, System.nanoTime()),
                gatewayBytes,
                () -> {},
                this));
        hub.scheduleWithFixedDelay(() -> link.check(System.nanoTime()), 0, 10, TimeUnit.MILLISECONDS);
        eventually().until(() -> atGateway(link::isReady));
    }

    @Override
    public boolean readsArchive() {
        return readsArchive;
    }

    @Override
    public CompletableFuture<ByteBuffer> meet(byte[] needs, String replicaId, InetAddress client, long deadlineNanos) {
        var meeting = new Meeting(Unpooled.wrappedBuffer(needs), new CompletableFuture<>());
        meetings.add(meeting);
        CompletableFuture<ByteBuffer> met = meeting.supplies().thenApply(ByteBuffer::wrap);
        var _ = met.whenComplete((_, _) -> meeting.supplies().cancel(false));
        return met;
    }

    Sent send() {
        Sent sent = new Sent();
        TipId tip = new TipId(1, 1, 1, new Hash(0, 0, 0, 1));
        sent.id = atGateway(() -> link.send(tip, Call.rpc(new byte[0], CLIENT), sent, System.nanoTime()));
        return sent;
    }

    <T> T atGateway(Callable<T> task) {
        return hub.submit(task).syncUninterruptibly().getNow();
    }

    <T> T atReplica(Callable<T> task) {
        return replicaLoops.submit(task).syncUninterruptibly().getNow();
    }

    void runAtGateway(Runnable task) {
        hub.submit(task).syncUninterruptibly();
    }

    void runAtReplica(Runnable task) {
        replicaLoops.submit(task).syncUninterruptibly();
    }

    @Override
    public void close() {
        runAtGateway(link::close);
        Transport.stop(loops);
        Transport.stop(replicaLoops);
    }
}
