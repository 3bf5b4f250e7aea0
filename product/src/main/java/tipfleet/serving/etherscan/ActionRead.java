package tipfleet.serving.etherscan;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.CostClass;
import tipfleet.serving.query.Lookup;
import tipfleet.serving.query.Read;
import tipfleet.serving.query.ReadKey;

/**
 * A read with its renderer, which must capture nothing, so that equal requests are equal.
 *
 * @param chainId the chain that the client means, if it has said
 * @param listsTokens whether its rows have {@link TokenFields}
 */
record ActionRead<T>(
        Read<T> inner,
        BiConsumer<ActionResults, T> renderer,
        @Nullable Long chainId,
        boolean listsTokens) implements Read<T> {
    ActionRead(Read<T> inner, BiConsumer<ActionResults, T> renderer, @Nullable Long chainId) {
        this(inner, renderer, chainId, false);
    }

    @Override
    public Lookup<T> run(ChainView chain) {
        return inner.run(chain);
    }

    @Override
    public CostClass cost() {
        return inner.cost();
    }

    @Override
    public String label() {
        return "etherscan";
    }

    @Override
    public @Nullable ReadKey key() {
        return inner.key();
    }
}
