package tipfleet.serving.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.link.ScriptedPort;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.BlockTransactionsRead;
import tipfleet.storage.search.Findings;

/** A real port and links in front of a script. Each answer echoes its request, and names the epoch and this replica. */
final class ScriptedReplica implements AutoCloseable {
    /** Only the last says that it is not ready. */
    enum Mood {
        ANSWERING,
        /** Takes 5 ms of its loop for each call, and its answers are large enough to leave as they are made. */
        SLOW,
        REFUSING,
        HANGING_UP,
        BABBLING,
        /** Keeps each call until {@link #answerKept}. */
        WORKING,
        /** The same, but the calls wait for this machine, as for a hung disk, and so fill its window. */
        STUCK,
        /** The same, but says at once that they are costly. */
        COSTLY,
        /** Does any of the above, stalls, and answers in any order. */
        ERRATIC,
        UNREADY
    }

    record Kept(Call call, Recipient recipient, Runnable answer) {}

    final String name;
    final AtomicInteger calls = new AtomicInteger();
    final AtomicInteger linksOpened = new AtomicInteger();
    final List<Kept> kept = new CopyOnWriteArrayList<>();
    final QueryServer server;
    volatile Mood mood = Mood.ANSWERING;
    volatile boolean namesTip = true;
    volatile boolean lacksShare;
    volatile Refused refusal = Refusals.OVERLOADED;

    /** Whether a stream always has more to send, and much of it. */
    volatile boolean flooding;

    private final Set<Channel> links = ConcurrentHashMap.newKeySet();
    private final EventLoopGroup loop = Transport.eventLoops("scripted-replica", 1);
    private final Semaphore pause = new Semaphore(0);
    private final Random random = new Random(1);

    ScriptedReplica(String name) {
        this(name, TestServer.NETWORK);
    }

    ScriptedReplica(String name, Network network) {
        this.name = name;
        server = ScriptedPort.start(
                name,
                network,
                (_, epoch, block, call, to) -> serve(epoch, block, call, to),
                Findings::none,
                () -> mood != Mood.UNREADY,
                () -> lacksShare,
                this::opened,
                loop);
    }

    Endpoint endpoint() {
        return new Endpoint("127.0.0.1", server.port());
    }

    int links() {
        return links.size();
    }

    boolean isKeepingACall() {
        return kept.stream().anyMatch(call -> call.recipient().isWaiting());
    }

    void callKeptCostly() {
        loop.submit(() -> kept.forEach(call -> call.recipient().turnedCostly())).syncUninterruptibly();
    }

    void refuseKept(Refused why) {
        loop.execute(() -> kept.forEach(call -> call.recipient().refused(why)));
    }

    void answerKept() {
        List<Kept> due = List.copyOf(kept);
        kept.removeAll(due);
        loop.submit(() -> due.forEach(call -> call.answer().run())).syncUninterruptibly();
    }

    /** Stands still, as a stopped process does, until {@link #resume}. */
    void pause() {
        loop.execute(pause::acquireUninterruptibly);
        TestServer.eventually().until(pause::hasQueuedThreads);
    }

    void resume() {
        pause.release();
    }

    @Override
    public void close() {
        resume();
        Transport.stop(loop);
    }

    private void opened(Channel link) {
        linksOpened.incrementAndGet();
        links.add(link);
        link.closeFuture().addListener(_ -> links.remove(link));
    }

    private void serve(long epoch, Hash block, Call call, Recipient to) {
        calls.incrementAndGet();
        String echo = name + " " + epoch + " " + call.target()
                + new String(call.body().array(), UTF_8);
        String padded = echo
                + " "
                        .repeat(
                                call.route().read() instanceof BlockTransactionsRead
                                        ? 300_000
                                        : mood == Mood.SLOW ? 40_000 : 0);
        String event = "event: tip\ndata: " + name + (flooding ? " ".repeat(50_000) + "\n\n\n+here" : "\n\n\n=here");
        String body = call.route() instanceof Route.Stream ? event : padded;
        Runnable answer = () -> to.answered(
                namesTip ? new TipName(epoch, new BlockName(0, block)) : null,
                new Answer(Status.OK, UTF_8.encode(body)));
        switch (mood == Mood.ERRATIC ? drawMood() : mood) {
            case ANSWERING -> answer.run();
            case SLOW -> {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
                answer.run();
            }
            case REFUSING, UNREADY -> to.refused(refusal);
            case HANGING_UP -> links.forEach(Channel::close);
            case BABBLING -> links.forEach(link -> link.writeAndFlush(Unpooled.copiedBuffer("SSH-2.0\r\n", UTF_8)));
            case WORKING -> {
                to.waitsElsewhere();
                kept.add(new Kept(call, to, answer));
            }
            case COSTLY -> {
                to.turnedCostly();
                kept.add(new Kept(call, to, answer));
            }
            case STUCK -> kept.add(new Kept(call, to, answer));
            case ERRATIC -> loop.schedule(answer, random.nextInt(20), TimeUnit.MILLISECONDS);
        }
    }

    private Mood drawMood() {
        int draw = random.nextInt(200);
        if (draw == 1) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
        return draw == 0 ? Mood.HANGING_UP : draw < 20 ? Mood.REFUSING : draw < 60 ? Mood.ERRATIC : Mood.ANSWERING;
    }
}
