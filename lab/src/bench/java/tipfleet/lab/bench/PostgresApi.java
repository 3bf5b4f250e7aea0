package tipfleet.lab.bench;

import static tipfleet.lab.bench.PostgresLoader.INDEX_BITS;

import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.pgclient.PgBuilder;
import io.vertx.pgclient.PgConnectOptions;
import io.vertx.sqlclient.PoolOptions;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.SqlClient;
import io.vertx.sqlclient.Tuple;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import tipfleet.lab.model.Query;

/**
 * The routes of the standard mix, answered from {@link PostgresLoader}'s tables. Each answer is one prepared statement,
 * and so comes from one snapshot, whose newest block it names. Statements are pipelined over a Unix socket.
 */
final class PostgresApi extends VerticleBase {
    private static final HexFormat HEX = HexFormat.of();
    private static final int PAGE = Query.DEFAULT_LIMIT;
    private static final String NOT_FOUND = "\"error\":{\"code\":\"not_found\",\"message\":\"not found\"%s}";
    private static final String NO_HEIGHT = NOT_FOUND.formatted("");
    private static final String NO_HASH = NOT_FOUND.formatted(",\"historyFrom\":1");

    private static final String TIP = "SELECT height, hash, * FROM blocks ORDER BY 1 DESC LIMIT 1";
    private static final String BLOCK_AT = atTip("SELECT * FROM blocks WHERE height = $1");
    private static final String BLOCK = atTip("SELECT * FROM blocks WHERE hash = $1");
    private static final String ACCOUNT = atTip("""
            SELECT $1::bytea, balance::text, nonce FROM (SELECT) AS one LEFT JOIN accounts ON address = $1""");
    private static final String ACCOUNTS = atTip("""
            SELECT address, balance::text, nonce FROM unnest($1::bytea[]) WITH ORDINALITY AS asked (address, rank)
            LEFT JOIN accounts USING (address) ORDER BY rank""");
    private static final String PAYMENTS = """
            SELECT place, time, nonce, succeeded, block, hash, sender, recipient, value::text, fee::text, data
            FROM payments WHERE place < (tip.height + 1) << %d AND""".formatted(INDEX_BITS);
    private static final String PAYMENT = atTip(PAYMENTS + " hash = $1");
    private static final String HISTORY = atTip("""
            (%1$s place < $2 AND sender = $1 ORDER BY place DESC LIMIT %2$d) UNION ALL
            (%1$s place < $2 AND recipient = $1 AND sender <> $1 ORDER BY place DESC LIMIT %2$d)
            ORDER BY place DESC LIMIT %2$d""".formatted(PAYMENTS, PAGE + 1));

    private final int port;
    private final PgConnectOptions database;
    private final int connections;

    /** Used in turn. One pool would put all its queries on its first connection, and so on one core. */
    private final List<SqlClient> clients = new ArrayList<>();

    private int turn;

    private PostgresApi(int port, PgConnectOptions database, int connections) {
        this.port = port;
        this.database = database;
        this.connections = connections;
    }

    /** Takes its port, PostgreSQL's socket folder and port, the number of threads, and the connections of each. */
    public static void main(String[] arguments) {
        var database = new PgConnectOptions()
                .setHost(arguments[1])
                .setPort(Integer.parseInt(arguments[2]))
                .setUser("bench")
                .setDatabase("postgres")
                .setCachePreparedStatements(true)
                // A statement keeps its first plan, which is made while the tables are nearly empty.
                .addProperty("plan_cache_mode", "force_generic_plan")
                .addProperty("enable_seqscan", "off")
                .addProperty("enable_bitmapscan", "off")
                .addProperty("enable_hashjoin", "off")
                .addProperty("enable_mergejoin", "off")
                .addProperty("enable_sort", "off");
        int threads = Integer.parseInt(arguments[3]);
        Vertx.vertx(new VertxOptions().setEventLoopPoolSize(threads).setPreferNativeTransport(true))
                .deployVerticle(
                        () -> new PostgresApi(Integer.parseInt(arguments[0]), database, Integer.parseInt(arguments[4])),
                        new DeploymentOptions().setInstances(threads))
                .await();
    }

    /** Every row begins with the tip's height and hash. If the query finds nothing, one row has only those. */
    private static String atTip(String query) {
        return "SELECT * FROM (SELECT height, hash FROM blocks ORDER BY height DESC LIMIT 1) AS tip"
                + " LEFT JOIN LATERAL (" + query + ") AS found ON true";
    }

    @Override
    public Future<?> start() {
        while (clients.size() < connections) {
            clients.add(PgBuilder.client()
                    .connectingTo(database)
                    .with(new PoolOptions().setMaxSize(1))
                    .using(vertx)
                    .build());
        }
        return vertx.createHttpServer(
                        new HttpServerOptions().setHttp2ClearTextEnabled(false).setAcceptBacklog(4096))
                .requestHandler(this::route)
                .listen(port, "127.0.0.1");
    }

