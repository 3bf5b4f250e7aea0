package tipfleet.serving.rpc;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.ReadLimitException;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.search.QueryReads;

/**
 * One step of a request, such as a call of a batch or a block of a search, done ahead of its turn and with budgets of its
 * own. That lets the steps wait for old history side by side. Its result is used only if the step would surely have passed in
 * its turn, and otherwise the step is done again there. So the reply does not depend on what a replica has at hand (P1).
 */
final class SpeculativeStep {
    /** Enough to read, search and write out all the logs of a block of Ethereum's size. */
    private static final int MOST_BYTES = 4 << 20;

    final ChainView chain;
    final ResultBuffer results = new ResultBuffer();

    private SpeculativeStep(ChainView request) {
        this.chain = request.withFreshBudgets();
        // So that the first item of a list gets no comma.
        results.json.raw("[");
    }

    /** Gives each step, in order, to {@code use}, with its speculation if that was small and did not fail. */
    static <T> void each(
            List<T> steps,
            ChainView chain,
            ResultBuffer results,
            BiConsumer<T, SpeculativeStep> write,
            BiConsumer<T, @Nullable SpeculativeStep> use) {
        for (int from = 0; from < steps.size(); from += OverlappedReads.AT_ONCE) {
            List<T> next = steps.subList(from, Math.min(steps.size(), from + OverlappedReads.AT_ONCE));
            Function<T, @Nullable SpeculativeStep> speculate = step -> speculate(step, chain, write);
            if (steps.size() == 1 || !chain.hasRoomFor(chain.withFreshBudgets()) || !results.hasRoom(2L * MOST_BYTES)) {
                next.forEach(step -> use.accept(step, null));
            } else if (QueryReads.mayWait()) {
                List<@Nullable SpeculativeStep> speculations = OverlappedReads.each(next, MOST_BYTES, speculate);
                for (int i = 0; i < next.size(); i++) {
                    use.accept(next.get(i), speculations.get(i));
                }
            } else {
                inTurn(next, speculate, use);
            }
        }
    }

    /** A suspending query usually lacks nothing, so it speculates only when it must stop anyway, to note what the later steps lack. */
    private static <T> void inTurn(
            List<T> steps,
            Function<T, @Nullable SpeculativeStep> speculate,
            BiConsumer<T, @Nullable SpeculativeStep> use) {
        for (int i = 0; i < steps.size(); i++) {
            try {
                use.accept(steps.get(i), null);
            } catch (NotCoveredException | ColdReadException stop) {
                var _ = OverlappedReads.each(steps.subList(i + 1, steps.size()), MOST_BYTES, speculate);
                throw stop;
            }
        }
    }

    private static <T> @Nullable SpeculativeStep speculate(
            T step, ChainView chain, BiConsumer<T, SpeculativeStep> write) {
        SpeculativeStep speculation = new SpeculativeStep(chain);
        try {
            write.accept(step, speculation);
            return speculation;
        } catch (RpcException | ReadLimitException _) {
            return null;
        }
    }

    /** Adds what it wrote and read to the request's, if that fits. A list's items may need a comma before them. */
    boolean tryAddTo(ChainView request, ResultBuffer to, boolean listItems) {
        // {@link RpcObjects} asks for room before it writes, and for at most twice what it has read.
        if (!request.hasRoomFor(chain) || !to.hasRoom(results.json.length() + 2L * MOST_BYTES)) {
            return false;
        }
        request.add(chain);
        if (results.json.length() > 1) {
            (listItems ? to.json.separate() : to.json).rawFrom(results.json, 1);
        }
        return true;
    }
}
