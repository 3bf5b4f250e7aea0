package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
    private static final int WRITES_IN_A_ROW = 64;

    private static final int BYTES_IN_A_ROW = 1 << 20;

    /** In a real overload every name is refused, and thousands of streams must not add a call each. */
    private static final int MOST_REPEATS = 8;

    private static final Set<String> WAITED_TOO_LONG =
            Set.of(Refusals.TOO_SLOW.code(), Refusals.NO_HISTORY.code(), Refusals.NO_REPLICA.code());

    /** How members make one call, and what each gets of its answer. */
    interface Sharing {
        /** Asks for all the calls, in the name of one of them. */
        void ask(Call payer, List<Call> calls, Recipient recipient);

        /** The answer's body is valid only during this call. */
        Function<Call, Answer> divide(Answer answer);
    }

    /** For calls that all have the same answer. */
    private record Alike(Backend backend) implements Sharing {
        @Override
        public void ask(Call payer, List<Call> calls, Recipient recipient) {
            backend.answer(payer, recipient);
        }

        @Override
        public Function<Call, Answer> divide(Answer answer) {
            Answer kept = answer.copy();
            return _ -> new Answer(kept.status(), kept.body().duplicate());
        }
    }

    private record Key(Object question, String position) {}

    private record Member(Call call, Recipient recipient) {}

    private final Sharing sharing;
    private final EventLoop loop;
    private final Map<Key, Group> gathering = new LinkedHashMap<>();

    /** The questions whose members are still being given an answer. */
    private final List<Object> delivering = new ArrayList<>();

    public SharedTurns(Backend backend, EventLoop loop) {
        this(new Alike(backend), loop);
    }

    SharedTurns(Sharing sharing, EventLoop loop) {
        this.sharing = sharing;
        this.loop = loop;
    }

    void answer(Route.Stream route, Call call, Recipient recipient) {
        answer(route.everyBlock(), call, recipient);
    }

    /** Calls with equal questions and positions must have equal answers. A shared answer's bytes must not be changed. */
    public void answer(Object question, Call call, Recipient recipient) {
        answer(question, call.position(), call, recipient);
    }

    void answer(Object question, String position, Call call, Recipient recipient) {
        Group group = gathering.computeIfAbsent(new Key(question, position), Group::new);
        group.members.add(new Member(call, recipient));
        if (group.members.size() == 1) {
            Loops.offer(loop, group::begin);
        }
    }

    private final class Group implements Recipient {
        /** It does not change once the call has been made. */
        final List<Member> members = new ArrayList<>();

        private final Set<InetAddress> refusedClients = new HashSet<>();
        private final Key key;
        private int payer;

        Group(Key key) {
            this.key = key;
        }

        /** Members that heard the last answer first wait for the rest, or a crowd would fall into as many groups as it took rounds to tell. */
        void begin() {
            if (delivering.contains(key.question()) && !loop.isShuttingDown()) {
                Loops.afterNextPoll(loop, this::begin);
                return;
            }
            gathering.remove(key);
            Member first = members.getFirst();
            ask(first, members.size() == 1 && sharing instanceof Alike ? first.recipient() : this);
        }

        private void ask(Member paying, Recipient recipient) {
            sharing.ask(paying.call(), members.stream().map(Member::call).toList(), recipient);
        }

        @Override
        public boolean isWaiting() {
            return members.stream().anyMatch(member -> member.recipient().isWaiting());
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {
            Function<Call, Answer> shares = sharing.divide(answer);
            delivering.add(key.question());
            answerFrom(0, tip, shares);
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
                Loops.offer(loop, () -> ask(members.get(payer % members.size()), this));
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

        private void answerFrom(int first, @Nullable TipName tip, Function<Call, Answer> shares) {
            int next = first;
            int most = Math.min(members.size(), first + WRITES_IN_A_ROW);
            boolean goesOn = false;
            try {
                for (long bytes = 0; next < most && bytes < BYTES_IN_A_ROW; next++) {
                    Member member = members.get(next);
                    Answer share = shares.apply(member.call());
                    bytes += share.body().remaining();
                    member.recipient().answered(tip, share);
                }
                goesOn = next < members.size() && !loop.isShuttingDown();
            } finally {
                if (goesOn) {
                    int rest = next;
                    Loops.afterNextPoll(loop, () -> answerFrom(rest, tip, shares));
                } else {
                    delivering.remove(key.question());
                }
            }
        }
    }
}
