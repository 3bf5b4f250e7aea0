package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;
import tipfleet.ingest.blockcheck.CheckedHeader;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.trie.Rlp;
import tipfleet.lab.fleet.Child;
import tipfleet.protocol.ledger.Hex;
import tipfleet.runtime.jsonrpc.RpcEndpoint;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcResponse;
import tipfleet.serving.query.ChainView;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Holds what a replica or gateway at {@code url} answers against what anvil does. */
record FleetAnswers(URI url, Anvil anvil, Random random) {
    private static final int MOST_BATCH_CALLS = 50;

    void assertCatchesUp() throws Exception {
        awaitTip();
        long head = anvil.height();
        List<RpcCall> calls = new ArrayList<>(stateCalls("latest"));
        calls.addAll(stateCalls(Quantity.format(Math.max(0, head - random.nextInt(7)))));
        calls.add(RpcCall.of("eth_chainId"));
        calls.add(RpcCall.of("net_version"));
        for (long height = Math.max(0, head - 7); height <= head + 1; height++) {
            calls.add(RpcCall.of("eth_getBlockByNumber", Quantity.format(height), true));
            calls.add(RpcCall.of("eth_getBlockReceipts", Quantity.format(height)));
        }
        calls.add(RpcCall.of("eth_getLogs", Map.of("fromBlock", "0x0")));
        for (String address : anvil.addresses) {
            String topic = "0x" + "0".repeat(24) + address.substring(2);
            calls.add(RpcCall.of("eth_getLogs", Map.of("fromBlock", "earliest", "topics", List.of(topic))));
        }
        for (String hash : anvil.transactions.reversed().stream().limit(30).toList()) {
            calls.add(RpcCall.of("eth_getTransactionByHash", hash));
            calls.add(RpcCall.of("eth_getTransactionReceipt", hash));
        }
        assertSameAnswers(calls);
        for (String hash : anvil.transactions.reversed().stream()
                .filter(anvil.payouts::containsKey)
                .limit(15)
                .toList()) {
            assertSameTransfers(hash);
        }
    }

    boolean ledgerLost() throws IOException {
        URLConnection tip = url.resolve("/v1/tip").toURL().openConnection();
        return tip.getHeaderField("Ledger-Lost") != null;
    }

    void assertSameState(String block) throws Exception {
        assertSameAnswers(stateCalls(block));
    }

    /** A transaction that stands is served with its transfers, and only then is it in its payee's history. */
    private void assertSameTransfers(String hash) throws IOException {
        Anvil.Payout payout = anvil.payouts.get(hash);
        JsonNode receipt = anvil.call("eth_getTransactionReceipt", hash);
        boolean stands = receipt.path("status").stringValue("").equals("0x1");
        if (receipt.isObject()) {
            assertThat(get("/v1/transactions/" + hash).path("transfers"))
                    .isEqualTo(stands ? payout.transfers(receipt) : MissingNode.getInstance());
        }
        JsonNode history = get("/v1/accounts/" + payout.payee() + "/transactions?limit=100");
        assertThat(history.findValuesAsString("hash").contains(hash)).isEqualTo(stands);
    }

    JsonNode get(String path) throws IOException {
        try (InputStream body = url.resolve(path).toURL().openStream()) {
            return JSON.readTree(body).path("data");
        }
    }

    /** Asks about every account that the node has or had, also those that only contracts know of. */
    private List<RpcCall> stateCalls(String block) throws IOException {
        anvil.addresses.addAll(anvil.dumpState().get("accounts").propertyNames());
        List<RpcCall> calls = new ArrayList<>();
        for (String address : anvil.addresses) {
            calls.add(RpcCall.of("eth_getBalance", address, block));
            calls.add(RpcCall.of("eth_getTransactionCount", address, block));
        }
        return calls;
    }

    /** A batch is sent again only if the fleet refuses it and asks for that. */
    private void assertSameAnswers(List<RpcCall> calls) {
        // Each search of the logs reads the whole chain.
        int batchCalls = Math.clamp(ChainView.MAX_BLOCKS_SCANNED / (anvil.height() + 1), 1, MOST_BATCH_CALLS);
        try (RpcEndpoint fleet = new RpcEndpoint(url.resolve("/rpc"), 256 << 20)) {
            for (List<RpcCall> batch :
                    calls.stream().gather(Gatherers.windowFixed(batchCalls)).toList()) {
                RpcResponse ours = await().atMost(Child.PATIENCE)
                        .pollDelay(Duration.ZERO)
                        .until(() -> fleet.send(batch, Child.PATIENCE), response -> response.status() != 429);
                assertThat(ours.errors()).isEmpty();
                for (int i = 0; i < batch.size(); i++) {
                    assertThat(ours.replies().get(i).get("result"))
                            .as("%s", batch.get(i))
                            .isEqualTo(standard(anvil.call(batch.get(i))));
                }
            }
        }
    }

    /**
     * Mends where anvil departs from the specification: two more fields, a price of blobs where there are none, and a size
     * that is a few bytes less than the block's encoding.
     */
    private JsonNode standard(JsonNode answer) {
        for (JsonNode block : answer.findParents("totalDifficulty")) {
            block.asObject().put("size", Quantity.format(size(block))).remove("totalDifficulty");
        }
        for (JsonNode receipt : answer.findParents("cumulativeGasUsed")) {
            receipt.asObject().remove("blockTimestamp");
            if (!receipt.hasNonNull("blobGasUsed")) {
                receipt.asObject().remove("blobGasPrice");
            }
        }
        return answer;
    }

    /** Anvil's blocks have no uncles, and an empty list of withdrawals. */
    private int size(JsonNode block) {
        List<byte[]> transactions = new ArrayList<>();
        for (JsonNode transaction : block.get("transactions")) {
            JsonNode raw = anvil.call("eth_getRawTransactionByHash", transaction.get("hash"));
            byte[] sent = Hex.parse(raw.stringValue());
            transactions.add(ReplyFields.number(transaction, "type") == 0 ? sent : Rlp.bytes(sent));
        }
        return Rlp.list(CheckedHeader.of(block).encoded().rlp(), Rlp.list(transactions), Rlp.list(), Rlp.list()).length;
    }

    void awaitTip() {
        await().atMost(Child.PATIENCE)
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() ->
                        assertThat(get("/v1/tip").path("hash").stringValue()).isEqualTo(anvil.headHash()));
    }
}
