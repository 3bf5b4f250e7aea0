package tipfleet.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.blockjson.BlockJson;

/** Compares both kinds of import with a posted ledger, on every route that a replica answers from its own data. */
class ImportedRoutesIT {
    private static final String REPLICA = "replica-0";
    private static final int BLOCKS = 340;
    private static final int OWN_FIRST = 290;

    private static final String PATHS = """
            /v1/tip
            /v1/blocks/earliest
            /v1/blocks/at?time=TIME
            /v1/blocks/HEIGHT
            /v1/blocks/BLOCK
            /v1/blocks/BLOCK/transactions
            /v1/blocks/HEIGHT/payments
            /v1/transactions?before=HEIGHT
            /v1/transactions/PAYMENT
            /v1/transactions/PAYMENT/receipt
            /v1/transactions/PAYMENT/logs
            /v1/accounts/ACCOUNT
            /v1/accounts?address=ACCOUNT&address=TOKEN&height=HEIGHT
            /v1/accounts/ACCOUNT/transactions?limit=100
            /v1/accounts/ACCOUNT/transactions?order=asc&after=HEIGHT
            /v1/accounts/ACCOUNT/transactions/count
            /v1/accounts/ACCOUNT/transactions/count?at=RECENT
            /v1/accounts/ACCOUNT/transactions?at=RECENT
            /v1/accounts/ACCOUNT?at=RECENT
            /v1/transactions/PAYMENT/transfers
            /v1/transfers?account=ACCOUNT&kind=erc721&at=RECENT
            /v1/accounts/ACCOUNT/assets
            /v1/transfers?account=ACCOUNT&order=asc
            /v1/transfers?asset=TOKEN&before=HEIGHT
            /v1/logs?address=TOKEN&order=asc
            /api?module=account&action=balance&address=ACCOUNT
            /api?module=account&action=txlist&startblock=1&address=ACCOUNT&page=1&offset=50
            /v1/accounts/ACCOUNT/assets?kinds=true&order=asc
            /api?module=account&action=tokentx&startblock=1&address=ACCOUNT&page=1&offset=50
            /api?module=logs&action=getLogs&address=TOKEN&fromBlock=HEIGHT&page=1&offset=50
            /api?module=block&action=getblocknobytime&timestamp=TIME&closest=before
            /api?module=transaction&action=getstatus&txhash=PAYMENT
            """;

    private static final String CALLS = """
            eth_getBlockByNumber ["NUMBER",true]
            eth_getBlockByHash ["BLOCK",false]
            eth_getBlockReceipts ["NUMBER"]
            eth_getBlockTransactionCountByHash ["BLOCK"]
            eth_getTransactionByBlockNumberAndIndex ["NUMBER","0x1"]
            eth_getTransactionByHash ["PAYMENT"]
            eth_getTransactionReceipt ["PAYMENT"]
            eth_getBalance ["ACCOUNT","NUMBER"]
            eth_getTransactionCount ["ACCOUNT","latest"]
            eth_getLogs [{"address":"TOKEN","fromBlock":"NUMBER"}]
            eth_getLogs [{"blockHash":"BLOCK"}]
            """;

    private final List<Block> blocks = new ArrayList<>();
    private final List<String> lines = new ArrayList<>();

    @TempDir
    private Path folder;

    @Test
    void bothKindsOfImportGiveThePostedBytes() throws Exception {
        makeLedger();
        Path all = Files.write(folder.resolve("all"), lines);
        Launcher.Result first =
                Launcher.run("import", "--trust-marks", "--archive", folder.resolve("whole-archive"), all);
        assertThat(first.status()).as(first.err()).isZero();

        try (UpFleet posted = fleet("posted");
                UpFleet whole = fleet("whole");
                UpFleet below = fleet("below")) {
            post(posted, lines);
            post(below, lines.subList(OWN_FIRST, BLOCKS - 1));
            Launcher.Result second = below.run("import", "--trust-marks", all);
            assertThat(second.status()).as(second.err()).isZero();
            post(below, List.of(lines.getLast()));

            Map<String, String> expected = answers(posted);
            assertThat(expected).allSatisfy((_, answer) -> assertThat(answer).doesNotContain("\"error\"", "NOTOK"));
            for (UpFleet imported : List.of(whole, below)) {
                answers(imported)
                        .forEach((question, answer) -> assertThat(answer)
                                .as("%s in %s", question, imported.directory())
                                .isEqualTo(expected.get(question)));
            }
        }
    }

