package tipfleet.ingest.publish;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.blockfile.BinaryBlockReader;
import tipfleet.storage.blockfile.BlockParts;
import tipfleet.storage.blockfile.InvalidBlockException;
import tipfleet.storage.blockjson.BlockJson;

/**
 * Gives a binary block's {@code ethereum} members the bytes that the JSON form would. Each method throws {@link InvalidBlockException} for a
 * member that is no JSON object.
 */
public final class CanonicalBlocks {
    private CanonicalBlocks() {}

    public static Block of(Block block) {
        List<Transaction> sent = block.transactions();
        List<Transaction> transactions = IntStream.range(0, sent.size())
                .mapToObj(index -> of(index, sent.get(index)))
                .toList();
        return new Block(
                block.height(),
                block.hash(),
                block.parent(),
                block.time(),
                transactions,
                block.accounts(),
                ofBlock(block.ethereum()));
    }

    /**
     * Reads a binary block's header, and leaves its lists to arrive if the body can hold as many transactions as that says.
     *
     * @param declaredBytes the body's length, or 0
     */
    public static BlockParts arriving(InputStream body, long declaredBytes) throws IOException {
        BinaryBlockReader reader = new BinaryBlockReader(body);
        int count = reader.header().transactionCount();
        if (count < 0 || count > declaredBytes / BinaryBlockReader.SMALLEST_TRANSACTION_BYTES) {
            return BlockParts.of(of(reader.readWhole()));
        }
        return new BlockParts(reader.header(), ofBlock(reader.ethereum()), declaredBytes, (transactions, accounts) -> {
            PrimitiveIterator.OfInt indexes = IntStream.range(0, count).iterator();
            reader.read(sent -> transactions.accept(of(indexes.nextInt(), sent)), accounts);
        });
    }

    private static Bytes ofBlock(Bytes member) {
        return member.isEmpty() ? member : of(member, "ethereum");
    }

    private static Transaction of(int index, Transaction t) {
        return t.ethereum().isEmpty()
                ? t
                : new Transaction(
                        t.hash(),
                        t.from(),
                        t.to(),
                        t.value(),
                        t.fee(),
                        t.nonce(),
                        t.succeeded(),
                        t.data(),
                        of(t.ethereum(), "transactions[" + index + "].ethereum"),
                        t.transfers());
    }

    private static Bytes of(Bytes member, String field) {
        try {
            return BlockJson.canonical(member.array());
        } catch (IllegalArgumentException e) {
            throw new InvalidBlockException(field, String.valueOf(e.getMessage()));
        }
    }
}
