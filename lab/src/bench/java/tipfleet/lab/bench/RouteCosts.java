package tipfleet.lab.bench;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.net.Mappers;
import tipfleet.storage.blockjson.BlockJson;
import tools.jackson.databind.JsonNode;

/**
 * The servers' CPU time for one request of each kind. Give it a pattern for the kinds' names, and the folders of fleets
 * from {@code up --ledger none --replicas 1}, of any release. It posts them the same blocks, and times them in turn.
 */
final class RouteCosts {
    private static final int ETHEREUM_BLOCKS = 60;
    private static final int ROUNDS = 3;
    private static final Duration TURN = Duration.ofMillis(800);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private RouteCosts() {}

    /** @param body null for a GET */
    private record Kind(String name, String path, String body) {}

    /** @param processes all that work for a request to that URL */
    private record Server(URI url, List<ProcessHandle> processes) {
        long cpuNanos() {
            return processes.stream()
                    .mapToLong(process ->
                            process.info().totalCpuDuration().orElseThrow().toNanos())
                    .sum();
        }
    }

    public static void main(String[] args) throws Exception {
        List<Block> blocks = blocks();
        List<Server> servers = new ArrayList<>();
        for (String folder : List.of(args).subList(1, args.length)) {
            JsonNode fleet = Mappers.JSON.readTree(Path.of(folder, "fleet.json"));
            publish(fleet, blocks);
            JsonNode replica = node(fleet, "replica");
            servers.add(new Server(url(replica), List.of(process(replica))));
            JsonNode gateway = node(fleet, "gateway");
            if (gateway != null) {
                servers.add(new Server(url(gateway), List.of(process(gateway), process(replica))));
            }
        }
        System.out.println("Microseconds, for each fleet's replica and then through its gateway: "
                + servers.stream().map(Server::url).toList());
        for (Kind kind : kinds(blocks)) {
            if (Pattern.compile(args[0]).matcher(kind.name()).find()) {
                System.out.println(row(kind, servers));
            }
        }
    }

    private static String row(Kind kind, List<Server> servers) throws Exception {
        int[] sizes = new int[servers.size()];
        double[][] micros = new double[servers.size()][ROUNDS];
        for (int i = 0; i < servers.size(); i++) {
            HttpResponse<String> first = HTTP.send(request(kind, servers.get(i)), BodyHandlers.ofString());
            sizes[i] = first.statusCode() == 200 && !first.body().contains("\"error\"")
                    ? first.body().length()
                    : 0;
        }
        int largest = Arrays.stream(sizes).max().orElseThrow();
        // The first round warms the compiler, and the next takes its place.
        for (int round = -1; round < ROUNDS; round++) {
            for (int i = 0; i < servers.size(); i++) {
                micros[i][Math.max(0, round)] = sizes[i] == 0 ? Double.NaN : micros(kind, servers.get(i));
            }
        }
        return "| %s | %,d |".formatted(kind.name(), largest)
                + Arrays.stream(micros)
                        .map(rounds -> " %,.0f |"
                                .formatted(Arrays.stream(rounds).sorted().toArray()[ROUNDS / 2]))
                        .collect(Collectors.joining());
    }

