package tipfleet.storage.ethereum;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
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
    /** Visits the transaction's logs that have a wanted number of topics. They are parsed one at a time, since there may be millions. */
    static void forEach(Transaction transaction, IntPredicate wantsTopicCount, Consumer<EventLog> action) {
        List<JsonSpan> topics = new ArrayList<>();
        JsonSpan.Entries log = TransactionMember.eachLog(transaction.ethereum());
        for (int position = 0; log.next(); position++) {
            topics.clear();
            JsonSpan.Entries field = log.members();
            if (field.find("topics")) {
                for (JsonSpan.Entries topic = field.elements(); topic.next(); ) {
                    topics.add(topic.value());
                }
            }
            if (wantsTopicCount.test(topics.size())) {
                action.accept(parse(log.value(), position, topics));
            }
        }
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

    private static EventLog parse(JsonSpan json, int position, List<JsonSpan> published) {
        List<@Nullable Hash> topics = new ArrayList<>(published.size());
        for (JsonSpan topic : published) {
            byte[] bytes = bytes(topic);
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
