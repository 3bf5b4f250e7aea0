package tipfleet.serving.query;

import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.store.Snapshot;

/** One account's balance and nonce. */
public record AccountRead(Address address, BlockId asOf) implements Read<StateAsOf<Account>> {
    @Override
    public Lookup<StateAsOf<Account>> run(ChainView chain) {
        return chain.state(asOf).map(block -> new StateAsOf<>(chain.account(address, block), block));
    }

    @Override
    public String label() {
        return "balance";
    }

    /** A replica with a full disk keeps only its own shards' balances, and those are more often in memory too. */
    @Override
    public ReadKey key() {
        return new ReadKey.OfAccount(address);
    }

    @Override
    public CostClass cost() {
        return CostClass.POINT;
    }

    @Override
    public void prefetch(Snapshot snapshot, Prefetcher ahead) {
        if (asOf == BlockId.Tag.LATEST) {
            snapshot.prefetchAccount(address, ahead);
        }
    }
}
