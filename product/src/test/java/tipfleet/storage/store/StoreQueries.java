package tipfleet.storage.store;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.storage.search.QueryReads;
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
        try (Snapshot snapshot = fleet.stores.get(id).pin(fleet.chain.getLast().hash(), fleet.past)) {
            var at = new TipGate.Admitted(new Tip(1, null, 0, Finality.NONE), snapshot);
            ByteBuffer body =
                    QueryReads.waiting(System.nanoTime() + TimeUnit.MINUTES.toNanos(5), () -> reader.apply(at));
            return RpcFixture.JSON.readTree(StandardCharsets.UTF_8.decode(body).toString());
        }
    }

    /** Adds a block in which that sender has a transaction for each list of transfers. */
    static void publish(StoreFleet fleet, Address sender, List<List<Transfer>> transfers) throws IOException {
        long height = fleet.chain.size();
        List<Transaction> all = IntStream.range(0, transfers.size())
                .mapToObj(index -> new Transaction(
                        new Hash(height, index, 1, 0),
                        sender,
                        sender,
                        Amount.ZERO,
                        Amount.ZERO,
                        0,
                        true,
                        Bytes.EMPTY,
                        Bytes.EMPTY,
                        transfers.get(index)))
                .toList();
        fleet.repost(new Block(
                height,
                new Hash(height, 0, 2, 0),
                height == 0 ? Stores.ORIGIN : fleet.chain.getLast().hash(),
                height,
                all,
                List.of(),
                Bytes.EMPTY));
        fleet.grow(1);
    }
}
