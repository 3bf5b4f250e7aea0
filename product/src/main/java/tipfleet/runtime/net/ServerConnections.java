package tipfleet.runtime.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.Parallel;

/** Those of the {@link HttpConnections} that go to one server, at any of its name's addresses. Their loop owns it. */
final class ServerConnections {
    /** An address that is silent for so long is left for the next. The last one has all the time that is left. */
    private static final int SILENCE_MILLIS = 1000;

    /** One error may be stray. After two, a request's third and last try goes elsewhere. */
    private static final int ERRORS_UNTIL_DOUBT = 2;

    /** The open connections to one address. */
    private static final class AtAddress {
        final Deque<HttpConnection> idle = new ArrayDeque<>();
        int count;
        int errorsInARow;

        int busy() {
            return count - idle.size();
        }
    }

    final HttpConnections pool;
    final Endpoint server;
    private final AddressOrder addresses;
    private final Map<InetAddress, AtAddress> open = new LinkedHashMap<>();
    private @Nullable CompletableFuture<@Nullable Throwable> lookUp;

    ServerConnections(HttpConnections pool, Endpoint server) {
        this.pool = pool;
        this.server = server;
        addresses = new AddressOrder(pool.spread, ThreadLocalRandom.current().nextInt());
    }

    /** Of the addresses with an idle connection, it takes the one with the fewest requests under way, so a slow server gets fewer. */
    void send(HttpExchange exchange) {
        AtAddress best = null;
        for (AtAddress each : open.values()) {
            if (!each.idle.isEmpty() && (best == null || each.busy() < best.busy())) {
                best = each;
            }
        }
        if (best == null) {
            connect(exchange);
        } else {
            best.idle.removeFirst().send(exchange);
        }
    }

    /** While the name cannot be looked up, its last addresses are used. */
    void connect(HttpExchange exchange) {
        exchange.mayRepeat = false;
        exchange.connection = null;
        var _ = lookUp().thenAccept(failure -> {
            List<InetAddress> order = addresses.next(System.nanoTime());
            if (failure != null && order.isEmpty()) {
                exchange.fail(failure);
            } else {
                connect(exchange, order);
            }
        });
    }

    private void connect(HttpExchange exchange, List<InetAddress> order) {
        if (pool.isClosed() || exchange.result.isDone()) {
            exchange.fail(new IOException("the client is closed"));
            return;
        }
        InetAddress address = order.getFirst();
        List<InetAddress> rest = order.subList(1, order.size());
        HttpConnection connection = new HttpConnection(this, address);
        exchange.connection = connection;
        var _ = connection
                .open(new InetSocketAddress(address, server.port()), rest.isEmpty() ? 0 : SILENCE_MILLIS)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        addresses.reached(address);
                        open.computeIfAbsent(address, _ -> new AtAddress()).count++;
                        connection.send(exchange);
                        return;
                    }
                    addresses.failed(address, System.nanoTime());
                    if (rest.isEmpty()) {
                        exchange.fail(failure);
                    } else {
                        connect(exchange, rest);
                    }
                });
    }

    void keep(HttpConnection connection) {
        Objects.requireNonNull(open.get(connection.address)).idle.addFirst(connection);
    }

    /** For a connection that was open, and has ended. */
    void forget(HttpConnection connection) {
        open.computeIfPresent(connection.address, (_, at) -> {
            at.idle.remove(connection);
            return --at.count == 0 ? null : at;
        });
    }

    /** An address that keeps answering with 5xx is left as a silent one is. It would otherwise have the fewest requests under way, and get most. */
    void answered(InetAddress address, boolean serverError) {
        AtAddress at = open.get(address);
        if (at != null) {
            at.errorsInARow = serverError ? at.errorsInARow + 1 : 0;
            if (at.errorsInARow >= ERRORS_UNTIL_DOUBT) {
                silent(address);
            }
        }
    }

    /** The address has left a request unanswered. Its idle connections would each cost another, so they go if there is an alternative. */
    void silent(InetAddress address) {
        AtAddress at = open.get(address);
        if (addresses.failed(address, System.nanoTime()) && at != null) {
            List.copyOf(at.idle).forEach(HttpConnection::discard);
        }
    }

    /** Looks the name up again, and retires the connection if a new one should replace it. */
    void review(HttpConnection connection) {
        var _ = lookUp().thenAccept(failure -> {
            if (failure == null && addresses.replaces(connection.address)) {
                connection.retire();
            }
        });
    }

    /** Gives its failure, if any. It cannot be given a timeout, so it runs on a thread that callers can leave behind. The JDK caches it. */
    private CompletableFuture<@Nullable Throwable> lookUp() {
        if (lookUp == null || lookUp.isDone()) {
            lookUp = Parallel.start(server.host(), pool.names.resolver())
                    .<@Nullable Throwable>handleAsync(
                            (found, failure) -> {
                                if (failure == null) {
                                    addresses.list(found);
                                }
                                return failure;
                            },
                            pool.loop);
        }
        return lookUp;
    }
}
