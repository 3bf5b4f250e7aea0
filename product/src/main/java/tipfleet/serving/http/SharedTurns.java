package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;

/**
 * Lets event streams or subscriptions that stand at the same position take their turn with one call. Nearly all of them do, at each tip and each
 * second. The call is made after the last of them has asked, so its proof of the tip holds for all (P2). The event loop owns it.
 */
public final class SharedTurns {
    /** After so many writes, which take about a millisecond, the loop looks at its sockets. */
    private static final int WRITES_IN_A_ROW = 200;

    private static final int BYTES_IN_A_ROW = 1 << 20;

    /** In a real overload every name is refused, and thousands of streams must not add a call each. */
    private static final int MOST_REPEATS = 8;

    private static final Set<String> WAITED_TOO_LONG =
            Set.of(Refusals.TOO_SLOW.code(), Refusals.NO_HISTORY.code(), Refusals.NO_REPLICA.code());

    private record Key(Object question, String position) {}

    private record Member(Call call, Recipient recipient) {}

    private final Backend backend;
    private final EventLoop loop;
    private final Map<Key, Group> gathering = new LinkedHashMap<>();

    public SharedTurns(Backend backend, EventLoop loop) {
        this.backend = backend;
        this.loop = loop;
    }

    void answer(Route.Stream route, Call call, Recipient recipient) {
        answer(route.everyBlock(), call, recipient);
    }

    /** Calls with equal questions and positions must have equal answers. A shared answer's bytes must not be changed. */
    public void answer(Object question, Call call, Recipient recipient) {
        Key key = new Key(question, call.position());
        Group group = gathering.computeIfAbsent(key, _ -> new Group());
        group.members.add(new Member(call, recipient));
        if (group.members.size() == 1) {
            Loops.offer(loop, () -> {
                gathering.remove(key);
                backend.answer(call, group.members.size() == 1 ? recipient : group);
            });
        }
    }

    private final class Group implements Recipient {
        /** It does not change once the call has been made. */
        final List<Member> members = new ArrayList<>();

        private final Set<InetAddress> refusedClients = new HashSet<>();
        private int payer;

        @Override
        public boolean isWaiting() {
            return members.stream().anyMatch(member -> member.recipient().isWaiting());
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {
            answerFrom(0, tip, answer.copy());
        }

        /** The call took one client's share, which may be used up. So it is made again in a few others' names, and once more if there are no others. */
        @Override
        public void refused(Refused refused) {
            if (mayBeThePayers(refused)
                    && payer < members.size()
                    && refusedClients.size() < MOST_REPEATS
                    && System.nanoTime() - members.getFirst().call().deadline().cheapNanos() < 0) {
                refusedClients.add(members.get(payer).call().client());
                while (payer < members.size()
                        && refusedClients.contains(members.get(payer).call().client())) {
                    payer++;
                }
                Loops.offer(
                        loop,
                        () -> backend.answer(members.get(payer % members.size()).call(), this));
            } else {
                members.forEach(member -> member.recipient().refused(refused));
            }
        }

        /** A call that waits behind its client's others can be refused for the time that this took, by whichever part was waiting. */
        private boolean mayBeThePayers(Refused refused) {
            InetAddress first = members.getFirst().call().client();
            return refused.code().equals(Refusals.OVERLOADED.code())
                    || (WAITED_TOO_LONG.contains(refused.code())
                            && members.stream()
                                    .anyMatch(member -> !member.call().client().equals(first)));
        }

        private void answerFrom(int first, @Nullable TipName tip, Answer answer) {
            int end = Math.min(
                    members.size(),
                    first + Math.clamp(BYTES_IN_A_ROW / (answer.body().remaining() + 1), 1, WRITES_IN_A_ROW));
            for (Member member : members.subList(first, end)) {
                member.recipient()
                        .answered(tip, new Answer(answer.status(), answer.body().duplicate()));
            }
            if (end < members.size() && !loop.isShuttingDown()) {
                Loops.afterNextPoll(loop, () -> answerFrom(end, tip, answer));
            }
        }
    }
}