    private static double micros(Kind kind, Server server) throws Exception {
        HttpRequest request = request(kind, server);
        long endNanos = System.nanoTime() + TURN.toNanos();
        Callable<Integer> client = () -> {
            int answers = 0;
            do {
                var response = HTTP.send(request, BodyHandlers.ofInputStream());
                response.body().transferTo(OutputStream.nullOutputStream());
                answers += response.statusCode() == 200 ? 1 : 0;
            } while (System.nanoTime() < endNanos);
            return answers;
        };
        long cpuNanos = server.cpuNanos();
        int answers = 0;
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Integer> each :
                    clients.invokeAll(Collections.nCopies(kind.name().contains("large") ? 1 : 8, client))) {
                answers += each.get();
            }
        }
        return (server.cpuNanos() - cpuNanos) / 1e3 / answers;
    }

    private static List<Kind> kinds(List<Block> blocks) {
        Block full = blocks.getFirst();
        Block tip = blocks.getLast();
        Transaction one = tip.transactions().get(2);
        String hash = "'" + one.hash() + "'";
        String sender = "'" + one.from() + "'";
        String first = "'0x" + Long.toHexString(full.height()) + "'";
        String range = "{'fromBlock':'0x" + Long.toHexString(full.height() + 1) + "','address':'%s'}";
        String addresses = tip.transactions().stream()
                .limit(100)
                .map(each -> "address=" + each.from())
                .collect(Collectors.joining("&"));
        String search = call("eth_getLogs", "{'address':'" + MainnetLikeBlocks.TOKEN + "'}");
        return List.of(
                get("tip", "/v1/tip"),
                get("block", "/v1/blocks/" + full.height()),
                get("100 blocks", "/v1/blocks?limit=100"),
                get("100 transactions of a block", "/v1/blocks/" + full.height() + "/transactions?limit=100"),
                get("transaction", "/v1/transactions/" + one.hash()),
                get("receipt", "/v1/transactions/" + one.hash() + "/receipt"),
                get("logs", "/v1/transactions/" + one.hash() + "/logs"),
                get("balance", "/v1/accounts/" + one.from()),
                get("100 balances", "/v1/accounts?" + addresses),
                get("history", "/v1/accounts/" + one.from() + "/transactions"),
                rpc("eth_blockNumber", "", ""),
                rpc("eth_chainId", "", ""),
                rpc("eth_getBalance", "", sender),
                rpc("eth_getTransactionCount", "", sender),
                rpc("eth_getBlockTransactionCountByNumber", "", "'latest'"),
                rpc("eth_getTransactionByHash", "", hash),
                rpc("eth_getTransactionByBlockNumberAndIndex", "", "'latest','0x2'"),
                rpc("eth_getTransactionReceipt", "", hash),
                rpc("eth_getBlockByNumber", ", 200 hashes", "'latest',false"),
                rpc("eth_getBlockByNumber", ", 200 transactions", "'latest',true"),
                rpc("eth_getBlockReceipts", ", 200", "'latest'"),
                rpc("eth_getLogs", ", all of one block", "{}"),
                rpc("eth_getLogs", ", large range, a match in each block", range.formatted(MainnetLikeBlocks.TOKEN)),
                rpc("eth_getLogs", ", large range, no match", range.formatted(one.from())),
                rpc("eth_getBlockByNumber", ", large, hashes", first + ",false"),
                rpc("eth_getBlockByNumber", ", large, transactions", first + ",true"),
                rpc("eth_getBlockReceipts", ", large", first),
                new Kind(
                        "large batch of 1,000 balances",
                        "/rpc",
                        Collections.nCopies(1_000, call("eth_getBalance", sender))
                                .toString()),
                new Kind(
                        "large batch of 100 searches",
                        "/rpc",
                        Collections.nCopies(100, search).toString()));
    }

    /** A full-size block of the synthetic ledger, and then Ethereum's kind. */
    private static List<Block> blocks() {
        var synthetic = new SyntheticLedger(
                LedgerSettings.of(1, 25_000_000, Duration.ofSeconds(2)).withForkPercent(0));
        synthetic.next();
        List<Block> blocks = new ArrayList<>(List.of(synthetic.next().toBlock()));
        MainnetLikeBlocks ethereum = new MainnetLikeBlocks();
        while (blocks.size() <= ETHEREUM_BLOCKS) {
            blocks.add(ethereum.child(
                    blocks.getLast().height() + 1, blocks.getLast().hash()));
        }
        return blocks;
    }

    static void publish(JsonNode fleet, List<Block> blocks) throws IOException, InterruptedException {
        for (Block block : blocks) {
            var json = new ByteArrayOutputStream();
            BlockJson.write(block, json);
            HttpRequest post = HttpRequest.newBuilder(url(node(fleet, "feed")).resolve("/v1/blocks?wait=tip"))
                    .header("Authorization", "Bearer " + fleet.get("token").asString())
                    .POST(BodyPublishers.ofByteArray(json.toByteArray()))
                    .build();
            HttpResponse<String> response = HTTP.send(post, BodyHandlers.ofString());
            if (response.statusCode() != 202) {
                throw new IOException("block " + block.height() + " got " + response.body());
            }
        }
    }

    private static Kind get(String name, String path) {
        return new Kind(name, path, null);
    }

    private static Kind rpc(String method, String note, String params) {
        return new Kind("`" + method + "`" + note, "/rpc", call(method, params));
    }

    static String call(String method, String params) {
        return ("{'jsonrpc':'2.0','id':1,'method':'" + method + "','params':[" + params + "]}").replace('\'', '"');
    }

    private static HttpRequest request(Kind kind, Server server) {
        HttpRequest.Builder request = HttpRequest.newBuilder(server.url().resolve(kind.path()));
        return (kind.body() == null ? request : request.POST(BodyPublishers.ofString(kind.body()))).build();
    }

    static JsonNode node(JsonNode fleet, String role) {
        return fleet.get("nodes")
                .valueStream()
                .filter(node -> node.get("role").asString().equals(role))
                .findFirst()
                .orElse(null);
    }

    static URI url(JsonNode node) {
        return URI.create(node.get("url").asString());
    }

    private static ProcessHandle process(JsonNode node) {
        return ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
    }
}
