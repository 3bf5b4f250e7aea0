package tipfleet.serving.api;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;

/** Makes a tree of random blocks, and notes each payment as it makes it. So what it expects owes nothing to the code that finds them. */
public final class WatchedLedger {
    /** The first few are far busier than the rest. */
    public static final int ACCOUNTS = 300;

    private static final Address TOKEN = new Address(9, 9, 9);
    private static final String TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

    private record Item(Address from, Address to, String json) {}

    private final Random random;
    private final Map<Hash, Block> blocks = new ConcurrentHashMap<>();
    private final Map<Hash, List<Item>> items = new ConcurrentHashMap<>();

    public WatchedLedger(long seed) {
        random = new Random(seed);
    }

    public static Address account(int number) {
        return new Address(number * 0x9E3779B97F4A7C15L, 1, number);
    }

    public static String query(Collection<Address> accounts) {
        return accounts.stream().map(account -> "account=" + account).collect(Collectors.joining("&"));
    }

    public static String body(Collection<Address> accounts) {
        return accounts.stream()
                .map(account -> "\"" + account + "\"")
                .collect(Collectors.joining(",", "{\"accounts\":[", "]}"));
    }

    public Block find(Hash hash) {
        return blocks.get(hash);
    }

    /** From the first block to that one. */
    public List<Block> chainTo(Block block) {
        return Stream.iterate(block, each -> each != null, each -> blocks.get(each.parent()))
                .toList()
                .reversed();
    }

    /** The block's items for those accounts, as the text of a JSON array. */
    public String expected(Block block, Collection<Address> accounts) {
        return items.get(block.hash()).stream()
                .filter(item -> accounts.contains(item.from()) || accounts.contains(item.to()))
                .map(Item::json)
                .collect(Collectors.joining(",", "[", "]"));
    }

    /** Makes a block, which is the first if the parent is null. */
    public Block after(Block parent, int transactions, int mostTransfers) {
        int serial = blocks.size() + 1;
        boolean hasMember = random.nextBoolean();
        List<Item> made = new ArrayList<>();
        List<Transaction> all = new ArrayList<>();
        for (int index = 0; index < transactions; index++) {
            all.add(transaction(new Hash(random.nextLong(), serial, 0, index), index, mostTransfers, hasMember, made));
        }
        return add(parent, all, hasMember, made);
    }

    /** A first block in which the account is called so many times with no value, and is then paid. */
    public Block paying(Address account, int callsBefore) {
        List<Transaction> all = new ArrayList<>();
        for (int index = 0; index <= callsBefore; index++) {
            Hash hash = new Hash(random.nextLong(), 0, 0, index);
            Amount value = Amount.of(index < callsBefore ? 0 : 1);
            all.add(new Transaction(
                    hash, TOKEN, account, value, Amount.ZERO, 0, true, Bytes.EMPTY, Bytes.EMPTY, List.of()));
        }
        String place = ",'transactionHash':'" + all.getLast().hash() + "','index':" + callsBefore + ",'position':null";
        return add(null, all, false, List.of(item("'payment','asset':null", TOKEN, account, 1, place)));
    }

    private Block add(Block parent, List<Transaction> all, boolean hasMember, List<Item> made) {
        int serial = blocks.size() + 1;
        Block block = new Block(
                parent == null ? 5 : parent.height() + 1,
                new Hash(random.nextLong(), 0, 0, serial),
                parent == null ? new Hash(0, 0, 0, 0) : parent.hash(),
                serial,
                all,
                List.of(),
                hasMember ? json("{}") : Bytes.EMPTY);
        items.put(block.hash(), made);
        blocks.put(block.hash(), block);
        return block;
    }

    private Transaction transaction(Hash hash, int index, int mostTransfers, boolean logsCount, List<Item> made) {
        String place = ",'transactionHash':'" + hash + "','index':" + index + ",'position':";
        List<Item> own = new ArrayList<>();
        Address from = someone();
        Address to = random.nextInt(10) == 0 ? null : someone();
        int value = random.nextInt(4);
        if (to != null && value > 0) {
            own.add(item("'payment','asset':null", from, to, value, place + null));
        }
        List<Transfer> transfers = new ArrayList<>();
        for (int left = random.nextInt(mostTransfers + 1); left > 0; left--) {
            Transfer moved = new Transfer(TOKEN, someone(), someone(), Amount.of(left));
            own.add(item("'token','asset':'" + TOKEN + "'", moved.from(), moved.to(), left, place + transfers.size()));
            transfers.add(moved);
        }
        Bytes member = Bytes.EMPTY;
        if (random.nextInt(3) == 0) {
            // Only this log names the two.
            Address seller = someone();
            Address buyer = someone();
            member = json("{'logs':[{'address':'%s','data':'0x','topics':['%s','%s','%s','0x%064x']}]}"
                    .formatted(TOKEN, TRANSFER, word(seller), word(buyer), 7));
            if (logsCount) {
                String rest = ",'tokenId':'7'" + place + transfers.size();
                own.add(item("'erc721','asset':'" + TOKEN + "'", seller, buyer, 1, rest));
            }
        }
        boolean succeeded = random.nextInt(6) > 0;
        if (succeeded) {
            made.addAll(own);
        }
        return new Transaction(
                hash, from, to, Amount.of(value), Amount.ZERO, 0, succeeded, Bytes.EMPTY, member, transfers);
    }

    private Address someone() {
        return account(random.nextInt(random.nextBoolean() ? 4 : ACCOUNTS));
    }

    private static Item item(String kindAndAsset, Address from, Address to, int value, String rest) {
        String json = "{'kind':" + kindAndAsset + ",'from':'" + from + "','to':'" + to + "','value':'" + value + "'"
                + rest + "}";
        return new Item(from, to, json.replace('\'', '"'));
    }

    private static String word(Address account) {
        return "0x" + "0".repeat(24) + account.toString().substring(2);
    }

    private static Bytes json(String singleQuoted) {
        return Bytes.wrap(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
