package tipfleet.serving.query;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;

/** How many transactions an account's history has. */
public record HistoryLengthRead(Address address) implements Read<HistoryLengthRead.Length> {
    /** The count, and where history begins if the ledger has older blocks. */
    public record Length(long count, @Nullable Long historyFrom) {}

    @Override
    public Lookup<Length> run(ChainView chain) {
        return Lookup.of(new Length(chain.historyLength(address), chain.historyFrom()));
    }

    @Override
    public String label() {
        return "history_count";
    }

    @Override
    public CostClass cost() {
        return CostClass.PAGE;
    }

    @Override
    public ReadKey key() {
        return new ReadKey.OfAccount(address);
    }
}
