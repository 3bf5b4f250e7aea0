package tipfleet.serving.query;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.TransferRules;
import tipfleet.storage.store.StoredTransaction;

/** A page of one transaction's transfers of every kind. */
public record TransactionTransfersRead(Hash hash, Paging paging)
        implements TransactionPartsRead<Placed<AssetTransfer>> {
    @Override
    public Supplier<Stream<Placed<AssetTransfer>>> parts(StoredTransaction stored, ChainView chain) {
        Transaction transaction = stored.transaction();
        boolean plain =
                transaction.ethereum().isEmpty() || chain.member(stored.block()).isAbsent();
        List<AssetTransfer> all = TransferRules.of(plain ? transaction.withoutEthereum() : transaction);
        return () ->
                IntStream.range(0, all.size()).mapToObj(position -> new Placed<>(stored, position, all.get(position)));
    }

    /** A transfer is small, so only the limit ends a page. */
    @Override
    public int weightBytes(Placed<AssetTransfer> transfer) {
        return 0;
    }

    /** It reads one transaction, whatever its limit. */
    @Override
    public CostClass cost() {
        return CostClass.PAGE;
    }

    @Override
    public String label() {
        return "transaction_transfers";
    }
}
