package tipfleet.serving.upstream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tipfleet.serving.rpc.PinnedMethods;
import tools.jackson.databind.JsonNode;

/** Who answers which call. Only these methods reach the node, so its debug and admin APIs stay its own. */
final class UpstreamMethods {
    static final String SEND = "eth_sendRawTransaction";

    private static final String PENDING = "pending";
    static final String BY_HASH = "eth_getTransactionByHash";

    private static final Map<String, Integer> PINNED = PinnedMethods.BLOCK_PLACES;

    private static final Map<String, Integer> LOCAL_UNLESS_PENDING =
            Map.of("eth_getTransactionCount", 1, "eth_getBalance", 1, "eth_getBlockByNumber", 0);

    private static final Set<String> PASSED = Set.of(
            SEND,
            "eth_estimateGas",
            "eth_createAccessList",
            "eth_gasPrice",
            "eth_maxPriorityFeePerGas",
            "eth_blobBaseFee",
            "eth_feeHistory");

    private static final List<String> TELLTALES = Stream.of(PINNED.keySet(), PASSED, Set.of(PENDING, BY_HASH))
            .flatMap(Set::stream)
            .toList();

    enum Destination {
        /** The replicas answer it, or say that there is no such method. */
        LOCAL,
        /** The replicas answer it. If they have no such transaction, the node may have it in its pool. */
        LOCAL_OR_POOL,
        /** The node answers it, at a block of the tip's chain that is named by its hash. */
        PINNED,
        /** The node answers it as it stands. */
        PASSED
    }

    private UpstreamMethods() {}

    /** False if no call in the body needs the node. It parses nothing, so an event loop can afford it. */
    static boolean mayNeedNode(byte[] body) {
        String text = new String(body, ISO_8859_1);
        return TELLTALES.stream().anyMatch(text::contains);
    }

    /** The same, but for look-ups of transactions. The replicas answer most of those, and the node's pool gets only a second. */
    static boolean mayWaitForNode(byte[] body) {
        String text = new String(body, ISO_8859_1);
        return TELLTALES.stream().anyMatch(word -> !word.equals(BY_HASH) && text.contains(word));
    }

    static Destination of(String method, JsonNode params) {
        Integer place = PINNED.getOrDefault(method, LOCAL_UNLESS_PENDING.get(method));
        boolean pending = place != null && params.path(place).stringValue("").equals(PENDING);
        if (pending || PASSED.contains(method)) {
            return Destination.PASSED;
        }
        if (PINNED.containsKey(method)) {
            return Destination.PINNED;
        }
        return method.equals(BY_HASH) ? Destination.LOCAL_OR_POOL : Destination.LOCAL;
    }

    static int blockPlace(String pinnedMethod) {
        return PINNED.getOrDefault(pinnedMethod, -1);
    }
}
