package tipfleet.lab.promises;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.lab.promises.HandLedger.Block;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A query, and what the API says its {@code data} is at any tip: worked out from the published JSON by plain
 * scans. Empty means 404.
 */
record Question(String path, Function<Block, Optional<JsonNode>> expected) {
    /** Stands for a cursor, whose text is the product's own. */
    private static final String ANY_CURSOR = "<cursor>";

    static Question tip() {
        return new Question("/v1/tip", tip -> Optional.of(header(tip)));
    }

    static Question block(Object heightOrHash) {
        return new Question(
                "/v1/blocks/" + heightOrHash, tip -> find(tip, heightOrHash).map(Question::header));
    }

    static Question blockTransactions(Object heightOrHash, int limit) {
        return new Question(
                "/v1/blocks/" + heightOrHash + "/transactions?limit=" + limit,
                tip -> find(tip, heightOrHash).map(block -> page(placed(block), limit)));
    }

    static Question transaction(String hash) {
        return new Question(
                "/v1/transactions/" + hash,
                tip -> newestFirst(
                                tip, payment -> payment.path("hash").asString().equals(hash))
                        .stream()
                        .findFirst());
    }

    static Question account(String address) {
        return new Question("/v1/accounts/" + address, tip -> Optional.of(state(tip, address)));
    }

    static Question accounts(List<String> addresses) {
        return new Question(
                addresses.stream().collect(Collectors.joining("&address=", "/v1/accounts?address=", "")), tip -> {
                    ObjectNode data = Http.JSON.createObjectNode();
                    data.putArray("items")
                            .addAll(addresses.stream()
                                    .map(address -> state(tip, address))
                                    .toList());
                    return Optional.of(data);
                });
    }

    static Question history(String address, int limit) {
        return new Question(
                "/v1/accounts/" + address + "/transactions?limit=" + limit,
                tip -> Optional.of(page(wholeHistory(tip, address), limit)));
    }

    static List<JsonNode> wholeHistory(Block tip, String address) {
        return newestFirst(
                tip,
                payment -> Stream.of("from", "to")
                        .anyMatch(side -> payment.path(side).asString("").equals(address)));
    }

    /** What is wrong with the response, given the tip that it names, or "". */
    String problemWith(Http response, Block tip) {
        Optional<JsonNode> data = expected.apply(tip);
        boolean right = data.isPresent()
                ? response.status() == 200 && covers(response.json().path("data"), data.get())
                : response.status() == 404 && response.at("/error/code").equals("not_found");
        return right
                ? ""
                : "%s gave %s; expected %s"
                        .formatted(path, response, data.map(Object::toString).orElse("404"));
    }

    /** Whether the actual value has all that is expected. The API lets it have further members. */
    static boolean covers(JsonNode actual, JsonNode expected) {
        if (expected.isObject()) {
            return expected.propertyStream()
                    .allMatch(member -> covers(actual.path(member.getKey()), member.getValue()));
        }
        if (expected.isArray()) {
            return actual.isArray()
                    && actual.size() == expected.size()
                    && IntStream.range(0, expected.size()).allMatch(i -> covers(actual.get(i), expected.get(i)));
        }
        return expected.asString("").equals(ANY_CURSOR)
                ? actual.isString() && actual.asString().matches("[A-Za-z0-9._~-]+")
                : actual.toString().equals(expected.toString());
    }

    private static Optional<Block> find(Block tip, Object heightOrHash) {
        String name = heightOrHash.toString();
        return tip.chain()
                .filter(block -> block.hash().equals(name)
                        || Long.toString(block.height()).equals(name))
                .findFirst();
    }

    private static JsonNode header(Block block) {
        return block.json()
                .deepCopy()
                .retain("height", "hash", "parent", "time")
                .put("transactionCount", block.transactions().size());
    }

    private static List<JsonNode> placed(Block block) {
        return IntStream.range(0, block.transactions().size())
                .<JsonNode>mapToObj(
                        index -> ((ObjectNode) block.transactions().get(index).deepCopy())
                                .put("blockHeight", block.height())
                                .put("blockHash", block.hash())
                                .set("blockTime", block.json().get("time"))
                                .put("index", index))
                .toList();
    }

    private static List<JsonNode> newestFirst(Block tip, Predicate<JsonNode> wanted) {
        return tip.chain()
                .flatMap(block -> placed(block).reversed().stream())
                .filter(wanted)
                .toList();
    }

    private static JsonNode state(Block tip, String address) {
        return tip.chain()
                .flatMap(block -> block.json().path("accounts").valueStream())
                .filter(account -> account.path("address").asString().equals(address))
                .findFirst()
                .orElse(Http.JSON
                        .createObjectNode()
                        .put("address", address)
                        .put("balance", "0")
                        .put("nonce", 0));
    }

    private static JsonNode page(List<JsonNode> items, int limit) {
        ObjectNode page = Http.JSON.createObjectNode().put("next", items.size() > limit ? ANY_CURSOR : null);
        page.putArray("items").addAll(items.subList(0, Math.min(limit, items.size())));
        return page;
    }
}
