package tipfleet.lab.promises;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes small blocks as JSON, in any tree that a test asks for. A block takes up recent payments that are not on its
 * own chain, so abandoned payments come again at other heights.
 */
final class HandLedger {
    static final int ACCOUNTS = 4;

    private static final String MAX_AMOUNT =
            "115792089237316195423570985008687907853269984665640564039457584007913129639935";
    private static final int RECENT_PAYMENTS = 12;

    /** A block as it is published. The first has no parent. */
    record Block(ObjectNode json, Block parent) {
        String hash() {
            return json.path("hash").asString();
        }

        long height() {
            return json.path("height").asLong();
        }

        Block ancestor(int depth) {
            return depth == 0 ? this : parent.ancestor(depth - 1);
        }

        /** This block and its ancestors, newest first. */
        Stream<Block> chain() {
            return Stream.iterate(this, block -> block != null, Block::parent);
        }

        List<JsonNode> transactions() {
            return json.path("transactions").valueStream().toList();
        }

        @Override
        public String toString() {
            return json.toString();
        }
    }

    private final Random random = new Random(1);
    private final Map<String, Block> blocks = new ConcurrentHashMap<>();
    private volatile int payments;

    static String address(int number) {
        return "0x" + "ab".repeat(18) + "%04x".formatted(number);
    }

    static String paymentHash(int number) {
        return "0x" + "cd".repeat(28) + "%08x".formatted(number);
    }

    static String blockHash(int number) {
        return "0x" + "%08x".formatted(number * 0x9E3779B1) + "ef".repeat(28);
    }

    int payments() {
        return payments;
    }

    int blockCount() {
        return blocks.size();
    }

    Block find(String hash) {
        return blocks.get(hash);
    }

    Block first(long height) {
        return make(null, height, 3);
    }

    Block after(Block parent) {
        return after(parent, random.nextInt(5));
    }

    Block after(Block parent, int transactions) {
        return make(parent, parent.height() + 1, transactions);
    }

    private Block make(Block parent, long height, int count) {
        Set<String> included = parent == null
                ? Set.of()
                : parent.chain()
                        .flatMap(block -> block.transactions().stream())
                        .map(payment -> payment.path("hash").asString())
                        .collect(Collectors.toSet());
        List<ObjectNode> transactions = new ArrayList<>();
        int number = Math.max(0, payments - RECENT_PAYMENTS);
        for (; transactions.size() < count; number++) {
            if (!included.contains(paymentHash(number)) && random.nextInt(4) > 0) {
                transactions.add(payment(number));
            }
        }
        payments = Math.max(payments, number);

        int serial = blocks.size() + 1;
        ObjectNode json = Http.JSON
                .createObjectNode()
                .put("height", height)
                .put("hash", blockHash(serial))
                .put("parent", parent == null ? blockHash(0) : parent.hash())
                .put("time", 1_800_000_000 + serial);
        json.putArray("transactions").addAll(transactions);
        ArrayNode accounts = json.putArray("accounts");
        transactions.stream()
                .flatMap(payment -> Stream.of(payment.path("from"), payment.path("to")))
                .filter(JsonNode::isString)
                .distinct()
                .forEach(address -> accounts.addObject()
                        .put("address", address.asString())
                        .put("balance", serial % 7 == 0 ? MAX_AMOUNT : Integer.toString(random.nextInt(1000)))
                        .put("nonce", serial));
        // Parsed back, so that its numbers have the types that a response's will.
        Block block = new Block((ObjectNode) Http.JSON.readTree(json.toString()), parent);
        blocks.put(block.hash(), block);
        return block;
    }

    /** Some are to the sender itself, some to nobody, and some failed. */
    private static ObjectNode payment(int number) {
        return Http.JSON
                .createObjectNode()
                .put("hash", paymentHash(number))
                .put("from", address(number % ACCOUNTS))
                .put("to", number % 7 == 0 ? null : address(number % 3))
                .put("value", number % 5 == 0 ? MAX_AMOUNT : Integer.toString(number))
                .put("fee", "21")
                .put("nonce", number)
                .put("status", number % 6 == 0 ? "failed" : "success")
                .put("data", number % 2 == 0 ? "0x" : "0xc0ffee");
    }
}
