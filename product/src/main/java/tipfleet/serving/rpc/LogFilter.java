package tipfleet.serving.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.serving.rpc.BlockRef.Position;
import tipfleet.serving.rpc.BlockRef.Tag;
import tipfleet.serving.rpc.LogsBloom.Probe;
import tools.jackson.databind.JsonNode;

/**
 * The argument of {@code eth_getLogs}.
 *
 * @param blockHash the one block to search, in place of the range
 * @param topics what each topic must be, by position
 */
record LogFilter(@Nullable Hash blockHash, Position from, Position to, AnyOf addresses, List<AnyOf> topics) {
    private static final int MAX_TOPICS = 4;
    private static final int MAX_ALTERNATIVES = 1_000;

    /** With more alternatives than this, parsing a member is the cheaper way to search it. */
    private static final int MAX_TEXT_SEARCHES = 4;

    static LogFilter parse(JsonNode json) {
        if (!json.isObject()) {
            throw new IllegalArgumentException("expected a filter object");
        }
        JsonNode hash = json.path("blockHash");
        JsonNode from = json.path("fromBlock");
        JsonNode to = json.path("toBlock");
        if (!Params.isAbsent(hash) && !(Params.isAbsent(from) && Params.isAbsent(to))) {
            throw new IllegalArgumentException("cannot specify both blockHash and fromBlock/toBlock");
        }
        JsonNode topics = json.path("topics");
        if (!(topics.isArray() || Params.isAbsent(topics)) || topics.size() > MAX_TOPICS) {
            throw new IllegalArgumentException("topics must be an array of at most " + MAX_TOPICS);
        }
        return new LogFilter(
                Params.isAbsent(hash) ? null : Params.hash(hash),
                Params.isAbsent(from) ? Tag.LATEST : BlockRef.position(from),
                Params.isAbsent(to) ? Tag.LATEST : BlockRef.position(to),
                AnyOf.parse(json.path("address"), Address.BYTES),
                topics.valueStream().map(LogFilter::topic).toList());
    }

    /** As in geth, a null among a topic's alternatives matches anything. */
    private static AnyOf topic(JsonNode json) {
        return json.valueStream().anyMatch(JsonNode::isNull) && json.isArray()
                ? AnyOf.ANYTHING
                : AnyOf.parse(json, Hash.BYTES);
    }

    boolean mayMatch(LogsBloom bloom) {
        return !bloom.isEmpty() && addresses.mayBeIn(bloom) && topics.stream().allMatch(topic -> topic.mayBeIn(bloom));
    }

    /** Looks at a transaction's member as text, which is several times cheaper than parsing it. */
    boolean mayMatch(Bytes member) {
        byte[] folded = member.array().clone();
        for (int i = 0; i < folded.length; i++) {
            // Lowers the case of hex digits, and unlike toLowerCase it compiles to vector instructions.
            folded[i] |= 0x20;
        }
        String text = new String(folded, ISO_8859_1);
        return addresses.mayBeIn(text) && topics.stream().allMatch(topic -> topic.mayBeIn(text));
    }

    boolean matches(JsonNode log) {
        JsonNode actual = log.path("topics");
        if (actual.size() < topics.size() || !addresses.matches(log.path("address"))) {
            return false;
        }
        for (int i = 0; i < topics.size(); i++) {
            if (!topics.get(i).matches(actual.path(i))) {
                return false;
            }
        }
        return true;
    }

    /** Alternatives, by their lower-case hex. With none, anything matches. */
    record AnyOf(Map<String, Probe> values) {
        static final AnyOf ANYTHING = new AnyOf(Map.of());

        static AnyOf parse(JsonNode json, int bytesEach) {
            if (Params.isAbsent(json)) {
                return ANYTHING;
            }
            if (json.size() > MAX_ALTERNATIVES) {
                throw new IllegalArgumentException("at most " + MAX_ALTERNATIVES + " alternatives are allowed");
            }
            Map<String, Probe> values = new HashMap<>();
            for (JsonNode value : json.isArray() ? json : List.of(json)) {
                byte[] bytes = Hex.parse(Params.text(value), bytesEach);
                values.put(Hex.format(bytes), Probe.of(bytes));
            }
            return new AnyOf(values);
        }

        boolean matches(JsonNode value) {
            return values.isEmpty() || values.containsKey(value.stringValue("").toLowerCase(Locale.ROOT));
        }

        boolean mayBeIn(String text) {
            return values.isEmpty()
                    || values.size() > MAX_TEXT_SEARCHES
                    || values.keySet().stream().anyMatch(text::contains);
        }

        boolean mayBeIn(LogsBloom bloom) {
            return values.isEmpty() || values.values().stream().anyMatch(bloom::mayContain);
        }
    }
}
