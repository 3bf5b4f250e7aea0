package tipfleet.serving.query;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.ObjIntConsumer;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.store.StoredTransaction;

/**
 * What is searched for among the logs or transfers of all history.
 *
 * @param <T> a log or a transfer
 */
public interface EventPattern<T> {
    /** Every transaction that has a match is filed under one of these keys. */
    List<EventKey> keys();

    /** Gives each match, with its position. */
    void forEachMatch(StoredTransaction stored, ObjIntConsumer<T> action);

    /** Names its list in cursors, so it must stay the same from release to release. */
    String description();

    /** See {@link Read#label}. */
    String label();

    default ReadKey readKey() {
        return new ReadKey.OfAccount(Address.of(keys().getFirst().digest().array()));
    }

    default Cursor.ListName list() {
        return Cursor.ListName.events(Bytes.wrap(description().getBytes(StandardCharsets.US_ASCII)));
    }
}
