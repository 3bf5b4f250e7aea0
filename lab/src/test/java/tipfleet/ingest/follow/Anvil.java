package tipfleet.ingest.follow;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.protocol.ledger.Address;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/** A real Ethereum node that mines only when told to. */
final class Anvil implements AutoCloseable {
    /** Each address that was funded at genesis or that a transaction aimed at, on any branch. */
    final Set<String> addresses = new TreeSet<>();

    /** Every transaction that was sent, on any branch. */
    final List<String> transactions = new ArrayList<>();

    final URI url;
    private final Child child;
    private final NodeClient client;
    private final List<String> senders;
    private long time = 2_000_000_000;

    Anvil(Path folder, String... options) throws IOException {
        int port = FreePorts.findRange(1);
        List<String> command = new ArrayList<>(
                List.of(Programs.anvil().toString(), "--no-mining", "--silent", "--port", Integer.toString(port)));
        command.addAll(List.of("--cache-path", folder.resolve("anvil-" + port).toString()));
        command.addAll(List.of(options));
        child = Child.start(folder, new ProcessBuilder(command));
        url = URI.create("http://127.0.0.1:" + port);
        client = new NodeClient(url, 100);
        senders = await().atMost(Child.PATIENCE)
                .ignoreExceptions()
                .until(() -> call("eth_accounts"), JsonNode::isArray)
                .valueStream()
                .map(JsonNode::stringValue)
                .toList();
        addresses.addAll(senders);
    }

    JsonNode call(String method, Object... params) {
        try {
            return client.call(method, params);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    long height() {
        return Quantity.parseLong(call("eth_blockNumber").stringValue());
    }

    String headHash() {
        return call("eth_getBlockByNumber", "latest", false).get("hash").stringValue();
    }

    /** Mines blocks of up to four random transactions. The last funded account is left as genesis made it. */
    synchronized void mine(int blocks, Random random) {
        for (int i = 0; i < blocks; i++) {
            for (int count = random.nextInt(5); count > 0; count--) {
                send(random);
            }
            String miner = new Address(0, 1, random.nextInt(3)).toString();
            addresses.add(miner);
            call("anvil_setCoinbase", miner);
            // A time of its own gives each block a hash of its own.
            call("evm_mine", time++);
        }
    }

    synchronized void fork(int depth, int newBlocks, Random random) {
        call("anvil_rollback", depth);
        mine(newBlocks, random);
    }

    @Override
    public void close() {
        client.close();
        child.close();
    }

    private void send(Random random) {
        String target = new Address(0, 2, random.nextInt(40)).toString();
        String pushTarget = "73" + target.substring(2);
        Map<String, String> transaction = new HashMap<>();
        transaction.put("from", senders.get(random.nextInt(senders.size() - 1)));
        transaction.put("value", Quantity.format(1 + random.nextInt(1_000_000)));
        transaction.put("gas", "0x30000");
        // With no recipient, the data runs as a new contract's constructor.
        switch (random.nextInt(6)) {
            case 0 -> transaction.put("to", target);
            // CALL the target with the value: an internal transfer.
            case 1 -> transaction.put("data", "0x600080808034" + pushTarget + "5af100");
            // SELFDESTRUCT in the target's favour.
            case 2 -> transaction.put("data", "0x" + pushTarget + "ff");
            // LOG1 and LOG2 with the target as a topic. The contract keeps the value.
            case 3 -> transaction.put("data", "0x" + pushTarget + "8060206000a1600160006000a200");
            // CREATE a second contract with the value.
            case 4 -> transaction.put("data", "0x60008034f000");
            // Pay the target and then REVERT, which leaves only the fee.
            default -> transaction.put("data", "0x600080808034" + pushTarget + "5af1600080fd");
        }
        addresses.add(target);
        transactions.add(call("eth_sendTransaction", transaction).stringValue());
    }
}
