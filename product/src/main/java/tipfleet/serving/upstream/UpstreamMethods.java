package tipfleet.serving.upstream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.serving.rpc.PinnedMethods;
import tools.jackson.databind.JsonNode;

/** Who answers which call. Only these methods and the operator's reach the node, so its debug and admin APIs stay its own. */
public final class UpstreamMethods {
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

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9]+_\\w+");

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

    private final Set<String> passed;
    private final List<String> telltales;

    /**
     * @param more the operator's methods to pass on
     * @throws IllegalArgumentException if one is no method's name, or passing it on would take it from the tip
     */
    public UpstreamMethods(List<String> more) {
        for (String method : more) {
            if (!NAME.matcher(method).matches()) {
                throw new IllegalArgumentException(
                        "'" + method + "' is not the whole name of a method, such as eth_simulateV1");
            } else if (PinnedMethods.isAnsweredFromTip(method)) {
                throw new IllegalArgumentException(
                        method + " is answered from the tip, and cannot be passed to the upstream node");
            }
        }
        passed = Stream.concat(PASSED.stream(), more.stream()).collect(Collectors.toUnmodifiableSet());
        telltales = Stream.of(PINNED.keySet(), passed, Set.of(PENDING, BY_HASH))
                .flatMap(Set::stream)
                .toList();
    }

    /** Whether a passed method may send a transaction, so that its client must never be told to retry once the node may have it. */
    static boolean sends(String method) {
        return method.toLowerCase(Locale.ROOT).contains("send");
    }

    /** False if no call in the body sends a transaction. */
    boolean maySend(byte[] body) {
        String text = new String(body, ISO_8859_1);
        return passed.stream().anyMatch(method -> sends(method) && text.contains(method));
    }

    /** False if no call in the body needs the node. It parses nothing, so an event loop can afford it. */
    boolean mayNeedNode(byte[] body) {
        String text = new String(body, ISO_8859_1);
        return telltales.stream().anyMatch(text::contains);
    }

    /** The same, but for look-ups of transactions. The replicas answer most of those, and the node's pool gets only a second. */
    boolean mayWaitForNode(byte[] body) {
        String text = new String(body, ISO_8859_1);
        return telltales.stream().anyMatch(word -> !word.equals(BY_HASH) && text.contains(word));
    }

    Destination of(String method, JsonNode params) {
        Integer place = PINNED.getOrDefault(method, LOCAL_UNLESS_PENDING.get(method));
        boolean pending = place != null && params.path(place).stringValue("").equals(PENDING);
        if (pending || passed.contains(method)) {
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
