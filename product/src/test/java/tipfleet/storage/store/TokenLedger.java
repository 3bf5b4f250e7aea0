package tipfleet.storage.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.serving.rpc.RpcFixture;
import tools.jackson.databind.JsonNode;

/** Makes blocks with every kind of transfer, and notes what the lists should show. It shares no rule with the product. */
final class TokenLedger {
    static final List<Address> ACCOUNTS =
            IntStream.range(0, 7).mapToObj(i -> new Address(-i, i, i)).toList();
    static final List<Address> TOKENS =
            IntStream.range(0, 12).mapToObj(i -> new Address(0x70ce, 0, -i)).toList();
    static final String TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

    private static final String SINGLE = "0xc3d58168c5ae7397731d063d5bbf3d657854427343f4c083240f7aacaa2d0f62";
    private static final String BATCH = "0x4a39dc06d4c0dbc64b70af90fd698a233a518aa5d07e595d983b8c0526c8f7fb";
    private static final String DEPOSIT = "0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c";
    private static final String WITHDRAWAL = "0x7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65";
    /** The third word of the hash of a block that is stored in format 2. */
    static final long OLD_FORMAT = 0xf02;

    private static final Address ZERO = ACCOUNTS.getFirst();

    final List<Block> blocks = new ArrayList<>();
    final List<JsonNode> transfers = new ArrayList<>();
    final List<JsonNode> logs = new ArrayList<>();
    private final Random random = new Random(46);
    private final LongPredicate isOld;

    TokenLedger() {
        this(_ -> false);
    }

    /** The blocks at those heights are stored in format 2. */
    TokenLedger(LongPredicate isOld) {
        this.isOld = isOld;
    }

    Block next(int size) {
        long height = 5L + blocks.size();
        // The members of its transactions then do not count.
        boolean plain = height % 7 == 0;
        List<Transaction> transactions = IntStream.range(0, size)
                .mapToObj(index -> new Draft(height, index, plain).finish())
                .toList();
        Hash parent = blocks.isEmpty() ? Stores.ORIGIN : blocks.getLast().hash();
        blocks.add(new Block(
                height,
                blockHash(height),
                parent,
                height,
                transactions,
                List.of(),
                RpcFixture.bytes(plain ? "" : "{}")));
        return blocks.getLast();
    }

    static String word(Address address) {
        return "0x" + "0".repeat(24) + address.toString().substring(2);
    }

    private static String words(long... numbers) {
        return LongStream.of(numbers).mapToObj("%064x"::formatted).collect(Collectors.joining("", "0x", ""));
    }

    private Hash blockHash(long height) {
        return new Hash(height, 0xb, isOld.test(height) ? OLD_FORMAT : 0, 0);
    }

    /** The first are far busier than the last. */
    private Address any(List<Address> all) {
        return all.get((int) (all.size() * Math.pow(random.nextDouble(), 4)));
    }

    private final class Draft {
        private final long height;
        private final int index;
        private final boolean plain;
        private final List<Transfer> published = new ArrayList<>();
        private final List<String> listed = new ArrayList<>();
        private final List<String> derived = new ArrayList<>();
        private final List<String> logged = new ArrayList<>();

        Draft(long height, int index, boolean plain) {
            this.height = height;
            this.index = index;
            this.plain = plain;
        }

        Transaction finish() {
            Address sender = any(ACCOUNTS);
            Address other = any(ACCOUNTS);
            boolean creates = random.nextInt(10) == 0;
            if (creates) {
                derived.add(item("creation", null, sender, other, 9));
            }
            for (int value = random.nextInt(4); value > 0; value--) {
                act(any(TOKENS), any(ACCOUNTS), any(ACCOUNTS), value);
            }
            Hash hash = new Hash(height, index, 7, 0);
            listed.addAll(plain ? List.of() : derived);
            place(listed, hash, transfers);
            place(plain ? List.of() : logged, hash, logs);
            String member = "{'logs':[%s],'receipt':{'contractAddress':'%s'}}"
                    .formatted(logged.stream().map(log -> "{" + log + "}").collect(Collectors.joining(",")), other);
            return new Transaction(
                    hash,
                    sender,
                    creates ? null : other,
                    Amount.of(9),
                    Amount.ZERO,
                    0,
                    true,
                    Bytes.EMPTY,
                    RpcFixture.bytes(member),
                    published);
        }

        private void act(Address token, Address from, Address to, int value) {
            switch (random.nextInt(9)) {
                case 0 -> publish("coin", null, from, to, value);
                case 1 -> {
                    log(token, words(value), TRANSFER, word(from), word(to));
                    publish("token", token, from, to, value);
                }
                case 2 -> {
                    log(token, "0x", TRANSFER, word(from), word(to).toUpperCase(Locale.ROOT), words(value));
                    derived.add(item("erc721", token, from, to, 1) + ",'tokenId':'" + value + "'");
                }
                case 3 -> {
                    log(token, words(8, value), SINGLE, word(ZERO), word(from), word(to));
                    derived.add(item("erc1155", token, from, to, value) + ",'tokenId':'8'");
                }
                case 4 -> {
                    log(token, words(64, 160, 2, 5, 6, 2, 50, 60), BATCH, word(ZERO), word(from), word(to));
                    derived.add(item("erc1155", token, from, to, 50) + ",'tokenId':'5'");
                    derived.add(item("erc1155", token, from, to, 60) + ",'tokenId':'6'");
                }
                case 5 -> {
                    log(token, words(value), DEPOSIT, word(to));
                    derived.add(item("wrap", token, ZERO, to, value));
                }
                case 6 -> {
                    log(token, words(value), WITHDRAWAL, word(from));
                    derived.add(item("unwrap", token, from, ZERO, value));
                }
                case 7 -> {
                    log(token, words(value), DEPOSIT, word(to));
                    publish("token", token, ZERO, to, value);
                }
                default -> {
                    log(token, words(64, Long.MAX_VALUE, 9, 1), BATCH, word(ZERO), word(from), word(to));
                    log(token, "0x", TRANSFER, TRANSFER, word(to), words(1));
                    log(token, "not hex", DEPOSIT, word(to));
                    log(token, "0x", "short", word(from));
                }
            }
        }

        private void publish(String kind, Address asset, Address from, Address to, int value) {
            published.add(new Transfer(asset, from, to, Amount.of(value)));
            listed.add(item(kind, asset, from, to, value));
        }

        private void log(Address token, String data, String... topics) {
            logged.add("'address':'%s','data':'%s','topics':['%s']".formatted(token, data, String.join("','", topics)));
        }

        private void place(List<String> items, Hash hash, List<JsonNode> list) {
            for (int position = 0; position < items.size(); position++) {
                list.add(RpcFixture.json(
                        "{%s,'transactionHash':'%s','position':%d,'blockHeight':%d,'blockHash':'%s','blockTime':%d,'index':%d}"
                                .formatted(
                                        items.get(position),
                                        hash,
                                        position,
                                        height,
                                        blockHash(height),
                                        height,
                                        index)));
            }
        }

        private static String item(String kind, Address asset, Address from, Address to, int value) {
            return "'kind':'%s','asset':%s,'from':'%s','to':'%s','value':'%d','status':'success'"
                    .formatted(kind, asset == null ? null : "'" + asset + "'", from, to, value);
        }
    }
}
