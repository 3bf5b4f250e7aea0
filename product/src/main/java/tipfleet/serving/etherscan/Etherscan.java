package tipfleet.serving.etherscan;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Set;
import java.util.regex.Pattern;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.api.RpcStep;

/** Turns a request to {@code /api} or {@code /v2/api} into a {@link Route}. Total: every mistake becomes an answer. */
public final class Etherscan {
    private static final Pattern TARGET = Pattern.compile("(/v2)?/api/?(\\?.*)?", Pattern.DOTALL);
    private static final Set<HttpMethod> METHODS = Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.POST);
    private static final String ALLOWED = "GET, HEAD, POST, OPTIONS";

    private Etherscan() {}

    public static boolean isTarget(String target) {
        return !target.startsWith("/v1/")
                && !target.startsWith("/rpc")
                && TARGET.matcher(Router.withoutAuthority(target)).matches();
    }

    /** The body, if there is one, is a form with more parameters. */
    public static Route route(HttpMethod method, String target, Bytes body) {
        if (!METHODS.contains(method)) {
            return method.equals(HttpMethod.OPTIONS) ? new Route.Preflight(ALLOWED) : new Route.WrongMethod(ALLOWED);
        }
        try {
            Form form = new Form(target, body);
            return form.text("module").equals("proxy") ? ProxyCall.parse(form) : Actions.parse(form);
        } catch (IllegalArgumentException e) {
            return new Mistake(String.valueOf(e.getMessage()));
        }
    }

    private record Mistake(String message) implements Route.Translated {
        @Override
        public RpcStep firstStep() {
            return new RpcStep.Done(Envelopes.error(message));
        }

        @Override
        public String label() {
            return "etherscan_malformed";
        }
    }
}
