package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tipfleet.protocol.chain.Tip;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.AnswerCache;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.Queries;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.Subscription;
import tipfleet.storage.history.HistoryUnavailableException;
import tipfleet.storage.history.NotCoveredException;
import tipfleet.storage.history.SlowReads;
import tipfleet.storage.store.DamagedDataException;

/** Answers one event loop's admitted requests from their snapshot, on the loop or by way of a worker. */
final class SnapshotAnswers {
    /** A request that waited this long for a worker is refused: it pins a snapshot, and viem gives up at 1.1 s. */
    private static final long MAX_WORKER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_READ_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final ThreadLocal<Queries> READERS_QUERIES =
            ThreadLocal.withInitial(() -> new Queries(new Bodies()));

    private final SnapshotSource source;
    private final Responder responder;
    private final Responses responses;
    private final Bodies bodies;
    private final Queries queries;
    private final Workers waiters = new Workers();
    private final AnswerCache cache = new AnswerCache();

    SnapshotAnswers(SnapshotSource source, Responder responder) {
        this.source = source;
        this.responder = responder;
        responses = responder.responses;
        bodies = responder.bodies;
        queries = new Queries(bodies);
    }

    /** The gate must have decided after the request had arrived. The caller keeps its pin. */
    void respond(Connection connection, Request request, Route.Gated route, Admitted admitted, ByteBuf out) {
        int start = out.writerIndex();
        try {
            answer(connection, request, route, admitted, out);
        } catch (RuntimeException e) {
            responder.refuse(connection, request, failed(e), out.writerIndex(start));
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
        } else if (source.disk().isCold() && !(query instanceof Route.TipHeader)) {
            offloadPinned(source.readers(), connection, request, admitted, out, () -> {
                Answer answer = read(READERS_QUERIES.get(), query, admitted).copy();
                return later -> send(later, request, tip, query, answer);
            });
        } else {
            try {
                send(out, request, tip, query, read(queries, query, admitted));
            } catch (NotCoveredException _) {
                offloadPinned(waiters, connection, request, admitted, out, () -> {
                    Answer answer = new Queries(new Bodies()).answer(query, admitted);
                    return later -> send(later, request, tip, query, answer);
                });
            }
        }
    }

    private Answer read(Queries with, Route.Query query, Admitted admitted) {
        return source.disk().watch(() -> with.answer(query, admitted));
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

    private void call(Connection connection, Request request, Admitted admitted, ByteBuf out) {
        offloadPinned(source.callers(), connection, request, admitted, out, () -> {
            RpcHandler.Reply reply = responder.service.rpc.answer(request.body().array(), admitted);
            return later -> responses.rpcReply(later, request, admitted.tip(), reply);
        });
    }

    /** Like {@link Responder#offload}, with a pin of the snapshot for as long as the work lasts. */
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
        boolean taken = responder.offload(workers, connection, request, out, () -> {
            try (admitted) {
                return System.nanoTime() - offeredNanos > MAX_WORKER_WAIT_NANOS
                        ? later -> responder.refuse(connection, request, Refusals.OVERLOADED, later)
                        : SlowReads.allow(offeredNanos + MAX_READ_NANOS, work);
            } catch (RuntimeException e) {
                Refused refused = failed(e);
                return later -> responder.refuse(connection, request, refused, later);
            }
        });
        if (!taken) {
            admitted.close();
        }
    }

    /** Reports a read that failed, and gives the refusal to send: another replica may well have the answer. */
    private Refused failed(RuntimeException cause) {
        if (cause instanceof DamagedDataException damage) {
            source.gate().damaged(damage);
            return Refusals.DAMAGED;
        }
        return cause instanceof HistoryUnavailableException ? Refusals.NO_HISTORY : responder.service.failed(cause);
    }
}
