package tipfleet.serving.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.usage.RequestSampler;

/** One server's share of one event loop: its connections, their turns, and their memory. */
final class Dispatcher {
    /** A loop that has read its sockets this lately has left no request unread for long. */
    private static final long LATELY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** So that what has piled up during a pause of the whole process still has time to be answered. */
    private static final long LONGEST_COUNTED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long DISMISSAL_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Streams are confirmed in such groups over each tick, so neither a query nor a new tip waits for thousands of writes. */
    private static final int WOKEN_TOGETHER = 250;

    final PortState port;
    final Responses responses;
    final Backend backend;
    final LedgerAfter ledgerAfter;
    final WriteTurns writes;
    final SharedTurns streams;
    final Crowds watchers;
    final RequestSampler sampler = new RequestSampler();
    final SendBuffer sendBuffer = new SendBuffer();
    final Shedder shedder;
    final UngatedRoutes ungated;
    final UpgradedChannels upgraded;

    private final EventLoop loop;
    private final long maxHeldBytes;
    private final Set<ClientConnection> connections = new LinkedHashSet<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final Runnable endRound = this::endRound;
    private boolean inRound;
    private long roundBeganNanos = System.nanoTime();
    private long lastRoundBeganNanos = roundBeganNanos;
    private long heldBytes;
    private boolean stopping;

