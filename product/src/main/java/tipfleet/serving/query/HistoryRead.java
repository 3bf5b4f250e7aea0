package tipfleet.serving.query;

import tipfleet.protocol.ledger.Address;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/** A page of the transactions that name an account. */
public record HistoryRead(Address address, Paging paging) implements PageRead<StoredTransaction> {
    @Override
    public Lookup<Page<StoredTransaction>> page(ChainView chain) {
        ScanRange range = paging.range(chain);
        PageBuilder<StoredTransaction> page = PageBuilder.ofTransactions(paging.limit());
        if (!range.isEmpty()) {
            chain.snapshot().history(address, range, page::offer);
        }
        return Lookup.of(page.build(paging::at, chain.historyFrom(paging.heights())));
    }

    @Override
    public String label() {
        return "history";
    }

    @Override
    public ReadKey key() {
        return new ReadKey.OfAccount(address);
    }

    @Override
    public void prefetch(Snapshot snapshot, Prefetcher ahead) {
        if (paging.cursor() == null && !paging.ascending()) {
            snapshot.prefetchHistory(address, ahead);
        }
    }
}
