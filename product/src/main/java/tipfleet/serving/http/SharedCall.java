package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;

/**
 * One call that stands for many. It takes one client's share, which may be used up. So after a refusal it is made again in a few others'
 * names, and once more if there are no others. The event loop owns it.
 */
final class SharedCall implements Recipient {
    /** In a real overload every name is refused, and thousands of streams must not add a call each. */
    private static final int MOST_REPEATS = 8;

    private static final Set<String> WAITED_TOO_LONG =
            Set.of(Refusals.TOO_SLOW.code(), Refusals.NO_HISTORY.code(), Refusals.NO_REPLICA.code());

    private final EventLoop loop;
    private final List<Call> calls;
    private final BiConsumer<Call, Recipient> ask;
    private final Recipient all;
    private final Set<InetAddress> refusedClients = new HashSet<>();
    private int payer;

    /** @param ask makes the call in the name of the one that it is given */
    SharedCall(EventLoop loop, List<Call> calls, BiConsumer<Call, Recipient> ask, Recipient all) {
        this.loop = loop;
        this.calls = calls;
        this.ask = ask;
        this.all = all;
    }

    void make() {
        ask.accept(calls.get(payer % calls.size()), this);
    }

    @Override
    public boolean isWaiting() {
        return all.isWaiting();
    }

    @Override
    public void answered(@Nullable TipName tip, Answer answer) {
        all.answered(tip, answer);
    }

    @Override
    public void refused(Refused refused) {
        if (mayBeThePayers(refused)
                && payer < calls.size()
                && refusedClients.size() < MOST_REPEATS
                && System.nanoTime() - calls.getFirst().deadline().cheapNanos() < 0) {
            refusedClients.add(calls.get(payer).client());
            while (payer < calls.size()
                    && refusedClients.contains(calls.get(payer).client())) {
                payer++;
            }
            Loops.offer(loop, this::make);
        } else {
            all.refused(refused);
        }
    }

    /** A call that waits behind its client's others can be refused for the time that this took, by whichever part was waiting. */
    private boolean mayBeThePayers(Refused refused) {
        InetAddress first = calls.getFirst().client();
        return refused.code().equals(Refusals.OVERLOADED.code())
                || (WAITED_TOO_LONG.contains(refused.code())
                        && calls.stream().anyMatch(call -> !call.client().equals(first)));
    }
}
