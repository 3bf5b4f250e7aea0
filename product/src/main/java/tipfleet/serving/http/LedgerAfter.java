package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Passed;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.query.BlockName;

/**
 * Holds requests until the tip has passed the block that their {@code Ledger-After} header names. They are then answered like any other. The fleet's
 * own token needs no check. Of the others, a final block is checked once in a generation. A newer one may leave the chain, so its check holds for one tip. One event loop owns it.
 */
final class LedgerAfter {
    /** The message repeats the code, since JSON-RPC has only a number for that. */
    static final Refused AHEAD = new Refused(
            "ahead_of_tip",
            "ahead_of_tip: this fleet has not reached the block in Ledger-After, or the ledger may yet return to it; retry");

    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LOOK_MILLIS = 10;
    private static final int MOST_REMEMBERED = 1024;

    /** An older verdict on one tip is likely to be out of date, and its request would then be answered twice. */
    private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** @param forGood whether it holds for the later tips of that generation too */
    private record Verdict(long generation, TipName at, boolean forGood, long madeNanos) {
        boolean holdsAt(TipName tip, long tipsGeneration) {
            return generation == tipsGeneration && (forGood ? tip.issuer() == at.issuer() : tip.equals(at));
        }
    }

    /** Each client has its own, so that none is refused because another has used up its share. */
    private record Question(LedgerToken token, InetAddress client) {}

    private final Backend backend;
    private final EventLoop loop;
    private final SequencedMap<BlockName, Verdict> passed = new LinkedHashMap<>();
    private final SequencedMap<Question, Check> checks = new LinkedHashMap<>();

    /** The last that a check or a request has met. It shows which tokens are likely to be this fleet's own. */
    private @Nullable TipName lastTip;

    private boolean lookScheduled;

    LedgerAfter(Backend backend, EventLoop loop) {
        this.backend = backend;
        this.loop = loop;
    }

    /** Has {@code answerer} answer from that block or a newer one, or refuses. It may be asked more than once. */
    void answer(
            LedgerToken token,
            InetAddress client,
            CallDeadline deadline,
            Consumer<Recipient> answerer,
            Recipient recipient) {
        new Request(new Question(token, client), deadline, answerer, recipient).begin();
    }

    /** One check watches for a new tip. The others are repeated only at one, so made-up blocks cost little more than other requests. */
    private void look() {
        lookScheduled = false;
        List<Check> resting =
                checks.values().stream().filter(check -> !check.asking).toList();
        for (Check check : resting) {
            if (check.equals(resting.getFirst()) || !Objects.equals(check.tip, lastTip)) {
                check.ask();
            } else {
                check.rest();
            }
        }
    }

    /** It goes ahead on what is remembered, before its own proof has come. So the answer counts only if that proof bears the memory out. */
    private final class Request implements Recipient {
        final Question question;
        final CallDeadline deadline;
        final long sinceNanos = loop.ticker().nanoTime();
        private final Consumer<Recipient> answerer;
        private final Recipient recipient;
        private @Nullable Verdict verdict;

        Request(Question question, CallDeadline deadline, Consumer<Recipient> answerer, Recipient recipient) {
            this.question = question;
            this.deadline = deadline;
            this.answerer = answerer;
            this.recipient = recipient;
        }

        void begin() {
            if (question.token().isOwnAt(lastTip)) {
                passedBy(null);
                return;
            }
            Verdict known = passed.get(question.token().block());
            if (known != null
                    && known.generation() == backend.generation()
                    && (known.forGood() || loop.ticker().nanoTime() - known.madeNanos() < FRESH_NANOS)) {
                passedBy(known);
                return;
            }
            Check check = checks.computeIfAbsent(question, Check::new);
            check.requests.add(this);
            if (check.requests.size() == 1) {
                check.ask();
            }
        }

        /** @param given null for the fleet's own token */
        void passedBy(@Nullable Verdict given) {
            verdict = given;
            answerer.accept(this);
        }

        @Override
        public boolean isWaiting() {
            return recipient.isWaiting();
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {
            if (tip == null || takes(tip)) {
                recipient.answered(tip, answer);
            }
        }

        @Override
        public boolean takes(TipName tip) {
            if (question.token().isOwnAt(tip) || (verdict != null && verdict.holdsAt(tip, backend.generation()))) {
                return true;
            }
            lastTip = tip;
            passed.remove(question.token().block(), verdict);
            begin();
            return false;
        }

        @Override
        public void refused(Refused why) {
            recipient.refused(why);
        }
    }

    private final class Check implements Recipient {
        private final Question question;
        private final List<Request> requests = new ArrayList<>();
        private boolean asking;
        private long generation;

        /** The last that had not passed the block. */
        private @Nullable TipName tip;

        Check(Question question) {
            this.question = question;
        }

        void ask() {
            asking = true;
            generation = backend.generation();
            backend.answer(
                    Call.hasPassed(question.token().block(), question.client(), requests.getFirst().deadline), this);
        }

        @Override
        public boolean isWaiting() {
            return true;
        }

        @Override
        public void answered(@Nullable TipName at, Answer answer) {
            asking = false;
            tip = at;
            lastTip = at;
            if (question.token().isOwnAt(at)) {
                checks.remove(question);
                requests.forEach(request -> request.passedBy(null));
                return;
            }
            Passed said = Passed.of(answer);
            if (at == null || said == Passed.NOT_YET) {
                rest();
                return;
            }
            checks.remove(question);
            Verdict verdict = new Verdict(
                    generation, at, said == Passed.FOR_GOOD, loop.ticker().nanoTime());
            passed.putLast(question.token().block(), verdict);
            if (passed.size() > MOST_REMEMBERED) {
                passed.pollFirstEntry();
            }
            requests.forEach(request -> request.passedBy(verdict));
        }

        @Override
        public void refused(Refused why) {
            checks.remove(question);
            requests.forEach(request -> request.refused(why));
        }

        void rest() {
            long nowNanos = loop.ticker().nanoTime();
            List<Request> expired = requests.stream()
                    .takeWhile(request -> nowNanos - request.sinceNanos >= PATIENCE_NANOS)
                    .toList();
            requests.subList(0, expired.size()).clear();
            if (requests.isEmpty()) {
                checks.remove(question);
            } else if (!lookScheduled) {
                lookScheduled = true;
                loop.schedule(LedgerAfter.this::look, LOOK_MILLIS, TimeUnit.MILLISECONDS);
            }
            expired.forEach(request -> request.refused(AHEAD));
        }
    }
}
