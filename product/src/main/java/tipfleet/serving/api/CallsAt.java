package tipfleet.serving.api;

import java.util.function.Supplier;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.query.BlockName;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs contracts' calls for a request with {@code at=}. The replicas judge that block first, as they do for any query. The calls then name
 * it by its hash, and their answer names the tip of that later moment, so the block must still be allowed then.
 */
final class CallsAt {
    /** EIP-1898's code for a block that is not on the chain. */
    private static final int NOT_FOUND = -32001;

    private static final Refused CHANGING =
            new Refused("upstream_failed", "the calls did not run at that block; retry");

    private CallsAt() {}

    /** @param calls a batch in which every call names the block by its hash */
    static RpcStep of(BlockName at, RpcStep.Ask calls) {
        return ifAllowed(
                at,
                () -> new RpcStep.Ask(calls.body(), calls.position(), (tip, reply) -> {
                    if ((tip == null || !AtRoute.isTooOld(at, tip.height())) && !lacksBlock(reply)) {
                        return calls.then().apply(tip, reply);
                    }
                    // The tip has moved meanwhile, and the replicas say what became of the block.
                    return ifAllowed(at, () -> {
                        throw new RefusalException(CHANGING);
                    });
                }));
    }

    private static RpcStep ifAllowed(BlockName at, Supplier<RpcStep> next) {
        return new RpcStep.Get(
                "/v1/tip?at=" + at,
                (_, answer) -> answer.status() == Status.OK ? next.get() : new RpcStep.Done(answer));
    }

    private static boolean lacksBlock(Answer reply) {
        return JsonMapper.shared()
                .readTree(reply.copy().body().array())
                .valueStream()
                .anyMatch(each -> each.at("/error/code").asInt(0) == NOT_FOUND);
    }
}