    /** The block at which one fleet begins lists every account. */
    private void makeLedger() throws IOException {
        var ledger = new SyntheticLedger(LedgerSettings.of(43, 10_000, Duration.ofSeconds(2))
                .withForkPercent(0)
                .withAccounts(300)
                .withTokens(true));
        Map<Address, Account> state = new LinkedHashMap<>();
        while (blocks.size() < BLOCKS) {
            Block made = ledger.next().toBlock();
            made.accounts().forEach(account -> state.put(account.address(), account));
            List<Account> accounts = blocks.size() == OWN_FIRST ? List.copyOf(state.values()) : made.accounts();
            blocks.add(new Block(
                    made.height(),
                    made.hash(),
                    made.parent(),
                    made.time(),
                    made.transactions(),
                    accounts,
                    made.ethereum()));
            var line = new ByteArrayOutputStream();
            BlockJson.write(blocks.getLast(), line);
            lines.add(line.toString(UTF_8));
        }
    }

    private UpFleet fleet(String name) throws IOException {
        Path archive = folder.resolve(name + "-archive");
        return new UpFleet(
                folder.resolve(name), "--archive", archive, "--replicas", 1, "--coordinators", 1, "--ledger", "none");
    }

    private static void post(UpFleet fleet, List<String> some) {
        for (String line : some) {
            Http reply = fleet.offer(line.equals(some.getLast()) ? "?wait=tip" : "", line);
            assertThat(reply.status()).as(reply.text()).isEqualTo(202);
        }
    }

    private Map<String, String> answers(UpFleet fleet) throws Exception {
        UpFleet.eventually(
                () -> fleet.query(REPLICA, "/v1/tip").at("/block/hash"),
                blocks.getLast().hash().toString()::equals);
        Map<String, String> answers = new LinkedHashMap<>();
        for (int place : List.of(1, 100, 256, OWN_FIRST - 1, OWN_FIRST, BLOCKS - 1)) {
            about(blocks.get(place), PATHS)
                    .forEach(
                            path -> answers.put(path, fleet.query(REPLICA, path).toString()));
            about(blocks.get(place), CALLS)
                    .forEach(call -> answers.put(call, call(fleet, call).toString()));
        }
        answers.put("the stream", streamAfter(fleet, blocks.get(OWN_FIRST - 5)));
        return answers;
    }

    private Stream<String> about(Block block, String templates) {
        Block recent = blocks.get(BLOCKS - 16);
        Transaction payment = block.transactions().stream()
                .filter(each -> !each.transfers().isEmpty())
                .findFirst()
                .orElseThrow();
        return templates
                .replace("RECENT", recent.height() + ":" + recent.hash())
                .replace("TIME", Long.toString(block.time()))
                .replace("HEIGHT", Long.toString(block.height()))
                .replace("NUMBER", "0x" + Long.toHexString(block.height()))
                .replace("BLOCK", block.hash().toString())
                .replace("PAYMENT", payment.hash().toString())
                .replace("ACCOUNT", payment.from().toString())
                .replace("TOKEN", payment.transfers().getFirst().asset().toString())
                .lines();
    }

    private static Http call(UpFleet fleet, String call) {
        String body = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"" + call.replace(" ", "\",\"params\":") + "}";
        return UpFleet.eventually(
                () -> Http.send(HttpRequest.newBuilder(fleet.url(REPLICA).resolve("/rpc"))
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(body))),
                reply -> reply.status() != 429);
    }

    private static String streamAfter(UpFleet fleet, Block block) {
        String path = "/v1/stream?blocks=all&after=" + block.height() + ":" + block.hash();
        HttpRequest request =
                HttpRequest.newBuilder(fleet.url(REPLICA).resolve(path)).build();
        return UpFleet.eventually(
                        () -> {
                            try (Stream<String> events = Http.CLIENT
                                    .send(request, HttpResponse.BodyHandlers.ofLines())
                                    .body()) {
                                return events.filter(line -> line.contains("transactionCount"))
                                        .limit(10)
                                        .toList();
                            }
                        },
                        events -> events.size() == 10)
                .toString();
    }
}
