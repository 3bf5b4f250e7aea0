package tipfleet.query;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tipfleet.chain.Tip;
import tipfleet.query.TipGate.Admission;
import tipfleet.query.TipGate.Admitted;
import tipfleet.query.TipGate.Refused;

/** Gives each route its response, for the connections of one event loop. */
final class Responder {
    /** A request that waited this long for a worker is refused: it pins a snapshot, and viem gives up at 1.1 s. */
    private static final long MAX_WORKER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final ThreadLocal<Queries> READERS_QUERIES =
            ThreadLocal.withInitial(() -> new Queries(new Bodies()));

    private final Service service;
    private final Bodies bodies = new Bodies();
    private final Queries queries = new Queries(bodies);
    private final AnswerCache cache = new AnswerCache();
    private final Responses responses;

    Responder(Service service) {
        this.service = service;
        this.responses = new Responses(service.metrics, bodies);
    }

    /** Responds to a request that needs no tip, now or by way of {@link Connection#defer}. */
    void respond(Connection connection, Request request, Route.Ungated route, ByteBuf out) {
        switch (route) {
            case Route.Live _ -> responses.plain(out, request, Status.OK, bodies.health("live"));
            case Route.Ready _ -> ready(request, out);
            case Route.Metrics _ -> scrape(connection, request, out);
            case Route.Continue _ -> responses.proceed(out);
            case Route.Preflight(String methods) -> responses.preflight(out, request, methods);
            case Route.WrongMethod(String methods) -> responses.wrongMethod(out, request, methods);
            case Route.Rejected(Status status, String code, String message) ->
                responses.plain(out, request, status, bodies.rejection(code, message));
        }
    }

    /** Responds as the gate decided after the request had arrived. The caller keeps its pin. */
    void respond(Connection connection, Request request, Route.Gated route, Admission admission, ByteBuf out) {
        switch (admission) {
            case Refused refused -> refuse(connection, request, refused, out);
            case Admitted admitted -> {
                int start = out.writerIndex();
                try {
                    answer(connection, request, route, admitted, out);
                } catch (RuntimeException e) {
                    refuse(connection, request, service.failed(e), out.writerIndex(start));
                }
            }
        }
    }

    private void answer(Connection connection, Request request, Route.Gated route, Admitted admitted, ByteBuf out) {
        switch (route) {
            case Route.Query query -> lookUp(connection, request, query, admitted, out);
            case Route.Rpc _ -> call(connection, request, admitted, out);
            case Route.NextEvents(Subscription subscription) -> subscription.advance(out, admitted);
            case Route.Stream _ -> {
                responses.streamHead(out, request, admitted.tip());
                if (!request.headOnly()) {
                    Subscription subscription = new Subscription(request.known(), bodies);
                    subscription.advance(out, admitted);
                    connection.subscribe(subscription);
                }
            }
        }
    }

    private void lookUp(Connection connection, Request request, Route.Query query, Admitted admitted, ByteBuf out) {
        Tip tip = admitted.tip();
        Answer cached = isWorthCaching(query) ? cache.get(tip, query) : null;
        if (cached != null) {
            responses.answer(out, request, tip, cached);
        } else if (service.disk.isCold() && !(query instanceof Route.TipHeader)) {
            offloadPinned(service.readers, connection, request, admitted, out, () -> {
                Answer answer = read(READERS_QUERIES.get(), query, admitted).copy();
                return later -> send(later, request, tip, query, answer);
            });
        } else {
            send(out, request, tip, query, read(queries, query, admitted));
        }
    }

    private Answer read(Queries with, Route.Query query, Admitted admitted) {
        return service.disk.watch(() -> with.answer(query, admitted.snapshot()));
    }

    private void send(ByteBuf out, Request request, Tip tip, Route.Query query, Answer answer) {
        if (isWorthCaching(query)) {
            cache.offer(tip, query, answer);
        }
        responses.answer(out, request, tip, answer);
    }

    /** Only history pages cost enough more to make than to copy. */
    private static boolean isWorthCaching(Route.Query query) {
        return query instanceof Route.History;
    }

    /** Frees the cache. Nothing may be answered afterwards. */
    void release() {
        cache.release();
    }

    private void refuse(Connection connection, Request request, Refused refused, ByteBuf out) {
        service.metrics.refused(refused);
        if (request.route() instanceof Route.Rpc) {
            byte[] body = service.rpc.refuse(request.body().array(), refused.message());
            responses.plain(out, request, Status.TOO_MANY_REQUESTS, ByteBuffer.wrap(body));
        } else if (request.route() instanceof Route.NextEvents(Subscription subscription)) {
            subscription.end(out, refused);
            connection.unsubscribe();
        } else {
            responses.refusal(out, request, refused);
        }
    }

    private void ready(Request request, ByteBuf out) {
        if (service.draining) {
            responses.refusal(out, request, Refusals.STOPPING);
        } else if (service.gate.ready()) {
            responses.plain(out, request, Status.OK, bodies.health("ready"));
        } else {
            responses.refusal(out, request, Refusals.NOT_READY);
        }
    }

    private void scrape(Connection connection, Request request, ByteBuf out) {
        offload(service.workers, connection, request, out, () -> {
            byte[] text = service.metrics.scrape();
            return later -> responses.metrics(later, request, text);
        });
    }

    private void call(Connection connection, Request request, Admitted admitted, ByteBuf out) {
        offloadPinned(service.workers, connection, request, admitted, out, () -> {
            RpcHandler.Reply reply = service.rpc.answer(request.body().array(), admitted);
            return later -> responses.rpcReply(later, request, admitted.tip(), reply);
        });
    }

    /** Like {@link #offload}, with a pin of the snapshot for as long as the work lasts. */
    private void offloadPinned(
            Workers workers,
            Connection connection,
            Request request,
            Admitted admitted,
            ByteBuf out,
            Supplier<Consumer<ByteBuf>> work) {
        if (!admitted.snapshot().tryRetain()) {
            throw new IllegalStateException("the gate admitted " + admitted.tip() + " without a pin");
        }
        long offeredNanos = System.nanoTime();
        boolean taken = offload(workers, connection, request, out, () -> {
            try (admitted) {
                return System.nanoTime() - offeredNanos > MAX_WORKER_WAIT_NANOS
                        ? later -> refuse(connection, request, Refusals.OVERLOADED, later)
                        : work.get();
            }
        });
        if (!taken) {
            admitted.close();
        }
    }

    /** Runs {@code work} on a worker, and what it returns on the event loop; or refuses now, and returns false. */
    private boolean offload(
            Workers workers, Connection connection, Request request, ByteBuf out, Supplier<Consumer<ByteBuf>> work) {
        boolean taken = workers.offer(request.body().length(), () -> {
            Consumer<ByteBuf> response;
            try {
                response = work.get();
            } catch (RuntimeException e) {
                Refused refused = service.failed(e);
                response = later -> refuse(connection, request, refused, later);
            }
            connection.complete(response);
        });
        if (taken) {
            connection.defer();
        } else {
            refuse(connection, request, Refusals.OVERLOADED, out);
        }
        return taken;
    }
}
