package tipfleet.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Transaction;

/**
 * Seeded blocks with the shape of Ethereum's: 200 transactions with signatures and receipts, and about 500 logs. Their
 * blooms have every bit set, so a search that goes by them skips nothing; real ones have over half.
 */
final class MainnetLikeBlocks {
    /** The contract of one log in each block. */
    static final Address TOKEN = new Address(7, 7, 7);

    private static final int TRANSACTIONS = 200;

    private final Random random = new Random(1);

    Block child(long height, Hash parent) {
        List<Transaction> transactions =
                IntStream.range(0, TRANSACTIONS).mapToObj(this::transaction).toList();
        List<Account> accounts = transactions.stream()
                .map(each -> new Account(each.from(), amount(), each.nonce()))
                .toList();
        String header = """
                {"chainId":"0x1","header":{"baseFeePerGas":"0x3b9aca00","difficulty":"0x0","extraData":"0x","gasLimit":"0x1c9c380",\
                "gasUsed":"0xe4e1c0","logsBloom":"0x%s","miner":"%s","mixHash":"%s","nonce":"0x0000000000000000",\
                "receiptsRoot":"%s","sha3Uncles":"%s","size":"0x1a2b3","stateRoot":"%s","transactionsRoot":"%s","uncles":[]}}\
                """.formatted("ff".repeat(256), hex(20), hex(32), hex(32), hex(32), hex(32), hex(32));
        return new Block(height, Hash.of(bytes(32)), parent, 12 * height, transactions, accounts, json(header));
    }

    private Transaction transaction(int index) {
        String logs = IntStream.range(0, 1 + index % 4)
                .mapToObj(i -> """
                        {"address":"%s","data":"%s","logIndex":"0x%x","topics":["%s","%s","%s"]}\
                        """.formatted(
                                index == 100 ? TOKEN : hex(20), hex(32), 4 * index + i, hex(32), hex(32), hex(32)))
                .collect(Collectors.joining(","));
        String member = """
                {"logs":[%s],"receipt":{"contractAddress":null,"cumulativeGasUsed":"0x5208","effectiveGasPrice":"0x3b9aca07",\
                "gasUsed":"0x5208","logsBloom":"%s","type":"0x2"},"transaction":{"accessList":[],"chainId":"0x1","gas":"0x5208",\
                "gasPrice":"0x3b9aca07","maxFeePerGas":"0x77359400","maxPriorityFeePerGas":"0x7","r":"%s","s":"%s","type":"0x2",\
                "v":"0x1","yParity":"0x1"}}\
                """.formatted(logs, hex(256), hex(32), hex(32));
        return new Transaction(
                Hash.of(bytes(32)),
                Address.of(bytes(20)),
                Address.of(bytes(20)),
                amount(),
                amount(),
                index,
                true,
                Bytes.wrap(bytes(260)),
                json(member));
    }

    private Amount amount() {
        return Amount.of(random.nextLong(Long.MAX_VALUE));
    }

    private String hex(int length) {
        return Hex.format(bytes(length));
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static Bytes json(String text) {
        return Bytes.wrap(text.getBytes(UTF_8));
    }
}
