package tipfleet.lab.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Answers REST paths in the most obvious way, by scanning the published blocks: a check on the model's indexes. */
public final class PlainLedger {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    public record Answer(int status, ObjectNode body) {
        public byte[] bytes() {
            return body.toString().getBytes(UTF_8);
        }
    }

    private record Item(Block block, int index) {
        Transaction transaction() {
            return block.transactions().get(index);
        }

        String cursor() {
            return block.hash() + "-" + index;
        }
    }

    private final List<Block> blocks = new ArrayList<>();
    private final Map<Hash, Block> byHash = new HashMap<>();

    public PlainLedger(LedgerSettings settings, int count) {
        var generator = new SyntheticLedger(settings);
        while (blocks.size() < count) {
            blocks.add(generator.next().toBlock());
            byHash.put(blocks.getLast().hash(), blocks.getLast());
        }
    }

    public Block block(int sequence) {
        return blocks.get(sequence);
    }

    public Answer answer(String pathAndQuery, Block tip) {
        URI uri = URI.create(pathAndQuery);
        List<Block> chain = Stream.iterate(tip, block -> block != null, block -> byHash.get(block.parent()))
                .toList();
        boolean cursorAbandoned = parameters(uri, "cursor")
                .anyMatch(cursor -> chain.stream()
                        .noneMatch(block -> cursor.startsWith(block.hash().toString())));
        if (cursorAbandoned) {
            return error(tip, 409, "cursor_abandoned");
        }
        return data(uri, chain)
                .map(data -> new Answer(200, named(tip).set("data", data)))
                .orElseGet(() -> error(tip, 404, "not_found"));
    }

    private static Optional<JsonNode> data(URI uri, List<Block> chain) {
        String[] parts = uri.getPath().substring("/v1/".length()).split("/", -1);
        Predicate<Block> named =
                block -> parts[1].equals(block.hash().toString()) || parts[1].equals(Long.toString(block.height()));
        return switch (parts[0] + "/" + parts.length) {
            case "tip/1" -> Optional.of(header(chain.getFirst()));
            case "blocks/2" -> chain.stream().filter(named).findFirst().map(PlainLedger::header);
            case "blocks/3" -> chain.stream().filter(named).findFirst().map(block -> page(items(block), uri));
            case "transactions/2" -> first(chain, Hash.parse(parts[1])).map(PlainLedger::json);
            case "accounts/1" ->
                Optional.of(list(parameters(uri, "address").toList(), address -> account(chain, address)));
            case "accounts/2" -> Optional.of(account(chain, parts[1]));
            case "accounts/3" -> Optional.of(page(history(chain, Address.parse(parts[1])), uri));
            default -> throw new IllegalArgumentException(uri.toString());
        };
    }

    private static Optional<Item> first(List<Block> chain, Hash hash) {
        return chain.stream()
                .flatMap(block -> items(block).stream())
                .filter(item -> item.transaction().hash().equals(hash))
                .findFirst();
    }

    private static List<Item> items(Block block) {
        return IntStream.range(0, block.transactions().size())
                .mapToObj(index -> new Item(block, index))
                .toList();
    }

    private static List<Item> history(List<Block> chain, Address address) {
        return chain.stream()
                .flatMap(block -> items(block).reversed().stream())
                .filter(item -> address.equals(item.transaction().from())
                        || address.equals(item.transaction().to()))
                .toList();
    }

    private static JsonNode page(List<Item> all, URI uri) {
        int limit =
                parameters(uri, "limit").mapToInt(Integer::parseInt).findFirst().orElse(25);
        int from = parameters(uri, "cursor")
                .mapToInt(cursor -> all.stream().map(Item::cursor).toList().indexOf(cursor) + 1)
                .findFirst()
                .orElse(0);
        int to = Math.min(all.size(), from + limit);
        return list(all.subList(from, to), PlainLedger::json)
                .put("next", to < all.size() ? all.get(to - 1).cursor() : null);
    }

    private static <T> ObjectNode list(List<T> items, Function<T, JsonNode> json) {
        return NODES.objectNode()
                .set("items", NODES.arrayNode().addAll(items.stream().map(json).toList()));
    }

    private static JsonNode account(List<Block> chain, String text) {
        Address address = Address.parse(text);
        Account account = chain.stream()
                .flatMap(block -> block.accounts().stream())
                .filter(changed -> changed.address().equals(address))
                .findFirst()
                .orElse(Account.unknown(address));
        return NODES.objectNode()
                .put("address", text)
                .put("balance", account.balance().toString())
                .put("nonce", account.nonce());
    }

    private static JsonNode header(Block block) {
        return place(block)
                .put("parent", block.parent().toString())
                .put("time", block.time())
                .put("transactionCount", block.transactions().size());
    }

    private static JsonNode json(Item item) {
        Transaction transaction = item.transaction();
        return NODES.objectNode()
                .put("hash", transaction.hash().toString())
                .put("from", transaction.from().toString())
                .put("to", transaction.to() == null ? null : transaction.to().toString())
                .put("value", transaction.value().toString())
                .put("fee", transaction.fee().toString())
                .put("nonce", transaction.nonce())
                .put("status", transaction.succeeded() ? "success" : "failed")
                .put("data", transaction.data().toString())
                .put("blockHeight", item.block().height())
                .put("blockHash", item.block().hash().toString())
                .put("blockTime", item.block().time())
                .put("index", item.index());
    }

    private static Answer error(Block tip, int status, String code) {
        ObjectNode error = NODES.objectNode().put("code", code).put("message", "any words will do");
        return new Answer(status, named(tip).set("error", error));
    }

    private static ObjectNode named(Block tip) {
        return NODES.objectNode().set("block", place(tip));
    }

    private static ObjectNode place(Block block) {
        return NODES.objectNode()
                .put("height", block.height())
                .put("hash", block.hash().toString());
    }

    private static Stream<String> parameters(URI uri, String name) {
        return Stream.ofNullable(uri.getQuery())
                .flatMap(query -> Arrays.stream(query.split("&")))
                .filter(pair -> pair.startsWith(name + "="))
                .map(pair -> pair.substring(name.length() + 1));
    }
}
