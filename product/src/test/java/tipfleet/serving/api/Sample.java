package tipfleet.serving.api;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;

/**
 * A small ledger in which Alice pays Bob three times a block.
 *
 * <pre>
 * A7 - A8 - A9 - A10
 *        \- B9
 * </pre>
 */
public final class Sample {
    public static final Address ALICE = Address.parse("0x" + "a1".repeat(20));
    public static final Address BOB = Address.parse("0x" + "b0".repeat(20));
    public static final Address NOBODY = Address.parse("0x" + "0f".repeat(20));

    public static final Block A7 = block(7, 0xa7, hash(0xa6), 3, 2);
    public static final Block A8 = block(8, 0xa8, A7.hash(), 3, 2);
    public static final Block A9 = block(9, 0xa9, A8.hash(), 3, 2);
    public static final Block A10 = block(10, 0xaa, A9.hash(), 3, 2);
    public static final Block B9 = block(9, 0xb9, A8.hash(), 3, 2);

    /** Another child of A8, whose one transaction has three logs and makes two transfers to NOBODY. */
    public static final Block WITH_LOGS = withLogs();

    private Sample() {}

    public static Hash hash(int repeatedByte) {
        return Hash.parse("0x" + "%02x".formatted(repeatedByte).repeat(32));
    }

    private static Block withLogs() {
        String logs = IntStream.range(0, 3)
                .mapToObj(i -> "{'address':'%s','data':'0x','logIndex':'0x%d','topics':[]}".formatted(BOB, i))
                .collect(Collectors.joining(","));
        Transaction transaction = new Transaction(
                hash(0x10),
                ALICE,
                BOB,
                Amount.ZERO,
                Amount.of(21),
                0,
                true,
                Bytes.EMPTY,
                json("{'logs':[" + logs + "],'receipt':{'gasUsed':'0x5208'}}"),
                List.of(new Transfer(BOB, ALICE, NOBODY, Amount.of(2)), new Transfer(null, BOB, NOBODY, Amount.of(1))));
        return new Block(9, hash(0xc9), A8.hash(), 1_800_000_018, List.of(transaction), List.of(), json("{}"));
    }

    private static Bytes json(String singleQuoted) {
        return Bytes.wrap(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    public static Block block(long height, int name, Hash parent, int payments, int dataBytes) {
        Bytes data = Bytes.wrap(new byte[dataBytes]);
        List<Transaction> transactions = IntStream.range(0, payments)
                .mapToObj(i -> new Transaction(
                        new Hash(-1, name, 0, i),
                        ALICE,
                        i == 2 ? null : BOB,
                        Amount.of(1500),
                        Amount.of(21),
                        i,
                        i != 1,
                        data,
                        Bytes.EMPTY))
                .toList();
        List<Account> accounts = List.of(new Account(ALICE, Amount.of(1000L * name), height));
        return new Block(height, hash(name), parent, 1_800_000_000 + 2 * height, transactions, accounts, Bytes.EMPTY);
    }

    /** A block with one transaction for each size, which has one log with that many hex digits of data. */
    public static Block logged(long height, int name, Hash parent, int... logBytes) {
        List<Transaction> transactions = IntStream.range(0, logBytes.length)
                .mapToObj(i -> new Transaction(
                        new Hash(-1, name, 0, i),
                        ALICE,
                        BOB,
                        Amount.ZERO,
                        Amount.ZERO,
                        i,
                        true,
                        Bytes.EMPTY,
                        json("{'logs':[{'address':'%s','data':'0x%s'}]}".formatted(BOB, "0".repeat(logBytes[i])))))
                .toList();
        return new Block(height, hash(name), parent, 0, transactions, List.of(), json("{}"));
    }

    /** A7, A8 and so many empty blocks, which differ with the name. */
    public static Block[] longChain(int name, int blocks) {
        List<Block> chain = new ArrayList<>(List.of(A7, A8));
        for (long height = 9; height < 9 + blocks; height++) {
            chain.add(new Block(
                    height,
                    new Hash(name, 0, 0, height),
                    chain.getLast().hash(),
                    0,
                    List.of(),
                    List.of(),
                    Bytes.EMPTY));
        }
        return chain.toArray(Block[]::new);
    }
}
