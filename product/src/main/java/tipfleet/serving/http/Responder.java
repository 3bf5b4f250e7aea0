package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Subscription;

/** Gives the responses that hold no ledger data, refusals among them, for the connections of one event loop. */
final class Responder {
    final Service service;
    final Bodies bodies = new Bodies();
    final Responses responses;

    private final EventLoop loop;

    Responder(Service service, EventLoop loop) {
        this.loop = loop;
        this.service = service;
        this.responses = new Responses(service.metrics, bodies);
    }

    /** Responds to a request that needs no tip, now or by way of {@link Connection#defer}. */
    void respond(Connection connection, Request request, Route.Ungated route, Backend backend, ByteBuf out) {
        switch (route) {
            case Route.Live _ -> responses.plain(out, request, Status.OK, bodies.health("live"));
            case Route.Ready _ -> ready(request, backend, out);
            case Route.Metrics _ -> scrape(connection, request, out);
            case Route.Continue _ -> responses.proceed(out);
            case Route.Preflight(String methods) -> responses.preflight(out, request, methods);
            case Route.WrongMethod(String methods) -> responses.wrongMethod(out, request, methods);
            case Route.Rejected(Status status, String code, String message) ->
                responses.plain(out, request, status, bodies.rejection(code, message));
        }
    }

    Answerer refusing(Refused refused) {
        return (connection, request, _, out) -> refuse(connection, request, refused, out);
    }

    void refuse(Connection connection, Request request, Refused refused, ByteBuf out) {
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

    private void ready(Request request, Backend backend, ByteBuf out) {
        if (service.draining) {
            responses.refusal(out, request, Refusals.STOPPING);
        } else if (backend.ready()) {
            responses.plain(out, request, Status.OK, bodies.health("ready"));
        } else {
            responses.refusal(out, request, Refusals.NOT_READY);
        }
    }

    private void scrape(Connection connection, Request request, ByteBuf out) {
        offload(service.scrapers, connection, request, out, () -> {
            byte[] text = service.metrics.scrape();
            return later -> responses.metrics(later, request, text);
        });
    }

    /** Runs {@code work} on a worker, and what it returns on the event loop; or refuses now, and returns false. */
    boolean offload(
            Workers workers, Connection connection, Request request, ByteBuf out, Supplier<Consumer<ByteBuf>> work) {
        boolean taken = workers.offer(request.body().length(), () -> {
            Consumer<ByteBuf> response = outcomeOf(work, connection, request);
            Loops.offer(loop, () -> connection.complete(response));
        });
        if (taken) {
            connection.defer(() -> {});
        } else {
            refuse(connection, request, Refusals.OVERLOADED, out);
        }
        return taken;
    }

    private Consumer<ByteBuf> outcomeOf(Supplier<Consumer<ByteBuf>> work, Connection connection, Request request) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            Refused refused = service.failed(e);
            return later -> refuse(connection, request, refused, later);
        }
    }
}
