package tipfleet.serving.rpc;

import java.math.BigInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.query.ChainIdRead;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.FullTransaction;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.storage.ethereum.TransactionMember;
import tipfleet.storage.store.StoredTransaction;

/** Renders what the calls of one request have found. Each method writes one JSON value, or throws. */
final class ResultWriter {

    private static final int HASH_BYTES = "\"0x\",".length() + 2 * Hash.BYTES;

    final ChainView chain;
    final ResultBuffer results;
    final JsonOut json;
    final BlockScan scan;
    private final RpcObjects objects;

    /** Whether the request has only one call. */
    private final boolean alone;

    ResultWriter(ChainView chain, ResultBuffer results, BlockScan scan, boolean alone) {
        this.scan = scan;
        this.chain = chain;
        this.results = results;
        this.json = results.json;
        this.objects = new RpcObjects(results, chain);
        this.alone = alone;
    }

    void chainId(JsonSpan published) {
        json.text(Quantity.format(parseChainId(published)));
    }

    void networkId(JsonSpan published) {
        json.text(parseChainId(published).toString());
    }

    void transaction(FullTransaction found) {
        allowLargeIfAlone();
        objects.transaction(found.stored(), found.member());
    }

    void receipt(FullTransaction found) {
        allowLargeIfAlone();
        objects.receipt(found.stored(), found.member());
    }

    void blockName(BlockHeader block) {
        json.raw("{\"number\":").quantity(block.height());
        json.raw(",\"hash\":").hex(block.hash()).raw("}");
    }

    void blockWithHashes(BlockHeader block) {
        block(
                block,
                _ -> list(
                        block,
                        HASH_BYTES,
                        stored -> json.hex(stored.transaction().hash())));
    }

    void blockWithTransactions(BlockHeader block) {
        block(block, member -> all(block, member, objects::transaction));
    }

    void receipts(BlockHeader block) {
        all(block, chain.member(block), objects::receipt);
    }

    private static BigInteger parseChainId(JsonSpan published) {
        try {
            return ChainIdRead.parse(published);
        } catch (IllegalArgumentException e) {
            throw new RpcException(
                    RpcException.Code.UNAVAILABLE, "the tip was published with a malformed chainId: " + e.getMessage());
        }
    }

    private void allowLargeIfAlone() {
        if (alone) {
            results.allowOneLargeTransaction();
        }
    }

    private void block(BlockHeader block, Consumer<BlockMember> transactions) {
        BlockMember member = chain.member(block);
        objects.openHeader(block, member);
        json.raw(",\"transactions\":");
        transactions.accept(member);
        json.raw("}");
    }

    private void all(BlockHeader block, BlockMember member, BiConsumer<StoredTransaction, TransactionMember> writer) {
        list(block, RpcObjects.LEAST_BYTES, stored -> writer.accept(stored, ChainView.member(stored, member)));
    }

    private void list(BlockHeader block, int leastBytes, Consumer<StoredTransaction> item) {
        json.raw("[");
        scan.run(block, BlockFile.allIndexes(block), leastBytes, stored -> {
            json.separate();
            item.accept(stored);
        });
        json.raw("]");
    }
}
