package tipfleet.storage.ethereum;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Transaction;

/**
 * One published log. Any publisher may have written it, so an address or a topic that is not hex of the right length is null.
 *
 * @param position its place among its transaction's logs
 */
public record EventLog(
        JsonSpan json, int position, @Nullable Address address, List<@Nullable Hash> topics) {
    /** The transaction's logs, parsed one at a time, since there may be millions. */
    public static Iterable<EventLog> of(Transaction transaction) {
        return () -> {
            JsonSpan.Entries log =
                    TransactionMember.logsOf(transaction.ethereum()).elements();
            return IntStream.iterate(0, _ -> log.next(), position -> position + 1)
                    .mapToObj(position -> parse(log.value(), position))
                    .iterator();
        };
    }

    public @Nullable Hash topic(int place) {
        return place < topics.size() ? topics.get(place) : null;
    }

    /** Empty if it is not hex. */
    public byte[] data() {
        return bytes(json.member("data"));
    }

    /** Null if the value is no address. */
    public static @Nullable Address address(JsonSpan value) {
        byte[] bytes = bytes(value);
        return bytes.length == Address.BYTES ? Address.of(bytes) : null;
    }

    private static EventLog parse(JsonSpan json, int position) {
        List<@Nullable Hash> topics = new ArrayList<>();
        for (JsonSpan.Entries topic = json.member("topics").elements(); topic.next(); ) {
            byte[] bytes = bytes(topic.value());
            topics.add(bytes.length == Hash.BYTES ? Hash.of(bytes) : null);
        }
        return new EventLog(json, position, address(json.member("address")), topics);
    }

    private static byte[] bytes(JsonSpan value) {
        byte[] bytes = value.isText()
                ? Hex.tryParse(value.array(), value.offset() + 1, value.offset() + value.length() - 1)
                : null;
        return bytes == null ? Bytes.EMPTY.array() : bytes;
    }
}
