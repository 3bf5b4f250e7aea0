package tipfleet.ingest.feed;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.BranchBody;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.blockfile.BinaryBlock;
import tipfleet.storage.blockjson.BlockJson;

/** The forms in which blocks are posted. The same block in any of them gives the same block file. */
enum BodyForm {
    JSON(1),
    /** An account takes as few as 30 bytes here and 80 in JSON, and as much memory either way. */
    BINARY(3),
    BRANCH(3);

    final int weight;

    BodyForm(int weight) {
        this.weight = weight;
    }

    static BodyForm of(@Nullable String contentType) {
        String type = contentType == null ? "" : contentType.toLowerCase(Locale.ROOT);
        if (type.startsWith(BranchBody.MEDIA_TYPE)) {
            return BRANCH;
        }
        return type.startsWith(BinaryBlock.MEDIA_TYPE) ? BINARY : JSON;
    }

    /** Returns a line of blocks, parents first. */
    List<Block> read(InputStream body) throws IOException {
        return switch (this) {
            case JSON -> List.of(BlockJson.read(body));
            case BINARY -> List.of(canonical(BinaryBlock.read(body)));
            case BRANCH ->
                BranchBody.read(body).stream().map(BodyForm::canonical).toList();
        };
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
