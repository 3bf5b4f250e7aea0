package tipfleet.ingest.publish;

import java.util.List;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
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
        return of(
                block,
                IntStream.range(0, sent.size())
                        .mapToObj(index -> of(index, sent.get(index)))
                        .toList());
    }

    /** With transactions that are canonical already. */
    public static Block of(Block block, List<Transaction> transactions) {
        Bytes ethereum = block.ethereum().isEmpty() ? Bytes.EMPTY : of(block.ethereum(), "ethereum");
        return new Block(
                block.height(), block.hash(), block.parent(), block.time(), transactions, block.accounts(), ethereum);
    }

    public static Transaction of(int index, Transaction t) {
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
