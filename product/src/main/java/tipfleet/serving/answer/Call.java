package tipfleet.serving.answer;

import io.netty.handler.codec.http.HttpMethod;
import java.net.InetAddress;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.etherscan.Etherscan;
import tipfleet.serving.query.AccountSet;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.CostClass;
import tipfleet.serving.query.PaymentsRead;
import tipfleet.serving.rpc.SmallCall;

/**
 * A valid request that needs a tip.
 *
 * @param target the path and the query as the client sent them, in ISO 8859-1
 * @param position where a response of several {@link tipfleet.serving.api.Turn}s stands, and otherwise empty
 * @param body empty except for JSON-RPC, posted forms and accounts
 * @param client whose share of a {@link tipfleet.runtime.net.FairBudget} it takes
 * @param trace stays on this machine
 */
public record Call(
        Route.Gated route,
        String target,
        String position,
        Bytes body,
        InetAddress client,
        CallDeadline deadline,
        RequestTrace trace) {
    /** No client's target has a space in it. */
    private static final String HAS_PASSED = "passed ";

    /** A replica of release 0.8.0 refuses it as an unknown route, so it never answers a watcher's turn. */
    private static final String WATCHING = "watching accounts";

    /** One that nobody traces. */
    public Call(
            Route.Gated route, String target, String position, Bytes body, InetAddress client, CallDeadline deadline) {
        this(route, target, position, body, client, deadline, RequestTrace.NONE);
    }

    public Call tracedBy(RequestTrace tracer) {
        return new Call(route, target, position, body, client, deadline, tracer);
    }

    public static Call hasPassed(BlockName block, InetAddress client, CallDeadline deadline) {
        return new Call(new Route.HasPassed(block), HAS_PASSED + block, "", Bytes.EMPTY, client, deadline);
    }

    /** One whose time begins now. */
    public static Call rpc(byte[] body, InetAddress client) {
        return rpc(body, "", client, CallDeadline.fromNow());
    }

    private static Call rpc(byte[] body, String position, InetAddress client, CallDeadline deadline) {
        return new Call(SmallCall.route(body), "/rpc", position, Bytes.wrap(body), client, deadline);
    }

    /** One that is made for this call, and so has its client, its deadline and its trace. */
    public Call innerRpc(byte[] innerBody, String innerPosition) {
        return rpc(innerBody, innerPosition, client, deadline).tracedBy(trace);
    }

    /** The same for a REST query, whose target must be well formed. */
    public Call innerGet(String innerTarget) {
        var query = (Route.Query<?>) Router.route(HttpMethod.GET, innerTarget);
        return new Call(query, innerTarget, "", Bytes.EMPTY, client, deadline, trace);
    }

    /** The turn of streams that watch those accounts, made in this call's name. */
    public Call watching(AccountSet accounts, String sharedPosition) {
        var stream = new Route.Stream(false, null, accounts);
        return new Call(stream, WATCHING, sharedPosition, accounts.packed(), client, deadline, trace);
    }

    /** What a whole request asks for. A gateway and its replica each find it in this way. */
    public static Route routeOf(HttpMethod method, String target, Bytes body) {
        if (target.equals(WATCHING)) {
            return new Route.Stream(false, null, new AccountSet(body));
        }
        BlockName block = target.startsWith(HAS_PASSED) ? BlockName.parse(target.substring(HAS_PASSED.length())) : null;
        Route route = block != null
                ? new Route.HasPassed(block)
                : Etherscan.isTarget(target)
                        ? Etherscan.route(method, target, body)
                        : Router.route(method, target, body);
        return route instanceof Route.Rpc ? SmallCall.route(body.array()) : route;
    }

    public CostClass cost() {
        return route.cost();
    }

    /** Whether {@link #routeOf} finds its route only with the method POST. */
    public boolean isPosted() {
        return isRpc()
                || (route.read() instanceof PaymentsRead read
                        && !read.accounts().isEvery());
    }

    public boolean isRpc() {
        return route instanceof Route.Rpc;
    }
}
