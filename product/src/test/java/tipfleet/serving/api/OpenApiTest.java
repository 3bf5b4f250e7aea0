package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.api.Sample.ALICE;
import static tipfleet.serving.api.Sample.B9;
import static tipfleet.serving.api.Sample.WITH_LOGS;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.serving.admission.ManualGate.Mode;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
import tipfleet.serving.query.AssetsRead;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Cursor.ListName;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.serving.query.PageRead;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The query port sends what docs/openapi.yaml says, and everything that it says. */
class OpenApiTest {
    private static final String CALL = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\"}";
    static final String[] UPGRADE = {
        "Connection: Upgrade",
        "Upgrade: websocket",
        "Sec-WebSocket-Version: 13",
        "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ=="
    };

    @AutoClose
    private final TestServer replica = new TestServer();

    private final OpenApi api = new OpenApi();

    @Test
    void everyDocumentedResponseIsSentAndFitsItsSchema() throws IOException {
        replica.gate.moveTo(A7, A8, WITH_LOGS);
        Hash paid = WITH_LOGS.transactions().getFirst().hash();
        String transfers = "/v1/transfers?account=" + Sample.NOBODY;
        String logs = "/v1/logs?limit=2&address=" + Sample.BOB;
        List<String> targets = List.of(
                "/v1/tip",
                "/v1/blocks/8",
                "/v1/blocks/99",
                "/v1/blocks/x",
                "/v1/blocks/8/transactions",
                "/v1/blocks/99/transactions",
                "/v1/blocks/9/transactions?cursor=" + abandoned(ListName.BLOCK_TRANSACTIONS),
                "/v1/blocks/8/transactions?limit=0",
                "/v1/blocks/at?time=1800000017",
                "/v1/blocks/at?time=1",
                "/v1/blocks/at",
                "/v1/blocks/8/payments",
                "/v1/blocks/9/payments",
                "/v1/blocks/99/payments",
                "/v1/blocks/x/payments",
                "/v1/transactions?limit=2",
                "/v1/transactions?limit=0",
                "/v1/transactions?cursor=" + abandoned(ListName.TRANSACTIONS),
                "/v1/accounts/" + ALICE + "/transactions/count",
                "/v1/accounts/x/transactions/count",
                "/v1/accounts/" + ALICE + "/assets",
                "/v1/accounts/x/assets",
                "/v1/accounts/" + ALICE + "/assets?cursor=" + abandoned(ListName.assets(ALICE)),
                transfers,
                abandoned(transfers),
                "/v1/transfers",
                logs,
                abandoned(logs),
                "/v1/logs",
                "/v1/tip?height=1",
                "/v1/stream?height=1",
                "/v1/blocks?limit=2",
                "/v1/blocks?limit=0",
                "/v1/blocks?cursor=" + abandoned(ListName.BLOCKS),
                "/v1/transactions/" + A8.transactions().getLast().hash(),
                "/v1/transactions/" + paid,
                "/v1/transactions/" + paid + "/receipt",
                "/v1/transactions/" + A9.hash() + "/receipt",
                "/v1/transactions/x/receipt",
                "/v1/transactions/" + paid + "/logs?limit=2",
                "/v1/transactions/" + paid + "/logs?cursor=" + abandoned(ListName.logs(paid)),
                "/v1/transactions/" + A9.hash() + "/logs",
                "/v1/transactions/x/logs",
                "/v1/transactions/" + paid + "/transfers",
                "/v1/transactions/x/transfers",
                "/v1/accounts?height=8&address=" + ALICE,
                "/v1/accounts?height=99&address=" + ALICE,
                "/v1/accounts/" + ALICE + "?height=8",
                "/v1/accounts/" + ALICE + "?height=99",
                "/v1/transactions/" + A9.hash(),
                "/v1/transactions/x",
                "/v1/accounts?address=" + ALICE,
                "/v1/accounts",
                "/v1/accounts/" + ALICE,
                "/v1/accounts/x",
                "/v1/accounts/" + ALICE + "/transactions?limit=4",
                "/v1/accounts/" + ALICE + "/transactions?cursor=" + abandoned(ListName.history(ALICE)),
                "/v1/accounts/x/transactions",
                "/v1/stream",
                "/",
                "/openapi.yaml",
                "/health/live",
                "/health/ready",
                "/metrics");
        List<String> calls =
                List.of(CALL, "[" + CALL + ",1]", "{", CALL.replace("blockNumber", "x"), " ".repeat(1_100_000));

        String notification = CALL.replace("\"id\":1,", "");
        api.check(
                "POST",
                "/rpc",
                replica.connect().send(Wire.post("/rpc", notification)).read());
        api.check("GET", "/rpc", replica.get("/rpc", UPGRADE));
        replica.get("/v1/blocks?limit=2", "Ledger-Quota: 1");
        api.check("GET", "/v1/tip", replica.get("/v1/tip", "Ledger-Quota: 1", "Ledger-Timing: true"));
        for (Mode mode : List.of(Mode.CONFIRM, Mode.REFUSE)) {
            replica.gate.mode = mode;
            for (String target : targets) {
                api.check("GET", target, replica.get(target));
                api.check("GET", target, replica.get(target, "If-None-Match: \"" + WITH_LOGS.hash() + '"'));
                for (String at : List.of("9:" + WITH_LOGS.hash(), "9:" + B9.hash(), "6:" + A7.parent())) {
                    if (target.startsWith("/v1/")) {
                        api.check("GET", target, replica.get(AtTest.at(target, at)));
                    }
                }
            }
            for (String target : List.of(
                    "/api?module=account&action=txlist&startblock=7&address=" + ALICE,
                    "/v2/api?module=proxy&action=eth_blockNumber")) {
                api.check("GET", target, replica.get(target));
            }
            for (String rest : List.of("8/payments", "99/payments", "x/payments", "8/payments?at=9:" + B9.hash())) {
                String post = Wire.post("/v1/blocks/" + rest, WatchedLedger.body(List.of(ALICE)));
                api.check(
                        "POST",
                        "/v1/blocks/" + rest,
                        replica.connect().send(post).read());
            }
            for (String call : calls) {
                api.check(
                        "POST",
                        "/rpc",
                        replica.connect().send(Wire.post("/rpc", call)).read());
            }
        }

        replica.gate.mode = Mode.CONFIRM;
        replica.gate.moveTo(A7, A8, WITH_LOGS).duringRead = () -> {
            throw new OutOfTimeException(null);
        };
        for (String target : targets) {
            if (Router.route(HttpMethod.GET, target) instanceof Route.Query<?> query
                    && query.read() instanceof PageRead<?>) {
                api.check("GET", target, replica.get(target));
            }
        }

        Transaction airdrop = A7.transactions()
                .getFirst()
                .withTransfers(IntStream.rangeClosed(0, AssetsRead.MOST_ASSETS)
                        .mapToObj(token -> new Transfer(new Address(1, 0, token), ALICE, ALICE, Amount.ZERO))
                        .toList());
        replica.gate.moveTo(new Block(7, A7.hash(), A7.parent(), 0, List.of(airdrop), List.of(), Bytes.EMPTY));
        String assets = "/v1/accounts/" + ALICE + "/assets";
        api.check("GET", assets, replica.get(assets));

        assertThat(api.unseen("queries")).isEmpty();
        assertThat(api.unseen("monitoring")).isEmpty();
    }

