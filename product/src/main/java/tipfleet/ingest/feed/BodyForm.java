package tipfleet.ingest.feed;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.blockfile.BinaryBlock;
import tipfleet.storage.blockjson.BlockJson;

/** The two forms in which a block is posted. The same block in either gives the same block file. */
enum BodyForm {
    JSON(1),
    /** An account takes as few as 30 bytes here and 80 in JSON, and as much memory either way. */
    BINARY(3);

    final int weight;

    BodyForm(int weight) {
        this.weight = weight;
    }

    static BodyForm of(@Nullable String contentType) {
        return contentType != null && contentType.toLowerCase(Locale.ROOT).startsWith(BinaryBlock.MEDIA_TYPE)
                ? BINARY
                : JSON;
    }

    Block read(InputStream body) throws IOException {
        return this == JSON ? BlockJson.read(body) : canonical(BinaryBlock.read(body));
    }

    private static Block canonical(Block block) {
        List<Transaction> transactions = new ArrayList<>(block.transactions().size());
        for (Transaction sent : block.transactions()) {
            Bytes ethereum = canonical(sent.ethereum(), () -> "transactions[" + transactions.size() + "].ethereum");
            transactions.add(ethereum.equals(sent.ethereum()) ? sent : with(ethereum, sent));
        }
        Bytes ethereum = canonical(block.ethereum(), () -> "ethereum");
        return new Block(
                block.height(), block.hash(), block.parent(), block.time(), transactions, block.accounts(), ethereum);
    }

    private static Transaction with(Bytes ethereum, Transaction t) {
        return new Transaction(
                t.hash(),
                t.from(),
                t.to(),
                t.value(),
                t.fee(),
                t.nonce(),
                t.succeeded(),
                t.data(),
                ethereum,
                t.transfers());
    }

    private static Bytes canonical(Bytes member, Supplier<String> field) {
        try {
            return member.isEmpty() ? member : BlockJson.canonical(member.array());
        } catch (IllegalArgumentException e) {
            throw ApiException.badRequest(field.get() + ": " + e.getMessage());
        }
    }
}
