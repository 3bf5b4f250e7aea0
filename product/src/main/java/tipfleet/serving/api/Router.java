package tipfleet.serving.api;

import static java.util.Objects.requireNonNullElse;
import static tipfleet.serving.api.Parameters.field;
import static tipfleet.serving.api.Parameters.number;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.api.Cursor.ListName;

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

    private Router() {}

    public static Route route(HttpMethod method, String target) {
        Route route;
        try {
            route = parse(withoutAuthority(target));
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

    /** The stream for a client that reconnects. Its last event's id is newer than anything in its URL. */
    public static Route resumed(Route.Stream stream, String lastEventId) {
        try {
            return new Route.Stream(stream.everyBlock(), field("Last-Event-ID", lastEventId, Router::blockName));
        } catch (IllegalArgumentException e) {
            return Route.Rejected.badRequest(String.valueOf(e.getMessage()));
        }
    }

    /** A request that came through a forward proxy may name the scheme and host too. */
    public static String withoutAuthority(String target) {
        return target.startsWith("/") ? target : target.replaceFirst("^(?i)https?://[^/?#]*", "");
    }

    private static Route parse(String target) {
        int fragment = target.indexOf('#');
        int end = fragment < 0 ? target.length() : fragment;
        int question = target.indexOf('?', 0, end);
        String path = target.substring(0, question < 0 ? end : question);
        String query = question < 0 ? "" : target.substring(question + 1, end);
        return switch (path) {
            case "/v1/tip" -> plain(query, new Route.TipHeader());
            case "/v1/blocks" -> blocks(new Parameters(query, "limit", "cursor", "before", "after"));
            case "/v1/accounts" -> balances(new Parameters(query, "address", "height"));
            case "/v1/stream" -> stream(new Parameters(query, "blocks", "after"));
            case "/rpc" -> new Route.Rpc();
            case "/health/live" -> new Route.Live();
            case "/health/ready" -> new Route.Ready();
            case "/metrics" -> new Route.Metrics();
            default -> member(path, query);
        };
    }

    /** {@code /v1/COLLECTION/KEY}, and the parts below it. */
    private static Route member(String path, String query) {
        int keyStart = path.indexOf('/', "/v1/".length()) + 1;
        int slash = path.indexOf('/', keyStart);
        int keyEnd = slash < 0 ? path.length() : slash;
        String key = path.substring(keyStart, keyEnd);
        String part = path.substring(keyEnd);
        return switch (path.substring(0, keyStart)) {
            case "/v1/transactions/" -> transaction(key, part, query);
            case "/v1/accounts/" -> account(key, part, query);
            case "/v1/blocks/" -> block(key, part, query);
            default -> UNKNOWN;
        };
    }

    private static Route transaction(String key, String part, String query) {
        return switch (part) {
            case "" -> plain(query, new Route.TransactionByHash(hash(key)));
            case "/receipt" -> plain(query, new Route.Receipt(hash(key)));
            case "/logs" -> logs(hash(key), new Parameters(query, "limit", "cursor"));
            default -> UNKNOWN;
        };
    }

    private static Route account(String key, String part, String query) {
        return switch (part) {
            case "" -> new Route.Balance(address(key), asOf(new Parameters(query, "height")));
            case "/transactions" -> history(address(key), new Parameters(query, "limit", "cursor", "before", "after"));
            default -> UNKNOWN;
        };
    }

    private static Route block(String key, String part, String query) {
        return switch (part) {
            case "" -> plain(query, new Route.Header(field("block", key, Router::blockId)));
            case "/transactions" ->
                blockTransactions(field("block", key, Router::fixedBlockId), new Parameters(query, "limit", "cursor"));
            default -> UNKNOWN;
        };
    }

    private static Route plain(String query, Route route) {
        Parameters.requireNone(query);
        return route;
    }

    private static Route stream(Parameters parameters) {
        String blocks = parameters.get("blocks", Function.identity());
        if (blocks != null && !blocks.equals("all")) {
            throw new IllegalArgumentException("blocks: expected all");
        }
        return new Route.Stream(blocks != null, parameters.get("after", Router::blockName));
    }

    private static BlockName blockName(String text) {
        BlockName name = BlockName.parse(text);
        if (name == null) {
            throw new IllegalArgumentException("expected a block's height, a colon and its hash");
        }
        return name;
    }

    private static Route balances(Parameters parameters) {
        List<String> texts = parameters.all("address");
        if (texts.isEmpty() || texts.size() > MAX_ITEMS) {
            throw new IllegalArgumentException("address: expected 1 to " + MAX_ITEMS + ", not " + texts.size());
        }
        List<Address> addresses = new ArrayList<>(texts.size());
        try {
            for (String text : texts) {
                addresses.add(Address.parse(text));
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("address " + (addresses.size() + 1) + ": " + e.getMessage(), e);
        }
        return new Route.Balances(addresses, asOf(parameters));
    }

    private static Route blocks(Parameters parameters) {
        return new Route.Blocks(heights(parameters), limit(parameters), cursor(parameters, ListName.BLOCKS));
    }

    private static Route history(Address address, Parameters parameters) {
        Cursor cursor = cursor(parameters, ListName.history(address));
        return new Route.History(address, heights(parameters), limit(parameters), cursor);
    }

    private static Route logs(Hash hash, Parameters parameters) {
        return new Route.Logs(hash, limit(parameters), cursor(parameters, ListName.logs(hash)));
    }

    private static Route blockTransactions(BlockId.Fixed block, Parameters parameters) {
        Cursor cursor = cursor(parameters, ListName.BLOCK_TRANSACTIONS);
        if (cursor != null && !block.matches(cursor)) {
            throw new IllegalArgumentException("cursor: it belongs to another block");
        }
        return new Route.BlockTransactions(block, limit(parameters), cursor);
    }

    private static Hash hash(String key) {
        return field("transaction hash", key, Hash::parse);
    }

    private static Address address(String key) {
        return field("address", key, Address::parse);
    }

    private static BlockId blockId(String text) {
        return switch (text) {
            case "safe" -> BlockId.Mark.SAFE;
            case "finalized" -> BlockId.Mark.FINALIZED;
            default -> fixedBlockId(text);
        };
    }

    private static BlockId.Fixed fixedBlockId(String text) {
        if (text.regionMatches(true, 0, "0x", 0, 2)) {
            return new BlockId.ByHash(Hash.parse(text));
        }
        return new BlockId.ByHeight(number(text, 0, Long.MAX_VALUE, "expected a height, or 0x and 64 hex digits"));
    }

    private static @Nullable BlockId asOf(Parameters parameters) {
        return parameters.get("height", Router::blockId);
    }

    private static Heights heights(Parameters parameters) {
        Function<String, Long> height = text -> number(text, 0, Long.MAX_VALUE, "expected a height");
        return new Heights(
                requireNonNullElse(parameters.get("after", height), Heights.ALL.after()),
                requireNonNullElse(parameters.get("before", height), Heights.ALL.before()));
    }

    private static int limit(Parameters parameters) {
        Long limit =
                parameters.getUnlessEmpty("limit", text -> number(text, 1, MAX_ITEMS, "expected 1 to " + MAX_ITEMS));
        return limit == null ? DEFAULT_LIMIT : limit.intValue();
    }

    private static @Nullable Cursor cursor(Parameters parameters, ListName list) {
        return parameters.getUnlessEmpty("cursor", text -> Cursor.parse(list, text));
    }
}
