package tipfleet.storage.store;

import io.netty.handler.codec.http.HttpMethod;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.Tip;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.storage.search.SlowReads;
import tools.jackson.databind.JsonNode;

/** Answers the API's queries from one store of a fleet, at the end of its chain. */
final class StoreQueries {
    private StoreQueries() {}

    static JsonNode get(StoreFleet fleet, String id, String target) {
        var query = (Route.Query<?>) Router.route(HttpMethod.GET, target);
        return read(
                fleet, id, at -> query.answer(at.newView(), "", new Bodies()).body());
    }

    static JsonNode read(StoreFleet fleet, String id, Function<TipGate.Admitted, ByteBuffer> reader) {
        try (Snapshot snapshot = fleet.stores.get(id).pin(fleet.chain.getLast().hash())) {
            var at = new TipGate.Admitted(new Tip(1, null, 0, Finality.NONE), snapshot);
            ByteBuffer body = SlowReads.allow(System.nanoTime() + TimeUnit.MINUTES.toNanos(5), () -> reader.apply(at));
            return RpcFixture.JSON.readTree(StandardCharsets.UTF_8.decode(body).toString());
        }
    }
}
