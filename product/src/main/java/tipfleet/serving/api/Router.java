package tipfleet.serving.api;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** Turns a method and a request target into a {@link Route}. Total: every mistake becomes a rejection. */
public final class Router {
    public static final int MAX_ITEMS = 100;
    private static final int DEFAULT_LIMIT = 25;
    private static final String READ_METHODS = "GET, HEAD, OPTIONS";
    private static final String RPC_METHODS = "POST, OPTIONS";

    private static final Route UNKNOWN = new Route.Rejected(
            Status.NOT_FOUND,
            "unknown_route",
            "no such route; try /v1/tip, /v1/blocks/..., /v1/transactions/..., /v1/accounts/..., /v1/stream or /rpc");

    // The decoder silently drops parameters past its maximum; the limit on the request line bounds them instead.
    private static final QueryStringDecoder.Builder TARGETS =
            QueryStringDecoder.builder().maxParams(Integer.MAX_VALUE).semicolonIsNormalChar(true);

    private Router() {}

    public static Route route(HttpMethod method, String target) {
        Route route;
        try {
            route = parse(TARGETS.build(withoutAuthority(target)));
        } catch (IllegalArgumentException e) {
            route = Route.Rejected.badRequest(String.valueOf(e.getMessage()));
        }
        if (route.equals(UNKNOWN)) {
            return route;
        }
        boolean rpc = route instanceof Route.Rpc;
        if (rpc ? method.equals(HttpMethod.POST) : method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            return route;
        }
        String allowed = rpc ? RPC_METHODS : READ_METHODS;
        return method.equals(HttpMethod.OPTIONS) ? new Route.Preflight(allowed) : new Route.WrongMethod(allowed);
    }

    /** A request that came through a forward proxy may name the scheme and host too. */
    public static String withoutAuthority(String target) {
        return target.startsWith("/") ? target : target.replaceFirst("^(?i)https?://[^/?#]*", "");
    }

    private static Route parse(QueryStringDecoder target) {
        String path = target.rawPath();
        return switch (path) {
            case "/v1/tip" -> new Route.TipHeader();
            case "/v1/accounts" -> balances(parameters(target));
            case "/v1/stream" -> new Route.Stream();
            case "/rpc" -> new Route.Rpc();
            case "/health/live" -> new Route.Live();
            case "/health/ready" -> new Route.Ready();
            case "/metrics" -> new Route.Metrics();
            default -> member(path.split("/", -1), target);
        };
    }

    /** {@code /v1/COLLECTION/KEY}, and its {@code /transactions}. */
    private static Route member(String[] segments, QueryStringDecoder target) {
        boolean page = segments.length == 5 && segments[4].equals("transactions");
        if (!(segments.length == 4 || page) || !segments[0].isEmpty() || !segments[1].equals("v1")) {
            return UNKNOWN;
        }
        String key = segments[3];
        return switch (segments[2]) {
            case "transactions" ->
                page ? UNKNOWN : new Route.TransactionByHash(field("transaction hash", key, Hash::parse));
            case "accounts" -> {
                Address address = field("address", key, Address::parse);
                yield page ? history(address, parameters(target)) : new Route.Balance(address);
            }
            case "blocks" -> {
                BlockId block = field("block", key, Router::blockId);
                yield page ? blockTransactions(block, parameters(target)) : new Route.Header(block);
            }
            default -> UNKNOWN;
        };
    }

    private static Route balances(Map<String, List<String>> parameters) {
        List<String> texts = parameters.getOrDefault("address", List.of());
        if (texts.isEmpty() || texts.size() > MAX_ITEMS) {
            throw new IllegalArgumentException("address: expected 1 to " + MAX_ITEMS + ", not " + texts.size());
        }
        List<Address> addresses = new ArrayList<>(texts.size());
        for (String text : texts) {
            addresses.add(field("address " + (addresses.size() + 1), text, Address::parse));
        }
        return new Route.Balances(addresses);
    }

    private static Route history(Address address, Map<String, List<String>> parameters) {
        return new Route.History(address, limit(parameters), cursor(parameters));
    }

    private static Route blockTransactions(BlockId block, Map<String, List<String>> parameters) {
        Cursor cursor = cursor(parameters);
        if (cursor != null && !block.matches(cursor)) {
            throw new IllegalArgumentException("cursor: it belongs to another block");
        }
        return new Route.BlockTransactions(block, limit(parameters), cursor);
    }

    private static BlockId blockId(String text) {
        if (text.regionMatches(true, 0, "0x", 0, 2)) {
            return new BlockId.ByHash(Hash.parse(text));
        }
        return new BlockId.ByHeight(number(text, 0, Long.MAX_VALUE, "expected a height, or 0x and 64 hex digits"));
    }

    private static int limit(Map<String, List<String>> parameters) {
        String text = optional(parameters, "limit");
        return text == null ? DEFAULT_LIMIT : (int) number(text, 1, MAX_ITEMS, "limit: expected 1 to " + MAX_ITEMS);
    }

    private static @Nullable Cursor cursor(Map<String, List<String>> parameters) {
        String text = optional(parameters, "cursor");
        return text == null ? null : field("cursor", text, Cursor::parse);
    }

    private static Map<String, List<String>> parameters(QueryStringDecoder target) {
        try {
            return target.parameters();
        } catch (IllegalArgumentException e) {
            // Netty's message repeats the client's text.
            throw new IllegalArgumentException("query string: a % is not followed by two hex digits", e);
        }
    }

    /** The parameter's value. An empty one counts as absent, as templates leave it. */
    private static @Nullable String optional(Map<String, List<String>> parameters, String name) {
        List<String> values = parameters.getOrDefault(name, List.of());
        if (values.size() > 1) {
            throw new IllegalArgumentException(name + ": given more than once");
        }
        return values.isEmpty() || values.getFirst().isEmpty() ? null : values.getFirst();
    }

    /** ASCII digits only: {@link Long#parseLong} alone would take signs and other scripts' digits. */
    private static long number(String text, long min, long max, String expectation) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < '0' || text.charAt(i) > '9') {
                throw new IllegalArgumentException(expectation);
            }
        }
        long value;
        try {
            value = Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(expectation, e);
        }
        if (value < min || value > max) {
            throw new IllegalArgumentException(expectation);
        }
        return value;
    }

    private static <T> T field(String name, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
        }
    }
}