    private static String abandoned(String target) {
        var query = (Route.Query<?>) Router.route(HttpMethod.GET, target);
        return target + "&cursor="
                + abandoned(((PageRead<?>) query.read()).paging().list());
    }

    private static Cursor abandoned(ListName list) {
        return new Cursor(list, BlockName.of(B9.header()), 0);
    }

    @Test
    void streamEventsFitTheirSchemas() throws IOException {
        Wire stream = replica.connect();
        stream.get("/v1/stream");
        api.checkSchema("HeaderAnswer", stream.event().get("data"));

        Wire watcher = replica.connect();
        watcher.get("/v1/stream?account=" + ALICE);
        api.checkSchema("WatchedPaymentsAnswer", watcher.event().get("data"));

        replica.gate.moveTo(A7, A8, B9);
        replica.server.tipChanged();
        api.checkSchema("ForkAnswer", stream.event().get("data"));
        stream.event();

        replica.server.close();
        api.checkSchema("Refusal", stream.event().get("data"));
    }

    /** Generators drop one or the other, and their clients then return empty objects. */
    @Test
    void noSchemaHasBothAReferenceAndProperties() {
        JsonNode document = new YAMLMapper().readTree(Path.of("docs/openapi.yaml"));

        assertThat(document.findParents("$ref")).isNotEmpty().noneMatch(schema -> schema.has("properties"));
    }

    @Test
    void schemasAllowAddedMembersButTheCheckNoticesOne() throws IOException {
        JsonNode document = new YAMLMapper().readTree(Path.of("docs/openapi.yaml"));
        String added = replica.get("/v1/tip").body().replace("\"time\"", "\"added\":1,\"time\"");

        assertThat(document.findValues("additionalProperties")).allMatch(JsonNode::asBoolean);
        assertThatThrownBy(() -> api.checkSchema("HeaderAnswer", added)).hasMessageContaining("'added'");
    }

    @Test
    void theCheckNoticesAWrongField() throws IOException {
        String wrong = replica.get("/v1/tip").body().replace("\"time\"", "\"timestamp\"");

        assertThatThrownBy(() -> api.checkSchema("HeaderAnswer", wrong))
                .hasMessageContaining("required property 'time'");
    }
}
