package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.http.Wire;
import tipfleet.serving.query.BlockName;
import tools.jackson.databind.JsonNode;

/**
 * A client of a stream that watches accounts, which checks each event against a {@link WatchedLedger}. It stands at a block, and may only
 * move to a descendant with no match in between, or at a fork to an ancestor. So a skipped or repeated block fails at the next event.
 */
public final class Watcher implements AutoCloseable {
    public final Set<Address> accounts;
    public int payments;
    public int forks;

    private final WatchedLedger ledger;
    private Block at;

    /** Where a client stands that ignores ids without an event. */
    private Block lastEvent;

    private Wire wire;

    public Watcher(WatchedLedger ledger, Set<Address> accounts, Block after) {
        this.ledger = ledger;
        this.accounts = accounts;
        at = after;
        lastEvent = after;
    }

    /** Drops what it has not read, and returns whether the server took the new stream. */
    public boolean reconnect(int port, boolean fromLastEvent) throws IOException {
        close();
        at = fromLastEvent ? lastEvent : at;
        String target = "/v1/stream?" + WatchedLedger.query(accounts);
        String name = BlockName.of(at.header()).toString();
        wire = new Wire(port)
                .send(
                        fromLastEvent
                                ? Wire.request("GET", target + "&after=" + name)
                                : Wire.request("GET", target, "Last-Event-ID: " + name));
        int status = wire.readHead().status();
        assertThat(status).isIn(200, 503);
        if (status != 200) {
            close();
        }
        return status == 200;
    }

    public boolean hasReached(Block tip) {
        return at.hash().equals(tip.hash());
    }

    /** Takes one event or comment, and returns whether the stream goes on. */
    public boolean read() {
        if (wire == null) {
            return false;
        }
        Map<String, String> fields;
        try {
            fields = wire.fields();
        } catch (IOException _) {
            return false;
        }
        String event = fields.getOrDefault("event", "");
        JsonNode data = event.isEmpty()
                ? null
                : Mappers.JSON.readTree(fields.get("data")).path("data");
        switch (event) {
            case "payments" -> {
                Block block = named(data);
                assertThat(fields)
                        .containsEntry("id", BlockName.of(block.header()).toString());
                assertThat(block.height()).as("the height after " + at.header()).isGreaterThan(at.height());
                passOverTo(ledger.find(block.parent()));
                assertThat(data.get("items").toString()).isNotEqualTo("[]").isEqualTo(ledger.expected(block, accounts));
                at = lastEvent = block;
                payments++;
            }
            case "fork" -> {
                Block ancestor = named(data.get("commonAncestor"));
                passOverTo(named(data.get("abandoned")));
                assertThat(ledger.chainTo(at).stream().map(Block::hash)).contains(ancestor.hash());
                at = lastEvent = ancestor;
                forks++;
            }
            case "safe", "finalized" ->
                assertThat(ledger.chainTo(at).stream().map(Block::hash))
                        .as("the blocks before a mark")
                        .contains(named(data).hash());
            case "" -> {
                if (fields.containsKey("id")) {
                    passOverTo(ledger.find(BlockName.parse(fields.get("id")).hash()));
                }
            }
            default -> assertThat(event).isIn("unavailable", "lost", "following");
        }
        return !event.equals("unavailable");
    }

    private Block named(JsonNode name) {
        Block block = ledger.find(Hash.parse(name.get("hash").asString()));
        assertThat(name.get("height").longValue()).isEqualTo(block.height());
        return block;
    }

    private void passOverTo(Block block) {
        List<Block> chain = ledger.chainTo(block);
        assertThat(chain.stream().map(Block::hash))
                .as("the ancestors of " + block.header())
                .contains(at.hash());
        for (Block passed : chain) {
            if (passed.height() > at.height()) {
                assertThat(ledger.expected(passed, accounts))
                        .as("skipped " + passed.header())
                        .isEqualTo("[]");
            }
        }
        at = block;
    }

    @Override
    public void close() throws IOException {
        if (wire != null) {
            wire.close();
        }
    }
}
