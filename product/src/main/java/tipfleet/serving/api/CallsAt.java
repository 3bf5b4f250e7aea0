package tipfleet.serving.api;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.query.BlockName;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Answers a REST request from one query of the replicas and then contracts' calls. The query finds the tip, and judges {@code at=} as any
 * does. The calls name their block by its hash. The answer names the query's tip, however far the tip has moved since.
 */
final class CallsAt {
    private CallsAt() {}

    /** @param data makes the answer's {@code data} from the query's */
    static RpcStep of(@Nullable BlockName at, String target, BiFunction<ObjectNode, Tokens, ObjectNode> data) {
        String pinned = at == null ? target : target + (target.contains("?") ? "&" : "?") + "at=" + at;
        return new RpcStep.Get(
                pinned,
                (tip, answer) -> answer.status() != Status.OK
                        ? new RpcStep.Done(answer)
                        : new RpcStep.CallTokens(
                                at == null ? requireNonNull(tip) : at,
                                answer.copy(),
                                (found, tokens) -> render(found, tokens, data)));
    }

    private static Answer render(Answer found, Tokens tokens, BiFunction<ObjectNode, Tokens, ObjectNode> data) {
        ObjectNode body = JsonMapper.shared().readTree(found.body().array()).asObject();
        ObjectNode queried = body.path("data").asObject();
        ObjectNode made = data.apply(queried, tokens);
        body.set("data", queried.has("asOf") ? made.set("asOf", queried.get("asOf")) : made);
        if (!tokens.areOfBlock()) {
            body.remove("block");
        }
        return new Answer(Status.OK, ByteBuffer.wrap(JsonMapper.shared().writeValueAsBytes(body)));
    }
}
