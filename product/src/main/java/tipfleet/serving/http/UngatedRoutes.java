package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.api.Route;

/** Responds to one event loop's requests that need no tip, such as health checks and scrapes. That loop owns it. */
record UngatedRoutes(PortState port, Responses responses, Backend backend, EventLoop loop) {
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
                Loops.offer(loop, () -> pending.respond(text.length, out -> responses.metrics(out, pending, text)));
            } catch (RuntimeException e) {
                Loops.offer(loop, () -> pending.refused(port.metrics.failed(e)));
            }
        });
        if (!taken) {
            pending.refused(Refusals.OVERLOADED);
        }
    }
}
