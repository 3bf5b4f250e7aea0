package tipfleet.serving.query;

import java.util.function.Supplier;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.store.StoredTransaction;

/** A page of one transaction's logs, as they were published. */
public record TransactionLogsRead(Hash hash, Paging paging) implements TransactionPartsRead<JsonSpan> {
    @Override
    public Supplier<Stream<JsonSpan>> parts(StoredTransaction stored, ChainView chain) {
        return chain.member(stored).logs()::stream;
    }

    @Override
    public int weightBytes(JsonSpan log) {
        return log.length();
    }

    @Override
    public String label() {
        return "transaction_logs";
    }
}
