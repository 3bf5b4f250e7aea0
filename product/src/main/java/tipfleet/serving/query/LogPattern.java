package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.Topics;
import tipfleet.storage.ethereum.TransactionMember;
import tipfleet.storage.store.StoredTransaction;

/**
 * Which logs are wanted. Only one that names addresses or topics has {@link #keys}.
 *
 * @param topics what each topic must be, by position
 */
public record LogPattern(AnyOf addresses, List<AnyOf> topics) implements EventPattern<JsonSpan> {
    private static final int MOST_KEYS = 1_000;

    /** The function gives each place's condition, or null. A log needs no topic beyond the last that has one. Some condition is required. */
    public static LogPattern of(@Nullable AnyOf addresses, IntFunction<@Nullable AnyOf> topicAt) {
        List<AnyOf> topics = new ArrayList<>();
        for (int place = BlockMember.MOST_TOPICS - 1; place >= 0; place--) {
            AnyOf topic = topicAt.apply(place);
            if (topic != null || !topics.isEmpty()) {
                topics.addFirst(topic == null ? AnyOf.ANYTHING : topic);
            }
        }
        if (addresses == null && topics.isEmpty()) {
            throw new IllegalArgumentException("address: give it, or a topic");
        }
        return new LogPattern(Objects.requireNonNullElse(addresses, AnyOf.ANYTHING), topics);
    }

    /** A later topic is mostly a party or an id, and so rarer than the first, which names the event. */
    @Override
    public List<EventKey> keys() {
        if (addresses.isAnything()) {
            return bareKeys();
        }
        List<Address> contracts =
                addresses.keys().stream().map(key -> Topics.address(key.term())).toList();
        for (int i = topics.size() - 1; i >= 0; i--) {
            int place = i;
            List<EventKey> values = topics.get(place).keys();
            if (!values.isEmpty() && values.size() * contracts.size() <= MOST_KEYS) {
                return contracts.stream()
                        .flatMap(contract -> values.stream().map(topic -> EventKey.logs(contract, place, topic.term())))
                        .toList();
            }
        }
        return addresses.keys();
    }

    /** The alternatives of the last topic that has any, whatever the contract. */
    public List<EventKey> bareKeys() {
        return topics.reversed().stream()
                .filter(topic -> !topic.isAnything())
                .findFirst()
                .orElse(AnyOf.ANYTHING)
                .keys();
    }

    /** Whether it pairs so many contracts with a party's or an id's alternatives, that {@link #keys} falls back on a commoner condition. */
    public boolean hasTooManyPairs() {
        return topics.stream().skip(1).anyMatch(topic -> !topic.isAnything())
                && bareKeys().size() * addresses.values.size() > MOST_KEYS;
    }

    @Override
    public String description() {
        return Stream.concat(Stream.of(addresses), topics.stream())
                .map(field -> String.join("|", field.values.keySet()))
                .collect(Collectors.joining(" ", "logs ", ""));
    }

    @Override
    public String label() {
        return "logs";
    }

    /** The indexes of the block's transactions that may have a match. They depend only on the block's file. */
    public BitSet candidates(BlockHeader block, ChainView chain) {
        // The event's name is the commonest of the conditions, so it comes last.
        List<List<EventKey>> conditions = Stream.of(
                        topics.reversed().stream().limit(Math.max(0, topics.size() - 1)),
                        Stream.of(addresses),
                        topics.stream().limit(1))
                .flatMap(fields -> fields)
                .filter(field -> !field.isAnything())
                .map(AnyOf::keys)
                .toList();
        BlockMember member = chain.member(block);
        BitSet found = member.candidates(conditions, block.transactionCount());
        if (member.isIndexed() && !found.isEmpty() && !conditions.isEmpty()) {
            found.and(chain.snapshot().transactionsUnder(block, conditions));
        }
        return found;
    }

    @Override
    public void forEachMatch(StoredTransaction stored, ObjIntConsumer<JsonSpan> action) {
        JsonSpan.Entries log = TransactionMember.eachLog(stored.transaction().ethereum());
        for (int position = 0; log.next(); position++) {
            if (matches(log.value())) {
                action.accept(log.value(), position);
            }
        }
    }

    private boolean matches(JsonSpan log) {
        if (!addresses.isAnything() && !addresses.matches(log.member("address"))) {
            return false;
        }
        if (topics.isEmpty()) {
            return true;
        }
        JsonSpan.Entries field = log.members();
        if (!field.find("topics")) {
            return false;
        }
        JsonSpan.Entries actual = field.elements();
        for (AnyOf topic : topics) {
            if (!actual.next() || !(topic.isAnything() || topic.matches(actual.value()))) {
                return false;
            }
        }
        return true;
    }

    /** Alternatives for one field of a log: each one's lower-case hex, and its key. */
    public record AnyOf(Map<String, EventKey> values) {
        public static final AnyOf ANYTHING = new AnyOf(Map.of());

        /** The field is {@link BlockMember#ADDRESS}, or a topic's place counted from 1. */
        public static AnyOf of(int field, List<String> texts) {
            int bytesEach = field == BlockMember.ADDRESS ? Address.BYTES : Hash.BYTES;
            Map<String, EventKey> values = new LinkedHashMap<>();
            for (String text : texts) {
                byte[] bytes = Hex.parse(text, bytesEach);
                values.put(
                        Hex.format(bytes),
                        field == BlockMember.ADDRESS
                                ? EventKey.logs(Address.of(bytes))
                                : EventKey.logs(null, field - 1, Hash.of(bytes)));
            }
            return new AnyOf(values);
        }

        public boolean isAnything() {
            return values.isEmpty();
        }

        boolean matches(JsonSpan value) {
            String text = value.text();
            return text != null && values.containsKey(text.toLowerCase(Locale.ROOT));
        }

        List<EventKey> keys() {
            return List.copyOf(values.values());
        }
    }
}
