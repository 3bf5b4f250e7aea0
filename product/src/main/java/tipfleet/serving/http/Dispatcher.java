package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import tipfleet.serving.admission.Crowd;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.Rounds;

/** One server's share of one event loop: its connections, their turns, and their memory. */
final class Dispatcher {
    /** How often streams are confirmed and clients' timeouts checked, unless a timeout is shorter still. */
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    final Service service;
    final Responder responder;
    final Backend backend;

    private final EventLoop loop;
    private final long maxHeldBytes;
    private final Future<?> timer;
    private final Set<Connection> connections = new LinkedHashSet<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final Rounds rounds;
    private final Crowd<Connection> crowd;
    private final Runnable endRound = this::endRound;
    private final Runnable attend = this::attend;
    private boolean attendScheduled;
    private long heldBytes;
    private boolean stopping;

    Dispatcher(Service service, Backend.Factory backends, EventLoop loop, long maxHeldBytes) {
        this.service = service;
        this.responder = new Responder(service, loop);
        this.backend = backends.create(loop, responder);
        stopped.thenRun(backend::release);
        this.rounds = new Rounds(service.limits.queueDelay(), System::nanoTime);
        Answerer overloaded = responder.refusing(Refusals.OVERLOADED);
        this.crowd = new Crowd<>(
                System::nanoTime,
                parked -> parked.resume(backend, 0),
                parked -> parked.resume(overloaded, parked.queued()));
        this.loop = loop;
        this.maxHeldBytes = maxHeldBytes;
        long tickNanos = Math.min(TICK_NANOS, service.limits.stallTimeout().toNanos() / 2);
        this.timer = loop.scheduleWithFixedDelay(this::tick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
    }

    /** Connections a little over the limit are told so; beyond that there is no room even to tell them. */
    void accept(DuplexChannel channel) {
        int limit = service.limits.connections();
        int open = service.connections.incrementAndGet();
        if (stopping || open > limit + limit / 10 + 1) {
            service.connections.decrementAndGet();
            service.metrics.dropped(stopping ? "stopping" : "too_many_connections");
            channel.close();
            return;
        }
        RequestDecoder decoder = new RequestDecoder(service.limits.bodyBytes());
        Connection connection = new Connection(channel, decoder, this, open > limit);
        connections.add(connection);
        channel.pipeline().addLast(decoder, new SocketEvents(connection, this));
    }

    void closed(Connection connection) {
        connections.remove(connection);
        service.connections.decrementAndGet();
        if (stopping && connections.isEmpty()) {
            stopped.complete(null);
        }
    }

    /**
     * Serves a connection that has just been read, while its state is still in the processor's caches. The loop runs no
     * task until it has read every socket that was ready, so a task marks the end of the round.
     */
    void giveTurn(Connection connection) {
        if (!rounds.isRunning()) {
            loop.execute(endRound);
        }
        if (rounds.refusesNext()) {
            connection.shed();
            return;
        }
        if (crowd.parksNext() && connection.trySuspend()) {
            crowd.park(connection);
        }
        connection.serve();
    }

    private void endRound() {
        rounds.end();
        crowd.endRound();
        scheduleAttending();
    }

    /** A scheduled task waits for the loop's next look at the sockets. An ordinary one would keep the loop from it. */
    private void scheduleAttending() {
        if (crowd.hasParked() && !attendScheduled) {
            attendScheduled = true;
            loop.schedule(attend, 1, TimeUnit.NANOSECONDS);
        }
    }

    private void attend() {
        attendScheduled = false;
        crowd.attend();
        scheduleAttending();
    }

    /**
     * Counts memory that a connection keeps between turns. Over the limit, those that hold most are dropped, so the
     * clients that cause the shortage pay for it. The largest is not counted, or a huge answer could never be had.
     */
    void hold(int changeBytes) {
        heldBytes += changeBytes;
        while (changeBytes > 0 && heldBytes > maxHeldBytes) {
            Connection largest = Collections.max(connections, Comparator.comparingInt(Connection::heldBytes));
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
        List.copyOf(connections).forEach(Connection::wake);
    }

    private void tick() {
        long nowNanos = System.nanoTime();
        List.copyOf(connections).forEach(connection -> connection.checkPatience(nowNanos, service.limits));
        wakeStreams();
    }

    boolean isStopping() {
        return stopping;
    }

    /** Ends each connection after its last answer, or at the deadline. Any thread may call it. */
    CompletableFuture<Void> stop(long graceNanos) {
        timer.cancel(false);
        boolean running = execute(() -> {
            stopping = true;
            List.copyOf(connections).forEach(Connection::finish);
            if (connections.isEmpty()) {
                stopped.complete(null);
            }
            Runnable dropAll = () -> List.copyOf(connections).forEach(connection -> connection.drop("stopping"));
            loop.schedule(dropAll, graceNanos, TimeUnit.NANOSECONDS);
        });
        return running ? stopped : CompletableFuture.completedFuture(null);
    }
}
