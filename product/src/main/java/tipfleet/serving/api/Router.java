package tipfleet.serving.api;

import static tipfleet.serving.api.Parameters.field;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.query.AccountSet;
import tipfleet.serving.query.BlockName;

/** Turns a method and a request target into a {@link Route}. Total: every mistake becomes a rejection. */
public final class Router {
    /** Each path's parser. A star stands for the segment after {@code /v1/COLLECTION/}. */
    private static final Map<String, Function<RestTarget, Route>> ROUTES = Map.ofEntries(
            Map.entry("/v1/tip", TipRoute::parse),
            Map.entry("/v1/blocks", HeadersRoute::parse),
            Map.entry("/v1/blocks/*", HeaderRoute::parse),
            Map.entry("/v1/blocks/*/transactions", BlockTransactionsRoute::parse),
            Map.entry("/v1/blocks/*/payments", PaymentsRoute::parse),
            Map.entry("/v1/transactions", ChainTransactionsRoute::parse),
            Map.entry("/v1/transactions/*", TransactionRoute::parse),
            Map.entry("/v1/transactions/*/receipt", ReceiptRoute::parse),
            Map.entry("/v1/transactions/*/logs", TransactionLogsRoute::parse),
            Map.entry("/v1/transactions/*/transfers", TransactionTransfersRoute::parse),
            Map.entry("/v1/accounts", AccountsRoute::parse),
            Map.entry("/v1/accounts/*", AccountRoute::parse),
            Map.entry("/v1/accounts/*/transactions", HistoryRoute::parse),
            Map.entry("/v1/accounts/*/transactions/count", HistoryLengthRoute::parse),
            Map.entry("/v1/accounts/*/assets", AssetsRoute::parse),
            Map.entry("/v1/accounts/*/balances", TokenBalancesRoute::parse),
            Map.entry("/v1/accounts/*/holdings", HoldingsRoute::parse),
            Map.entry("/v1/tokens/*", TokenRoute::parse),
            Map.entry("/v1/transfers", TransfersRoute::parse),
            Map.entry("/v1/logs", LogsRoute::parse),
            Map.entry("/v1/stream", Router::stream),
            Map.entry("/rpc", _ -> Route.Rpc.UNPARSED),
            Map.entry("/", _ -> Documents.INDEX),
            Map.entry("/openapi.yaml", _ -> Documents.OPENAPI),
            Map.entry("/health/live", _ -> new Route.Live()),
            Map.entry("/health/ready", _ -> new Route.Ready()),
            Map.entry("/metrics", _ -> new Route.Metrics()));

    private static final String VERSION = "/v1/";
    private static final String READ_METHODS = "GET, HEAD, OPTIONS";
    private static final String READ_OR_POST_METHODS = "GET, HEAD, POST, OPTIONS";
    private static final String RPC_METHODS = "POST, OPTIONS";

    private static final Pattern PAYMENTS = Pattern.compile("/v1/blocks/[^/?#]*/payments($|[?#])");

    private static final Route UNKNOWN = new Route.Rejected(
            Status.NOT_FOUND,
            "unknown_route",
            "no such route; try /v1/tip, /v1/blocks/..., /v1/transactions/..., /v1/accounts/..., /v1/stream or /rpc");

    private Router() {}

    public static Route route(HttpMethod method, String target) {
        return route(method, target, Bytes.EMPTY);
    }

    public static Route route(HttpMethod method, String target, Bytes body) {
        Route route;
        try {
            route = parse(withoutAuthority(target), method.equals(HttpMethod.POST) ? body : null);
        } catch (IllegalArgumentException e) {
            route = Route.Rejected.badRequest(String.valueOf(e.getMessage()));
        }
        if (route.equals(UNKNOWN)) {
            return route;
        }
        boolean root = route.equals(Documents.INDEX);
        if (root && method.equals(HttpMethod.POST)) {
            // Clients are often given only a node's host.
            return Route.Rpc.UNPARSED;
        }
        boolean rpc = route instanceof Route.Rpc;
        if (rpc ? method.equals(HttpMethod.POST) : method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            return route;
        }
        boolean payments = PAYMENTS.matcher(withoutAuthority(target)).lookingAt();
        if (payments && method.equals(HttpMethod.POST)) {
            return route;
        }
        String allowed = root || payments ? READ_OR_POST_METHODS : rpc ? RPC_METHODS : READ_METHODS;
        return method.equals(HttpMethod.OPTIONS) ? new Route.Preflight(allowed) : new Route.WrongMethod(allowed);
    }

    /** The stream for a client that reconnects. Its last event's id is newer than anything in its URL. */
    public static Route resumed(Route.Stream stream, String lastEventId) {
        try {
            return new Route.Stream(
                    stream.everyBlock(), field("Last-Event-ID", lastEventId, Parameters::blockName), stream.accounts());
        } catch (IllegalArgumentException e) {
            return Route.Rejected.badRequest(String.valueOf(e.getMessage()));
        }
    }

    /** A request that came through a forward proxy may name the scheme and host too. */
    public static String withoutAuthority(String target) {
        return target.startsWith("/") ? target : target.replaceFirst("^(?i)https?://[^/?#]*", "");
    }

    private static Route parse(String target, @Nullable Bytes posted) {
        int fragment = target.indexOf('#');
        int end = fragment < 0 ? target.length() : fragment;
        int question = target.indexOf('?', 0, end);
        String path = target.substring(0, question < 0 ? end : question);
        String query = question < 0 ? "" : target.substring(question + 1, end);
        int keyStart = path.startsWith(VERSION) ? path.indexOf('/', VERSION.length()) + 1 : 0;
        if (keyStart == 0) {
            return parse(path, new RestTarget("", query, posted));
        }
        int slash = path.indexOf('/', keyStart);
        int keyEnd = slash < 0 ? path.length() : slash;
        return parse(
                path.substring(0, keyStart) + '*' + path.substring(keyEnd),
                new RestTarget(path.substring(keyStart, keyEnd), query, posted));
    }

    private static Route parse(String pattern, RestTarget target) {
        Route route = ROUTES.getOrDefault(pattern, _ -> UNKNOWN).apply(target);
        BlockName at = target.at();
        return at == null ? route : ((Route.Gated) route).pinnedTo(at);
    }

    private static Route stream(RestTarget target) {
        Parameters parameters = target.parametersWithoutAt("blocks", "after", "account");
        String blocks = parameters.get("blocks", Function.identity());
        if (blocks != null && !blocks.equals("all")) {
            throw new IllegalArgumentException("blocks: expected all");
        }
        List<String> given = parameters.all("account");
        if (given.size() > AccountSet.MOST_WATCHED || (blocks != null && !given.isEmpty())) {
            throw new IllegalArgumentException(
                    "account: expected at most " + AccountSet.MOST_WATCHED + ", and none together with blocks");
        }
        List<Address> accounts = given.stream()
                .map(text -> field("account", text, Address::parse))
                .toList();
        return new Route.Stream(
                blocks != null,
                parameters.get("after", Parameters::blockName),
                accounts.isEmpty() ? null : AccountSet.of(accounts));
    }
}
