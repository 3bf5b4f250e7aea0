package tipfleet.serving.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.usage.Client;
import tipfleet.serving.usage.RequestSampler;
import tipfleet.serving.usage.Sender;
import tipfleet.serving.usage.SocketMeter;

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

    private final EventLoop loop;
    private final long maxHeldBytes;
    private final Set<ClientConnection> connections = new LinkedHashSet<>();
    private final Set<Channel> upgraded = new LinkedHashSet<>();

    /** The upgraded channels that a stop waits for. */
    private final Set<Channel> awaited = new HashSet<>();

    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final Runnable endRound = this::endRound;
    private boolean inRound;
    private long roundBeganNanos = System.nanoTime();
    private long lastRoundBeganNanos = roundBeganNanos;
    private long heldBytes;
    private boolean dismissesUpgraded;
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
        this.loop = loop;
        this.maxHeldBytes = maxHeldBytes;
        long tickNanos = ClientTimeouts.tickNanos(port.limits);
        Future<?> timer = loop.scheduleWithFixedDelay(this::tick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
        stopped.thenRun(() -> {
            timer.cancel(false);
            List.copyOf(upgraded).forEach(Channel::close);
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

    /** Gives the socket to the protocol that the request names. */
    void upgrade(ClientConnection connection, Channel channel, HttpRequest request) {
        Refused retiredFor = port.retiredFor;
        if (retiredFor != null && connection.isIdle() && protocolOf(request).endsWhenDrained()) {
            connection.refuseUpgrade(Route.Rpc.UNPARSED, retiredFor);
            return;
        } else if (retiredFor != null) {
            connection.drop("stopping");
            return;
        }
        Sender sender = ((RequestHeaders) request.headers()).sender();
        Client client = connection.clientOf(sender);
        channel.attr(FairBudget.CLIENT).set(client.share());
        channel.attr(SocketMeter.OF_CHANNEL).set(new SocketMeter(port.meter, client, sender));
        LedgerToken after = RequestHeaders.ledgerAfterOf(request);
        if (after == null || !connection.isIdle()) {
            handOver(connection, channel, request);
            return;
        }
        // An upgrade has no proof of the tip, without which a remembered verdict may be stale. This call gives it one.
        Call proof = Call.hasPassed(
                after.block(), FairBudget.clientOf(channel), CallDeadline.since(arrivalNanos(channel, true)));
        ledgerAfter.answer(after, proof.client(), proof.deadline(), to -> backend.answer(proof, to), new Recipient() {
            @Override
            public boolean isWaiting() {
                return true;
            }

            @Override
            public void answered(@Nullable TipName tip, Answer answer) {
                handOver(connection, channel, request);
            }

            @Override
            public void refused(Refused why) {
                connection.refuseUpgrade(proof.route(), why);
            }
        });
    }

    private Upgrade protocolOf(HttpRequest request) {
        return Objects.requireNonNull(port.upgrades.get(RequestHeaders.upgradeOf(request)));
    }

    private void handOver(ClientConnection connection, Channel channel, HttpRequest request) {
        if (!connection.isIdle()) {
            connection.drop("pipelined_upgrade");
            return;
        }
        connection.forget();
        connections.remove(connection);
        channel.closeFuture().addListener(_ -> port.metrics.connections.decrementAndGet());
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        channel.pipeline().remove(SocketEvents.class);
        channel.pipeline().remove(RequestDecoder.class);

        Dispatcher taker = protocolOf(request).isLink() ? port.links.place(channel, this) : this;
        if (taker.equals(this)) {
            take(channel, request);
        } else {
            channel.deregister().addListener(_ -> taker.adopt(channel, request));
            stopIfDone();
        }
    }

    /** Takes a link that has left another loop. That loop calls it. A registration that fails closes the channel. */
    private void adopt(Channel channel, HttpRequest request) {
        loop.register(channel).addListener(registered -> {
            if (registered.isSuccess() && !stopping && port.retiredFor == null) {
                take(channel, request);
            } else if (registered.isSuccess()) {
                channel.close();
            }
        });
    }

    private void take(Channel channel, HttpRequest request) {
        Upgrade protocol = protocolOf(request);
        upgraded.add(channel);
        if (protocol.endsWhenDrained()) {
            awaited.add(channel);
        }
        channel.closeFuture().addListener(_ -> {
            upgraded.remove(channel);
            awaited.remove(channel);
            stopIfDone();
        });
        protocol.take(channel, request, backend);
    }

    /** Responds to a request that needs no tip. */
    void respond(PendingRequest pending, Route.Ungated route, boolean surplus) {
        Refused retiredFor = port.retiredFor;
        switch (route) {
            case Route.Metrics _ when retiredFor != null -> pending.refused(retiredFor);
            case Route.Metrics _ -> scrape(pending);
            case Route.Ready _ -> checkReady(pending, surplus);
            default -> pending.respond(0, out -> responses.fixed(out, pending, route));
        }
    }

    private void checkReady(PendingRequest pending, boolean surplus) {
        Consumer<@Nullable Refused> tell =
                unready -> pending.respond(0, out -> responses.readiness(out, pending, unready));
        if (port.draining) {
            tell.accept(Objects.requireNonNullElse(port.retiredFor, Refusals.STOPPING));
        } else if (surplus || (port.metrics.connections.get() >= port.limits.connections() && port.idle.size() == 0)) {
            tell.accept(Refusals.CONNECTIONS);
        } else {
            // A balancer may keep a server that says this, so that clients hear it. So it must be the only thing wrong.
            backend.checkReady(ready ->
                    tell.accept(!ready ? Refusals.NOT_READY : backend.refusesAsLost() ? backend.lostRefusal() : null));
        }
    }

    private void scrape(PendingRequest pending) {
        boolean taken = port.scrapers.offer(pending.client(), 0, () -> {
            try {
                byte[] text = pending.isWaiting() ? port.metrics.scrape() : new byte[0];
                execute(() -> pending.respond(text.length, out -> responses.metrics(out, pending, text)));
            } catch (RuntimeException e) {
                execute(() -> pending.refused(port.metrics.failed(e)));
            }
        });
        if (!taken) {
            pending.refused(Refusals.OVERLOADED);
        }
    }

    void closed(ClientConnection connection) {
        connections.remove(connection);
        port.metrics.connections.decrementAndGet();
        stopIfDone();
    }

    private void stopIfDone() {
        if (stopping && connections.isEmpty() && awaited.isEmpty()) {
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
        wakeUpgraded();
    }

    private void wakeUpgraded() {
        tell(Upgrade.Event.WAKE);
        if (dismissesUpgraded) {
            tell(Upgrade.Event.DRAINING);
        }
    }

    /** Tells the upgraded channels to end, and also those that come later. */
    void dismissUpgraded() {
        dismissesUpgraded = true;
        tell(Upgrade.Event.DRAINING);
    }

    /**
     * Ends each WebSocket and event stream at a random moment between now and then. That includes those that a balancer still sends, so their
     * clients are not thrown out again at once.
     */
    void dismissUntil(long endNanos) {
        double part = DISMISSAL_STEP_NANOS / (double) Math.max(DISMISSAL_STEP_NANOS, endNanos - System.nanoTime());
        Predicate<Object> isDue = _ -> ThreadLocalRandom.current().nextDouble() < part;
        connections.stream().filter(isDue).toList().forEach(ClientConnection::leaveIfStreaming);
        upgraded.stream()
                .filter(isDue)
                .toList()
                .forEach(channel -> channel.pipeline().fireUserEventTriggered(Upgrade.Event.DRAINING));
        if (part < 1 && !stopping) {
            loop.schedule(() -> dismissUntil(endNanos), DISMISSAL_STEP_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void tell(Upgrade.Event event) {
        List.copyOf(upgraded).forEach(channel -> channel.pipeline().fireUserEventTriggered(event));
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
        wakeUpgraded();
    }

    /** Closes the upgraded channels that a stop does not wait for. Any thread may call it. */
    Future<?> closeLinks() {
        return loop.submit(() -> List.copyOf(upgraded).stream()
                .filter(channel -> !awaited.contains(channel))
                .forEach(Channel::close));
    }

    boolean isStopping() {
        return stopping;
    }

    /** Ends each connection after its last answer, or at the deadline. Any thread may call it. */
    CompletableFuture<Void> stop(long graceNanos) {
        boolean running = execute(() -> {
            stopping = true;
            List.copyOf(connections).forEach(ClientConnection::finish);
            tell(Upgrade.Event.DRAINING);
            stopIfDone();
            Runnable dropAll = () -> {
                List.copyOf(connections).forEach(connection -> connection.drop("stopping"));
                List.copyOf(awaited).forEach(Channel::close);
            };
            loop.schedule(dropAll, graceNanos, TimeUnit.NANOSECONDS);
        });
        return running ? stopped : CompletableFuture.completedFuture(null);
    }
}