    private void route(HttpServerRequest request) {
        String[] path = request.path().split("/", -1);
        String key = path.length > 3 ? path[3] : "";
        switch (path[2]) {
            case "tip", "ready" -> one(request, TIP, Tuple.tuple(), NO_HEIGHT, PostgresApi::header);
            case "transactions" -> one(request, PAYMENT, Tuple.of(bytes(key)), NO_HASH, PostgresApi::payment);
            case "blocks" -> {
                if (key.startsWith("0x")) {
                    one(request, BLOCK, Tuple.of(bytes(key)), NO_HASH, PostgresApi::header);
                } else {
                    one(request, BLOCK_AT, Tuple.of(Long.parseLong(key)), NO_HEIGHT, PostgresApi::header);
                }
            }
            case "accounts" -> {
                if (key.isEmpty()) {
                    accounts(request);
                } else if (path.length > 4) {
                    history(request, key);
                } else {
                    one(request, ACCOUNT, Tuple.of(bytes(key)), NO_HASH, PostgresApi::account);
                }
            }
            default -> request.response().setStatusCode(400).end();
        }
    }

    private void one(
            HttpServerRequest request, String query, Tuple keys, String error, BiConsumer<StringBuilder, Row> item) {
        answer(request, query, keys, (json, rows) -> {
            if (rows.getFirst().getValue(2) == null) {
                request.response().setStatusCode(404);
                json.append(error);
            } else {
                item.accept(json.append("\"data\":"), rows.getFirst());
            }
        });
    }

    private void accounts(HttpServerRequest request) {
        Buffer[] addresses = request.params().getAll("address").stream()
                .map(PostgresApi::bytes)
                .toArray(Buffer[]::new);
        answer(
                request,
                ACCOUNTS,
                Tuple.tuple().addArrayOfBuffer(addresses),
                (json, rows) -> items(json, rows, PostgresApi::account).append('}'));
    }

    private void history(HttpServerRequest request, String address) {
        String cursor = request.getParam("cursor");
        long before = cursor == null ? Long.MAX_VALUE : Long.parseLong(cursor);
        answer(request, HISTORY, Tuple.of(bytes(address), before), (json, rows) -> {
            int count = rows.getFirst().getValue(2) == null ? 0 : Math.min(PAGE, rows.size());
            items(json, rows.subList(0, count), PostgresApi::payment)
                    .append(",\"next\":")
                    .append(rows.size() > PAGE ? "\"" + rows.get(PAGE - 1).getLong(2) + "\"" : "null")
                    .append(",\"historyFrom\":1}");
        });
    }

    private void answer(
            HttpServerRequest request, String query, Tuple keys, BiConsumer<StringBuilder, List<Row>> outcome) {
        turn = (turn + 1) % connections;
        clients.get(turn).preparedQuery(query).execute(keys).onComplete((found, failure) -> {
            if (failure != null || found.size() == 0) {
                request.response().setStatusCode(503).end(failure == null ? "no block yet" : failure.toString());
                return;
            }
            List<Row> rows = found.stream().toList();
            long height = rows.getFirst().getLong(0);
            String hash = hex(rows.getFirst(), 1);
            var json = new StringBuilder(1024 * rows.size());
            json.append("{\"block\":{\"height\":").append(height);
            outcome.accept(json.append(",\"hash\":\"0x").append(hash).append("\"},"), rows);
            request.response()
                    .putHeader("Content-Type", "application/json")
                    .putHeader("Ledger-Block", height + ":0x" + hash)
                    .end(Buffer.buffer(json.append('}').toString().getBytes(StandardCharsets.ISO_8859_1)));
        });
    }

    private static StringBuilder items(StringBuilder json, List<Row> rows, BiConsumer<StringBuilder, Row> item) {
        json.append("\"data\":{\"items\":[");
        for (int i = 0; i < rows.size(); i++) {
            item.accept(json.append(i == 0 ? "" : ","), rows.get(i));
        }
        return json.append(']');
    }

    private static void header(StringBuilder json, Row row) {
        json.append("{\"height\":").append(row.getLong(2));
        json.append(",\"hash\":\"0x").append(hex(row, 3));
        json.append("\",\"parent\":\"0x").append(hex(row, 4));
        json.append("\",\"time\":").append(row.getLong(5));
        json.append(",\"transactionCount\":").append(row.getLong(6)).append('}');
    }

    private static void account(StringBuilder json, Row row) {
        boolean known = row.getValue(3) != null;
        json.append("{\"address\":\"0x").append(hex(row, 2));
        json.append("\",\"balance\":\"").append(known ? row.getString(3) : "0");
        json.append("\",\"nonce\":").append(known ? row.getLong(4) : 0).append('}');
    }

    private static void payment(StringBuilder json, Row row) {
        long place = row.getLong(2);
        json.append("{\"hash\":\"0x").append(hex(row, 7));
        json.append("\",\"from\":\"0x").append(hex(row, 8));
        json.append("\",\"to\":").append(row.getValue(9) == null ? "null" : "\"0x" + hex(row, 9) + "\"");
        json.append(",\"value\":\"").append(row.getString(10));
        json.append("\",\"fee\":\"").append(row.getString(11));
        json.append("\",\"nonce\":").append(row.getLong(4));
        json.append(",\"status\":\"").append(row.getBoolean(5) ? "success" : "failed");
        json.append("\",\"data\":\"0x").append(hex(row, 12));
        json.append("\",\"blockHeight\":").append(place >> INDEX_BITS);
        json.append(",\"blockHash\":\"0x").append(hex(row, 6));
        json.append("\",\"blockTime\":").append(row.getLong(3));
        json.append(",\"index\":").append(place % (1 << INDEX_BITS)).append('}');
    }

    private static String hex(Row row, int column) {
        return HEX.formatHex(row.getBuffer(column).getBytes());
    }

    private static Buffer bytes(String hex) {
        return Buffer.buffer(HEX.parseHex(hex, "0x".length(), hex.length()));
    }
}