    Dispatcher(PortState port, Backend backend, EventLoop loop, long maxHeldBytes) {
        this.port = port;
        this.responses =
                new Responses(port.metrics, port.rpc, () -> backend.ledger().warns());
        this.backend = backend;
        this.ledgerAfter = new LedgerAfter(backend, loop);
        this.streams = new SharedTurns(backend, loop);
        this.watchers = new Crowds(backend, loop);
        this.writes = new WriteTurns(loop);
        this.shedder = new Shedder(port, loop);
        this.ungated = new UngatedRoutes(port, responses, backend, loop);
        this.upgraded = new UpgradedChannels(this, port, loop);
        this.loop = loop;
        this.maxHeldBytes = maxHeldBytes;
        long tickNanos = ClientTimeouts.tickNanos(port.limits);
        Future<?> timer = loop.scheduleWithFixedDelay(this::tick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
        stopped.thenRun(() -> {
            timer.cancel(false);
            upgraded.closeAll();
            backend.release();
            sendBuffer.release();
        });
    }

    /**
     * A connection over the limit takes the place of the longest idle. If none is idle, those a little over the limit are told
     * so; beyond that there is no room even to tell them. An address that has few is served all the same, and has more of
     * that margin, so no client can shut out the others or a gateway.
     */
    void accept(DuplexChannel channel) {
        int limit = port.limits.connections();
        int open = port.metrics.connections.incrementAndGet();
        InetAddress client = FairBudget.clientOf(channel);
        boolean modest = port.connections.holdsLittle(client);
        boolean hasPlace = open <= limit || port.idle.makeRoomFor(channel);
        if (stopping || (!hasPlace && open > limit + limit / (modest ? 10 : 20) + 1)) {
            port.metrics.connections.decrementAndGet();
            port.metrics.dropped(stopping ? "stopping" : "too_many_connections");
            channel.close();
            return;
        }
        port.connections.add(client, 1);
        channel.closeFuture().addListener(_ -> port.connections.add(client, -1));
        RequestDecoder decoder = new RequestDecoder(port.limits.bodyBytes(), port.upgrades.keySet());
        ClientConnection connection = new ClientConnection(channel, decoder, this, !hasPlace && !modest);
        connections.add(connection);
        channel.pipeline().addLast(decoder, new SocketEvents(connection, this));
    }

    /** The connection's socket goes on under another protocol. */
    void handedOver(ClientConnection connection) {
        connections.remove(connection);
    }

    void closed(ClientConnection connection) {
        connections.remove(connection);
        port.metrics.connections.decrementAndGet();
        stopIfDone();
    }

    void stopIfDone() {
        if (stopping && connections.isEmpty() && !upgraded.holdsUpAStop()) {
            stopped.complete(null);
        }
    }

    /**
     * Serves a connection that has just been read, while its state is still in the processor's caches. The loop runs no
     * task until it has read every socket that was ready, so a task marks the end of the round.
     */
    void giveTurn(ClientConnection connection) {
        if (!inRound) {
            inRound = true;
            roundBeganNanos = System.nanoTime();
            loop.execute(endRound);
        }
        connection.serve();
    }

    /**
     * When the request that has just been read reached this machine. Only a loop that is idle or behind asks the kernel, or any
     * for a connection's first request, which may have waited for another loop to accept it.
     */
    long arrivalNanos(Channel channel, boolean isFirst) {
        long nowNanos = System.nanoTime();
        return !isFirst && nowNanos - lastRoundBeganNanos < LATELY_NANOS
                ? nowNanos
                : nowNanos
                        - Math.min(
                                LONGEST_COUNTED_NANOS,
                                Transport.sinceLastBytes(channel).toNanos());
    }

    private void endRound() {
        lastRoundBeganNanos = roundBeganNanos;
        inRound = false;
    }

    /**
     * Counts memory that a connection keeps between turns. While the port is over its limit and this loop over its share,
     * those that hold most are dropped, so the clients that cause the shortage pay for it. The largest is not counted, so
     * that a lone client is never dropped.
     */
    void hold(int changeBytes) {
        heldBytes += changeBytes;
        port.heldBytes.addAndGet(changeBytes);
        while (changeBytes > 0 && heldBytes > maxHeldBytes && port.heldBytes.get() > port.limits.bufferedBytes()) {
            ClientConnection largest =
                    Collections.max(connections, Comparator.comparingInt(ClientConnection::heldBytes));
            if (heldBytes - largest.heldBytes() <= maxHeldBytes) {
                return;
            }
            largest.drop("memory");
        }
    }

    /** Runs the task on the loop, unless the loop has shut down. Any thread may call it. */
    boolean execute(Runnable task) {
        return Loops.offer(loop, task);
    }

    void wakeStreams() {
        List.copyOf(connections).forEach(ClientConnection::tipChanged);
        upgraded.wake();
    }

    /**
     * Ends each WebSocket and event stream at a random moment between now and then. That includes those that a balancer still sends, so their
     * clients are not thrown out again at once.
     */
    void dismissUntil(long endNanos) {
        double part = DISMISSAL_STEP_NANOS / (double) Math.max(DISMISSAL_STEP_NANOS, endNanos - System.nanoTime());
        Predicate<Object> isDue = _ -> ThreadLocalRandom.current().nextDouble() < part;
        connections.stream().filter(isDue).toList().forEach(ClientConnection::leaveIfStreaming);
        upgraded.drain(isDue);
        if (part < 1 && !stopping) {
            loop.schedule(() -> dismissUntil(endNanos), DISMISSAL_STEP_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void tick() {
        long nowNanos = System.nanoTime();
        List<ClientConnection> all = List.copyOf(connections);
        all.forEach(connection -> connection.checkTimeouts(nowNanos));
        for (int from = 0; from < all.size(); from += WOKEN_TOGETHER) {
            List<ClientConnection> some = all.subList(from, Math.min(all.size(), from + WOKEN_TOGETHER));
            long delayNanos = ClientTimeouts.tickNanos(port.limits) * from / all.size();
            loop.schedule(() -> some.forEach(ClientConnection::wake), delayNanos, TimeUnit.NANOSECONDS);
        }
        upgraded.wake();
    }

    boolean isStopping() {
        return stopping;
    }

    /** Ends each connection after its last answer, or at the deadline. Any thread may call it. */
    CompletableFuture<Void> stop(long graceNanos) {
        boolean running = execute(() -> {
            stopping = true;
            List.copyOf(connections).forEach(ClientConnection::finish);
            upgraded.drain(_ -> true);
            stopIfDone();
            Runnable dropAll = () -> {
                List.copyOf(connections).forEach(connection -> connection.drop("stopping"));
                upgraded.closeAwaited();
            };
            loop.schedule(dropAll, graceNanos, TimeUnit.NANOSECONDS);
        });
        return running ? stopped : CompletableFuture.completedFuture(null);
    }
}
