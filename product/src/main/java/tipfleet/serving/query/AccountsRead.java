package tipfleet.serving.query;

import java.util.List;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.store.Snapshot;

/** Several accounts as of one block, in the order asked. */
public record AccountsRead(List<Address> addresses, BlockId asOf) implements Read<StateAsOf<List<Account>>> {
    @Override
    public Lookup<StateAsOf<List<Account>>> run(ChainView chain) {
        return chain.state(asOf).map(block -> new StateAsOf<>(accounts(chain, block), block));
    }

    @Override
    public String label() {
        return "balances";
    }

    @Override
    public CostClass cost() {
        return CostClass.PAGE;
    }

    @Override
    public void prefetch(Snapshot snapshot, Prefetcher ahead) {
        addresses.forEach(address -> new AccountRead(address, asOf).prefetch(snapshot, ahead));
    }

    private List<Account> accounts(ChainView chain, BlockHeader block) {
        return ChainView.overlapped(addresses, address -> chain.account(address, block));
    }
}
