package tipfleet.serving.answer;

import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcStep;
import tipfleet.serving.query.BlockName;

/** Takes the steps of a {@link Route.Translated} request, or of a {@linkplain Route.Gated#completion completion}. Its event loop owns it. */
public final class TranslatedCall implements Recipient {
    private final Backend backend;
    private final Call call;
    private final Recipient client;
    private final BiFunction<@Nullable BlockName, Answer, RpcStep> then;

    private TranslatedCall(
            Backend backend, Call call, Recipient client, BiFunction<@Nullable BlockName, Answer, RpcStep> then) {
        this.backend = backend;
        this.call = call;
        this.client = client;
        this.then = then;
    }

    /** Has the backend answer any call of a client. */
    public static void answer(Backend backend, Call call, Recipient client) {
        if (call.route() instanceof Route.Translated route) {
            RpcStep step =
                    call.position().isEmpty() ? route.firstStep() : RpcStep.passOn(route.calls(), call.position());
            take(step, null, backend, call, client);
        } else {
            var completion = backend.hasNode() ? call.route().completion() : null;
            backend.answer(call, completion == null ? client : new TranslatedCall(backend, call, client, completion));
        }
    }

    private static void take(RpcStep step, @Nullable TipName tip, Backend backend, Call call, Recipient client) {
        switch (step) {
            case RpcStep.Done(Answer answer) -> client.answered(tip, answer);
            case RpcStep.CallTokens calls -> {
                // Asked now, since the answer may come to name no block.
                if (client.takes(Objects.requireNonNull(tip))) {
                    backend.callTokens(call, tip, calls, client);
                }
            }
            case RpcStep.Get get ->
                backend.answer(call.innerGet(get.target()), new TranslatedCall(backend, call, client, get.then()));
            case RpcStep.Ask ask ->
                backend.answer(
                        call.innerRpc(ask.body().array(), ask.position()),
                        new TranslatedCall(backend, call, client, ask.then()));
        }
    }

    @Override
    public void answered(@Nullable TipName tip, Answer answer) {
        try {
            take(then.apply(tip == null ? null : tip.block(), answer), tip, backend, call, client);
        } catch (RefusalException e) {
            refused(e.refused);
        }
    }

    @Override
    public void refused(Refused refused) {
        client.refused(refused);
    }

    @Override
    public boolean takes(TipName tip) {
        return client.takes(tip);
    }

    @Override
    public boolean isWaiting() {
        return client.isWaiting();
    }
}
