package tipfleet.lab.load;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.balance.Balancer;
import tipfleet.lab.balance.Exchange;
import tipfleet.lab.balance.Response;
import tipfleet.lab.balance.Target;
import tipfleet.lab.model.Query;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.RecordClock;
import tipfleet.lab.report.Count;
import tipfleet.protocol.hedge.RetryBudget;
import tipfleet.serving.answer.Loops;

/**
 * Sees a thread's scheduled requests through to an answer or their deadline. While no replica is in the rotation they
 * wait here, so an outage ends in one wave of retries and not in a storm of them. A retry whose last server is still in the rotation
 * is paid from a budget, so an overload is not multiplied.
 */
final class Requests {
    private static final long HISTORY_PAUSE_MICROS = 250_000;

    /**
     * After so many sends the loop looks at its sockets. A wave of thousands in one turn would lie unwritten and then unread
     * for seconds, and the replicas would be blamed for it.
     */
    private static final int SENDS_IN_A_ROW = 128;

    private final EventLoop loop;
    private final Balancer balancer;
    private final Judge judge;
    private final Tallies tallies;
    private final long patienceMicros;
    private final long hedgeMicros;
    private final boolean harsh;
    private final RetryBudget budget = new RetryBudget();

    /** Oldest first. The deadline bounds all three queues. */
    private final Deque<Request> begun = new ArrayDeque<>();

    private final Deque<Request> waiting = new ArrayDeque<>();
    private final Queue<Paused> paused = new PriorityQueue<>(Comparator.comparingLong(Paused::untilMicros));

    private int sends;

    private record Paused(Request request, long untilMicros) {}

    Requests(EventLoop loop, Balancer balancer, Judge judge, Tallies tallies, ClientDeadlines patience) {
        this.loop = loop;
        this.balancer = balancer;
        this.judge = judge;
        this.tallies = tallies;
        harsh = patience.harsh();
        hedgeMicros = patience.hedge().toNanos() / 1000;
        patienceMicros = patience.request().toNanos() / 1000;
    }

    void begin(Query query, long dueMicros) {
        var request = new Request(query, dueMicros);
        begun.add(request);
        waiting.add(request);
        dispatch();
    }

    /** Fails the requests that are out of time, and returns when the oldest one left was due. */
    long sweep(long nowMicros) {
        for (Request oldest = begun.peek(); oldest != null; oldest = begun.peek()) {
            if (!oldest.ended && nowMicros - oldest.dueMicros < patienceMicros) {
                break;
            }
            begun.remove();
            if (!oldest.ended) {
                oldest.fail();
                judge.gaveUp(oldest.path, oldest.dueMicros, nowMicros);
            }
        }
        while (!paused.isEmpty() && paused.element().untilMicros() <= nowMicros) {
            retry(paused.remove().request(), nowMicros);
        }
        dispatch();
        return begun.isEmpty() ? Long.MAX_VALUE : begun.getFirst().dueMicros;
    }

    /**
     * Oldest first, until the queue is half a deadline long, and then newest first. Otherwise an overload would have
     * every request sent just before its deadline, and a fleet that answers at its full rate would seem to answer none.
     */
    private void dispatch() {
        for (Request oldest = waiting.peek(); oldest != null && sends < SENDS_IN_A_ROW; oldest = waiting.peek()) {
            if (oldest.ended) {
                waiting.remove();
                continue;
            }
            boolean overloaded = waiting.getLast().dueMicros - oldest.dueMicros > patienceMicros / 2;
            Target target = balancer.choose(harsh ? null : (overloaded ? waiting.getLast() : oldest).lastAsked);
            if (target == null) {
                return;
            }
            send(overloaded ? waiting.removeLast() : waiting.removeFirst(), target);
            if (++sends == SENDS_IN_A_ROW) {
                Loops.afterNextPoll(loop, this::resume);
            }
        }
    }

