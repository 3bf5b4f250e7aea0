package tipfleet.serving.api;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.query.BlockName;

/** What a {@link Route.Translated} request does next. */
public sealed interface RpcStep {
    /**
     * Makes a JSON-RPC request. The function takes the reply and its block. It runs on an event loop, and may throw a {@code RefusalException}.
     *
     * @param position as for {@link RpcHandler}
     */
    record Ask(Bytes body, String position, BiFunction<@Nullable BlockName, Answer, RpcStep> then) implements RpcStep {}

    /** Makes a REST query of the replicas. The function is as for {@link Ask}. */
    record Get(String target, BiFunction<@Nullable BlockName, Answer, RpcStep> then) implements RpcStep {}

    /**
     * Answers the client in the name of the last reply's block, by calls of tokens' contracts. Only a gateway with an upstream node can.
     *
     * @param block where the calls run, which is on that tip's chain
     * @param found what the function gets, with a body of its own. It counts toward the memory of requests that wait for the node
     * @param answer runs on a thread that may wait
     */
    record CallTokens(BlockName block, Answer found, BiFunction<Answer, Tokens, Answer> answer) implements RpcStep {}

    /** Makes a request whose reply is the client's answer, or a part of it. */
    static RpcStep passOn(Bytes body, String position) {
        return new Ask(body, position, (_, reply) -> new Done(reply));
    }

    /** Answers the client, in the name of the last reply's block if there is one. */
    record Done(Answer answer) implements RpcStep {}
}
