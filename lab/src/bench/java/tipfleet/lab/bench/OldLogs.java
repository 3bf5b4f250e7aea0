package tipfleet.lab.bench;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Mappers;
import tools.jackson.databind.JsonNode;

/**
 * Times searches of old logs, and old receipts. Give it the folders of new fleets from {@code up --ledger none --replicas 1}, whose
 * budgets decide how much is evicted. It posts them the same blocks, and prints each answer's hash, which must not differ.
 */
final class OldLogs {
    private static final int BLOCKS = 2200;
    private static final int ROUNDS = 3;

    /** Outlasts the replica's caches of the archive. */
    private static final Duration COOLING = Duration.ofSeconds(65);

    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private OldLogs() {}

    public static void main(String[] args) throws Exception {
        List<JsonNode> fleets = List.of(args).stream()
                .map(folder -> Mappers.JSON.readTree(Path.of(folder, "fleet.json")))
                .toList();
        MainnetLikeBlocks ledger = new MainnetLikeBlocks();
        List<String> receipts = new ArrayList<>();
        Hash parent = new Hash(0, 0, 0, 0);
        for (int height = 0; height < BLOCKS; height++) {
            Block block = ledger.child(height, parent);
            parent = block.hash();
            receipts.add(RouteCosts.call(
                    "eth_getTransactionReceipt",
                    "'" + block.transactions().get(2).hash() + "'"));
            for (JsonNode fleet : fleets) {
                RouteCosts.publish(fleet, List.of(block));
            }
        }
        String search = "{'fromBlock':'0x0','toBlock':'0x7cf','address':'%s'}";
        for (int round = 0; round < ROUNDS; round++) {
            Thread.sleep(COOLING);
            time("one receipt", receipts.get(1000), fleets);
            time("100 receipts of neighbouring blocks", receipts.subList(0, 100).toString(), fleets);
            time(
                    "50 receipts far apart",
                    IntStream.range(10, 60)
                            .mapToObj(i -> receipts.get(33 * i))
                            .toList()
                            .toString(),
                    fleets);
            Thread.sleep(COOLING);
            time(
                    "2,000 blocks, no match",
                    RouteCosts.call("eth_getLogs", search.formatted("0x" + "1".repeat(40))),
                    fleets);
            time(
                    "the same, a match in each",
                    RouteCosts.call("eth_getLogs", search.formatted(MainnetLikeBlocks.TOKEN)),
                    fleets);
        }
    }

    private static void time(String name, String body, List<JsonNode> fleets) throws Exception {
        StringBuilder row = new StringBuilder("| " + name + " |");
        for (JsonNode fleet : fleets) {
            URI replica = RouteCosts.url(RouteCosts.node(fleet, "replica"));
            long readsBefore = archiveReads(replica);
            long startNanos = System.nanoTime();
            HttpResponse<String> answer = HTTP.send(
                    HttpRequest.newBuilder(replica.resolve("/rpc"))
                            .POST(BodyPublishers.ofString(body))
                            .build(),
                    BodyHandlers.ofString());
            long millis = (System.nanoTime() - startNanos) / 1_000_000;
            row.append(" %,d ms, %,d reads, status %d, hash %08x |"
                    .formatted(
                            millis,
                            archiveReads(replica) - readsBefore,
                            answer.statusCode(),
                            answer.body().hashCode()));
        }
        System.out.println(row);
    }

    private static long archiveReads(URI replica) throws Exception {
        return HTTP.send(HttpRequest.newBuilder(replica.resolve("/metrics")).build(), BodyHandlers.ofLines())
                .body()
                .filter(line -> line.startsWith("tipfleet_history_archive_reads_total"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