    /** Without budget it looks again later. A slow attempt stays open meanwhile and may yet answer, so the budget's reserve is for the other requests. */
    private void retry(Request request, long nowMicros) {
        if (request.ended) {
            return;
        }
        if (harsh || !Objects.requireNonNull(request.lastAsked).isInRotation()) {
            waiting.addFirst(request);
        } else if (budget.canPay(request.open == 0)) {
            budget.pay();
            waiting.addFirst(request);
        } else {
            paused.add(new Paused(request, nowMicros + hedgeMicros));
        }
    }

    private void resume() {
        sends = 0;
        dispatch();
    }

    private void send(Request request, Target target) {
        if (!request.ended) {
            if (request.attempts++ > 0) {
                tallies.at(request.dueMicros).add(Count.RETRIES, 1);
            }
            request.open++;
            request.lastAsked = target;
            balancer.send(new Try(request, target));
        }
    }

    private final class Request {
        final Query query;
        final String path;
        final long dueMicros;
        int attempts;
        int open;
        boolean ended;

        @Nullable
        Target lastAsked;

        Request(Query query, long dueMicros) {
            this.query = query;
            this.dueMicros = dueMicros;
            path = query.path();
        }

        void succeed(long nowMicros) {
            ended = true;
            budget.earn(1);
            tallies.at(dueMicros).answered(nowMicros - dueMicros);
            tallies.at(nowMicros).answerArrived(nowMicros);
        }

        void fail() {
            ended = true;
            tallies.at(dueMicros).add(Count.FAILED, 1);
        }
    }

    private final class Try extends Exchange {
        private final Request request;
        private final Judge.Question question;
        private boolean replaced;

        Try(Request request, Target target) {
            super(target, request.path, RecordClock.nowMicros());
            this.request = request;
            question = judge.ask(request.query, request.dueMicros);
        }

        @Override
        protected void responded(Response response, long nowMicros) {
            request.open--;
            Judge.Grade outcome = judge.judge(this, question, Attempt.NO_CHAIN, !request.ended, response, nowMicros);
            if (outcome == Judge.Grade.NO_ANSWER && harsh) {
                tryElsewhere(true, nowMicros);
            } else if (outcome == Judge.Grade.NO_ANSWER) {
                balancer.checkSoon(target);
                String seconds = response.header("Retry-After");
                tryLater(
                        1_000_000 * (seconds != null && seconds.matches("[0-9]{1,6}") ? Long.parseLong(seconds) : 1),
                        nowMicros);
            } else if (outcome == Judge.Grade.NO_HISTORY) {
                tryLater(HISTORY_PAUSE_MICROS, nowMicros);
            } else if (!request.ended && outcome == Judge.Grade.RIGHT) {
                request.succeed(nowMicros);
            } else if (!request.ended) {
                request.fail();
            }
            dispatch();
        }

        @Override
        protected void unanswered(Failure reason, long nowMicros) {
            request.open--;
            judge.unanswered(this, question, Attempt.NO_CHAIN, reason, nowMicros);
            tryElsewhere(harsh || reason == Failure.CONNECTION_FAILED, nowMicros);
            dispatch();
        }

        @Override
        protected void slow(long nowMicros) {
            tallies.at(request.dueMicros).add(Count.SLOW, 1);
            tryElsewhere(harsh, nowMicros);
        }

        /** The replica stays in the rotation. Otherwise one such request would take out every replica, for all requests. */
        private void tryLater(long pauseMicros, long nowMicros) {
            if (!replaced) {
                replaced = true;
                if (request.attempts == 1 && (harsh || balancer.serving() > 1)) {
                    retry(request, nowMicros);
                } else {
                    paused.add(new Paused(request, nowMicros + pauseMicros));
                }
            }
        }

        /** Once only: by the time a slow attempt fails, its replica may have been found healthy again. */
        private void tryElsewhere(boolean ejecting, long nowMicros) {
            if (!replaced) {
                replaced = true;
                balancer.ejectIfSilentSince(target, ejecting ? Long.MAX_VALUE : sentMicros);
                retry(request, nowMicros);
            }
        }
    }
}
