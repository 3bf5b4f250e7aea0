package tipfleet.lab.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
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
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.http.Wire;
import tipfleet.serving.websocket.ClientFrames;
import tipfleet.storage.blockjson.BlockJson;
import tools.jackson.databind.JsonNode;

/**
 * The servers' CPU time for one request of each kind. Give it a pattern for the kinds' names, and the folders of fleets
 * from {@code up --ledger none --replicas 1}, of any release. It posts them the same blocks, and times them in turn.
 */
final class RouteCosts {
    private static final int ETHEREUM_BLOCKS = 60;
    private static final int ROUNDS = 3;
    private static final int THREADS = 4;
    private static final int CONNECTIONS_A_THREAD = 16;
    private static final int LARGE_BYTES = 64 << 10;
    private static final Duration TURN = Duration.ofMillis(800);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private RouteCosts() {}

    /** @param requests as they go on the wire, about different keys */
    private record Kind(String name, boolean webSocket, List<String> requests) {}

    /** @param processes all that work for a request to that URL */
    record Server(URI url, List<ProcessHandle> processes) {
        /** The fleet's node of that role, which is its one replica or stands in front of it. */
        static Server of(JsonNode fleet, String role) {
            return new Server(
                    RouteCosts.url(node(fleet, role)),
                    Stream.of(role, "replica")
                            .distinct()
                            .map(each -> process(node(fleet, each)))
                            .toList());
        }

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
            servers.addAll(List.of(Server.of(fleet, "replica"), Server.of(fleet, "gateway")));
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
            try (Client client = new Client(kind, servers.get(i))) {
                client.send();
                String first = client.read();
                sizes[i] = first.contains("\"error\"") || first.contains("NOTOK") ? 0 : first.length();
            }
        }
        int largest = Arrays.stream(sizes).max().orElseThrow();
        // The first round warms the compiler, and the next takes its place.
        for (int round = -1; round < ROUNDS; round++) {
            for (int i = 0; i < servers.size(); i++) {
                micros[i][Math.max(0, round)] = sizes[i] == 0
                        ? Double.NaN
                        : micros(
                                kind,
                                servers.get(i),
                                largest > LARGE_BYTES || kind.name().contains("large"));
            }
        }
        return "| %s | %,d |".formatted(kind.name(), largest)
                + Arrays.stream(micros)
                        .map(rounds -> " %,.0f |"
                                .formatted(Arrays.stream(rounds).sorted().toArray()[ROUNDS / 2]))
                        .collect(Collectors.joining());
    }

    private static double micros(Kind kind, Server server, boolean large) throws Exception {
        long endNanos = System.nanoTime() + TURN.toNanos();
        Callable<Integer> client = () -> {
            int answers = 0;
            try (Resources open = new Resources()) {
                List<Client> clients = new ArrayList<>();
                while (clients.size() < (large ? 1 : CONNECTIONS_A_THREAD)) {
                    clients.add(open.add(new Client(kind, server)));
                }
                do {
                    for (Client each : clients) {
                        each.send();
                    }
                    for (Client each : clients) {
                        answers += each.read().isEmpty() ? 0 : 1;
                    }
                } while (System.nanoTime() < endNanos);
            }
            return answers;
        };
        long cpuNanos = server.cpuNanos();
        int answers = 0;
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Integer> each : clients.invokeAll(Collections.nCopies(large ? 1 : THREADS, client))) {
                answers += each.get();
            }
        }
        return (server.cpuNanos() - cpuNanos) / 1e3 / answers;
    }

    private static List<Kind> kinds(List<Block> blocks) {
        long full = blocks.getFirst().height();
        String first = "'0x" + Long.toHexString(full) + "'";
        String range = "{'fromBlock':'0x" + Long.toHexString(full + 1) + "','address':'%s'}";
        Address token = mostCommon(blocks.getFirst().transactions().stream()
                .flatMap(each -> each.transfers().stream())
                .map(Transfer::asset));
        Address busy = mostCommon(blocks.getFirst().transactions().stream().map(Transaction::from));
        Kinds kinds = new Kinds(blocks.stream()
                .skip(1)
                .flatMap(block -> block.transactions().stream())
                .toList());
        kinds.get("tip", "/v1/tip");
        kinds.get("block", "/v1/blocks/" + full);
        kinds.get("block at a time", "/v1/blocks/at?time=" + blocks.getFirst().time());
        kinds.get("100 blocks", "/v1/blocks?limit=100");
        kinds.get("100 transactions of a block", "/v1/blocks/" + full + "/transactions?limit=100");
        kinds.get("1,000 transactions of the chain", "/v1/transactions?limit=1000");
        kinds.get("payments, 200", "/v1/blocks/" + (full + 1) + "/payments");
        kinds.get("payments, large", "/v1/blocks/" + full + "/payments");
        kinds.get("transaction", "/v1/transactions/HASH");
        kinds.get("receipt", "/v1/transactions/HASH/receipt");
        kinds.get("logs of a transaction", "/v1/transactions/HASH/logs");
        kinds.get("balance", "/v1/accounts/SENDER");
        kinds.get("20 balances", "/v1/accounts?" + String.join("&", Collections.nCopies(20, "address=SENDER")));
        kinds.get("100 balances", "/v1/accounts?" + String.join("&", Collections.nCopies(100, "address=SENDER")));
        kinds.get("history, 1", "/v1/accounts/SENDER/transactions");
        kinds.get("history, 1, oldest first", "/v1/accounts/SENDER/transactions?order=asc");
        kinds.get("history, 1,000", "/v1/accounts/" + busy + "/transactions?limit=1000");
        kinds.get("history, 1,000, oldest first", "/v1/accounts/" + busy + "/transactions?limit=1000&order=asc");
        kinds.get("count", "/v1/accounts/SENDER/transactions/count");
        Block earlier = blocks.get(blocks.size() - 16);
        String at = "at=" + earlier.height() + ":" + earlier.hash();
        kinds.get("transaction, with `at`", "/v1/transactions/HASH?" + at);
        kinds.get("balance, with `at`", "/v1/accounts/SENDER?" + at);
        kinds.get("count, with `at`", "/v1/accounts/SENDER/transactions/count?" + at);
        kinds.get("history, 1,000, with `at`", "/v1/accounts/" + busy + "/transactions?limit=1000&" + at);
        kinds.get("transfers of a transaction", "/v1/transactions/HASH/transfers");
        kinds.get("assets, none", "/v1/accounts/SENDER/assets");
        kinds.get("assets, 25", "/v1/accounts/" + busy + "/assets");
        kinds.get("transfers, none", "/v1/transfers?account=SENDER");
        kinds.get("transfers, 25", "/v1/transfers?account=" + busy);
        kinds.get("transfers, 1,000", "/v1/transfers?limit=1000&asset=" + token);
        kinds.get("logs, 25", "/v1/logs?address=" + MainnetLikeBlocks.TOKEN);
        kinds.get("logs, large range, a match in each block", "/v1/logs?limit=100&address=" + MainnetLikeBlocks.TOKEN);
        kinds.get("Etherscan `balance`", "/api?module=account&action=balance&address=SENDER");
        kinds.get("Etherscan `txlist`, 1", "/api?module=account&action=txlist&address=SENDER&startblock=" + full);
        kinds.get(
                "Etherscan `tokentx`, 1,000",
                "/api?module=account&action=tokentx&sort=desc&offset=1000&contractaddress=" + token);
        kinds.get("Etherscan `proxy`", "/api?module=proxy&action=eth_getTransactionByHash&txhash=HASH");
        kinds.rpc("eth_blockNumber", "", "");
        kinds.rpc("eth_chainId", "", "");
        kinds.everyWay("eth_getBalance", "'SENDER'");
        kinds.everyWay("eth_getTransactionByHash", "'HASH'");
        kinds.everyWay("eth_getTransactionReceipt", "'HASH'");
        kinds.rpc("eth_getBlockTransactionCountByNumber", "", "'latest'");
        kinds.rpc("eth_getTransactionByBlockNumberAndIndex", "", "'latest','0x2'");
        kinds.rpc("eth_getBlockByNumber", ", 200 hashes", "'latest',false");
        kinds.rpc("eth_getBlockByNumber", ", 200 transactions", "'latest',true");
        kinds.rpc("eth_getBlockReceipts", ", 200", "'latest'");
        kinds.rpc("eth_getLogs", ", all of one block", "{}");
        kinds.rpc("eth_getLogs", ", large range, a match in each block", range.formatted(MainnetLikeBlocks.TOKEN));
        kinds.rpc("eth_getLogs", ", large range, no match", range.formatted("SENDER"));
        kinds.rpc("eth_getBlockByNumber", ", large, hashes", first + ",false");
        kinds.rpc("eth_getBlockByNumber", ", large, transactions", first + ",true");
        kinds.rpc("eth_getBlockReceipts", ", large", first);
        kinds.post(
                "`eth_getTransactionReceipt`, batch of a block's 200",
                blocks.getLast().transactions().stream()
                        .map(each -> call("eth_getTransactionReceipt", "'" + each.hash() + "'"))
                        .toList()
                        .toString());
        return kinds.all;
    }

    private static Address mostCommon(Stream<Address> addresses) {
        return Collections.max(
                        addresses
                                .filter(Objects::nonNull)
                                .collect(Collectors.groupingBy(each -> each, Collectors.counting()))
                                .entrySet(),
                        Map.Entry.comparingByValue())
                .getKey();
    }

    /** A full-size block of the synthetic ledger, and then Ethereum's kind. */
    private static List<Block> blocks() {
        var synthetic = new SyntheticLedger(LedgerSettings.of(1, 25_000_000, Duration.ofSeconds(2))
                .withForkPercent(0)
                .withTokens(true));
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

    static String call(String method, String params) {
        return ("{'jsonrpc':'2.0','id':1,'method':'" + method + "','params':[" + params + "]}").replace('\'', '"');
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

    /** Makes requests from patterns, in which HASH and SENDER stand for those of a random transaction. */
    private static final class Kinds {
        private static final Pattern KEY = Pattern.compile("HASH|SENDER");

        final List<Kind> all = new ArrayList<>();
        private final Random random = new Random(1);
        private final List<Transaction> transactions;

        Kinds(List<Transaction> transactions) {
            this.transactions = transactions;
        }

        void get(String name, String target) {
            add(name, false, target, filled -> Wire.request("GET", filled));
        }

        void rpc(String method, String note, String params) {
            post("`" + method + "`" + note, call(method, params));
        }

        void everyWay(String method, String params) {
            String call = call(method, params);
            rpc(method, "", params);
            add("`" + method + "`, WebSocket", true, call, filled -> ClientFrames.frame(ClientFrames.TEXT, filled));
            for (int size : List.of(20, 100, 1_000)) {
                post(
                        "`%s`, batch of %,d".formatted(method, size),
                        Collections.nCopies(size, call).toString());
            }
        }

        void post(String name, String body) {
            add(name, false, body, filled -> Wire.post("/rpc", filled));
        }

        private void add(String name, boolean webSocket, String pattern, UnaryOperator<String> wrap) {
            all.add(new Kind(
                    name,
                    webSocket,
                    Stream.generate(() -> KEY.matcher(pattern).replaceAll(this::key))
                            .limit(500_000 / pattern.length())
                            .map(wrap)
                            .toList()));
        }

        private String key(MatchResult name) {
            Transaction one = transactions.get(random.nextInt(transactions.size()));
            return (name.group().equals("HASH") ? one.hash() : one.from()).toString();
        }
    }

    private static final class Client implements AutoCloseable {
        private final Kind kind;
        private final int port;
        private Wire wire;

        Client(Kind kind, Server server) throws IOException {
            this.kind = kind;
            port = server.url().getPort();
            wire = new Wire(port);
            if (kind.webSocket()) {
                wire.get("/rpc", Wire.webSocketHeaders());
            }
        }

        void send() throws IOException {
            wire.send(kind.requests()
                    .get(ThreadLocalRandom.current().nextInt(kind.requests().size())));
        }

        /** The body, which is empty for a refusal. */
        String read() throws IOException {
            return kind.webSocket() ? message() : body();
        }

        private String message() throws IOException {
            String text = new String(ClientFrames.nextPayload(wire), ISO_8859_1);
            return text.contains("-32005") ? "" : text;
        }

        private String body() throws IOException {
            Wire.Response response = wire.read();
            if (!response.headers().containsKey("Transfer-Encoding")) {
                return response.status() == 200 ? response.body() : "";
            }
            try (Wire ending = wire) {
                wire = new Wire(port);
                return new String(ending.rest(), ISO_8859_1);
            }
        }

        @Override
        public void close() throws IOException {
            wire.close();
        }
    }
}
