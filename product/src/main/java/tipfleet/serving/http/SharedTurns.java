package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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

    private record Key(Object question, String position) {}

    private record Member(Call call, Recipient recipient) {}

    private final Backend backend;
    private final EventLoop loop;
    private final Map<Key, Group> gathering = new LinkedHashMap<>();

    /** The questions whose members are still being given an answer. */
    private final List<Object> delivering = new ArrayList<>();

    public SharedTurns(Backend backend, EventLoop loop) {
        this.backend = backend;
        this.loop = loop;
    }

    void answer(Route.Stream route, Call call, Recipient recipient) {
        answer(route.everyBlock(), call, recipient);
    }

    /** Calls with equal questions and positions must have equal answers. A shared answer's bytes must not be changed. */
    public void answer(Object question, Call call, Recipient recipient) {
        Group group = gathering.computeIfAbsent(new Key(question, call.position()), Group::new);
        group.members.add(new Member(call, recipient));
        if (group.members.size() == 1) {
            Loops.offer(loop, group::begin);
        }
    }

    private final class Group implements Recipient {
        /** It does not change once the call has been made. */
        final List<Member> members = new ArrayList<>();

        private final Key key;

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
            if (members.size() == 1) {
                backend.answer(first.call(), first.recipient());
            } else {
                new SharedCall(loop, members.stream().map(Member::call).toList(), backend::answer, this).make();
            }
        }

        @Override
        public boolean isWaiting() {
            return members.stream().anyMatch(member -> member.recipient().isWaiting());
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {
            delivering.add(key.question());
            answerFrom(0, tip, answer.copy());
        }

        @Override
        public void refused(Refused refused) {
            members.forEach(member -> member.recipient().refused(refused));
        }

        private void answerFrom(int first, @Nullable TipName tip, Answer kept) {
            int next = first;
            int most = Math.min(members.size(), first + WRITES_IN_A_ROW);
            boolean goesOn = false;
            try {
                for (long bytes = 0; next < most && bytes < BYTES_IN_A_ROW; next++) {
                    bytes += kept.body().remaining();
                    members.get(next)
                            .recipient()
                            .answered(tip, new Answer(kept.status(), kept.body().duplicate()));
                }
                goesOn = next < members.size() && !loop.isShuttingDown();
            } finally {
                if (goesOn) {
                    int rest = next;
                    Loops.afterNextPoll(loop, () -> answerFrom(rest, tip, kept));
                } else {
                    delivering.remove(key.question());
                }
            }
        }
    }
}
