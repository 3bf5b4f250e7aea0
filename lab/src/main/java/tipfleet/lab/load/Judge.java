package tipfleet.lab.load;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.balance.Exchange;
import tipfleet.lab.balance.Response;
import tipfleet.lab.model.AnswerChecker;
import tipfleet.lab.model.Comparison;
import tipfleet.lab.model.ModelBlock;
import tipfleet.lab.model.Query;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.Fingerprint;
import tipfleet.lab.record.RecordWriter;
import tipfleet.lab.record.Replies;
import tipfleet.lab.record.Reply;
import tipfleet.lab.record.ReportedBlock;
import tipfleet.lab.report.Count;

/** Decides what each of a thread's attempts came to, counts it, and writes it to the record if there is one. */
final class Judge {
    private static final String NO_REPLICA = "(none)";

    enum Grade {
        RIGHT,
        /** Wrong or stale. */
        BAD,
        /** Refused for want of old history, which another server is likely to lack too. */
        NO_HISTORY,
        NO_ANSWER
    }

    /**
     * What an attempt asked, and when.
     *
     * @param knownSequence the newest block that the process had seen before sending; P2 allows none older
     */
    record Question(Query query, long dueMicros, int knownSequence) {}

    private final FollowedLedger ledger;
    private final AnswerChecker checker;
    private final QueryMaker queries;
    private final Tallies tallies;
    private final @Nullable RecordWriter record;

    /** The body of the response that is being judged, up to {@link #length}. */
    private byte[] body = new byte[0];

    private int length;
    private String lastBlockHeader = "";
    private @Nullable ModelBlock lastBlock;

    Judge(FollowedLedger ledger, QueryMaker queries, Tallies tallies, @Nullable RecordWriter record) {
        this.ledger = ledger;
        this.queries = queries;
        this.tallies = tallies;
        this.record = record;
        checker = new AnswerChecker(ledger.model());
    }

    Question ask(Query query, long dueMicros) {
        return new Question(query, dueMicros, ledger.newest().sequence());
    }

    /** An answer ends the request if it is still {@code awaited}. */
    Grade judge(Exchange exchange, Question question, int chain, boolean awaited, Response response, long now) {
        int status = response.status();
        length = response.body().readableBytes();
        body = length > body.length ? new byte[2 * length] : body;
        response.body().readBytes(body, 0, length);
        if (status != 200 && status != 404 && status != 409) {
            Reply reply = classify(response);
            noAnswer(exchange, question, chain, reply, now);
            return reply.equals(Reply.NO_HISTORY) ? Grade.NO_HISTORY : Grade.NO_ANSWER;
        }
        ModelBlock tip = blockNamed(Objects.requireNonNullElse(response.header(FollowedLedger.BLOCK_HEADER), ""));
        Comparison verdict = tip == null
                ? new Comparison.Wrong("the answer names no block of this ledger")
                : checker.check(question.query(), tip, status, body, length);
        String note = "";
        switch (verdict) {
            case Comparison.Right(var nextPage) when nextPage != null -> queries.offerNextPage(nextPage);
            case Comparison.Right _ -> {}
            case Comparison.Wrong(var problem) -> note = fault(Count.WRONG, exchange, question, problem);
        }
        if (record != null) {
            Reply reply = tip != null && note.isEmpty() ? rightAnswer(response, tip) : classify(response);
            var recorded = note.isEmpty() ? Attempt.Correctness.RIGHT : Attempt.Correctness.WRONG;
            record.write(attempt(exchange, question, chain, now, awaited, reply, recorded, note));
        }
        boolean inOrder = tip == null || checkOrder(exchange, question, tip, now);
        return inOrder && note.isEmpty() ? Grade.RIGHT : Grade.BAD;
    }

    void unanswered(Exchange exchange, Question question, int chain, Exchange.Failure failure, long now) {
        Reply reply = switch (failure) {
            case TIMED_OUT -> Reply.None.TIMED_OUT;
            case CONNECTION_FAILED -> Reply.None.CONNECTION_FAILED;
        };
        noAnswer(exchange, question, chain, reply, now);
    }

    private void noAnswer(Exchange exchange, Question question, int chain, Reply reply, long now) {
        // An attempt that timed out was counted when it turned slow.
        if (chain == Attempt.NO_CHAIN && reply != Reply.None.TIMED_OUT) {
            tallies.at(question.dueMicros()).add(reply instanceof Reply.Refusal ? Count.REFUSED : Count.BROKEN, 1);
        }
        if (record != null) {
            record.write(attempt(exchange, question, chain, now, false, reply, Attempt.Correctness.UNCHECKED, ""));
        }
    }

    /** Records the end of a request that no attempt settled. It happens at no replica, and takes no time. */
    void gaveUp(String path, long dueMicros, long now) {
        if (record != null) {
            record.write(new Attempt(
                    NO_REPLICA,
                    Fingerprint.of(path),
                    Attempt.NO_CHAIN,
                    dueMicros,
                    now,
                    now,
                    true,
                    Reply.None.TIMED_OUT,
                    Attempt.Correctness.UNCHECKED,
                    ""));
        }
    }

    /** The model has vouched for the body and the block that it names, so neither is parsed again. */
    private Reply rightAnswer(Response response, ModelBlock tip) {
        try {
            return new Reply.Answer(
                    response.status(),
                    new ReportedBlock(tip.header().height(), tip.header().hash()),
                    Long.parseLong(response.header("Ledger-Epoch")),
                    Fingerprint.of(body, length));
        } catch (NumberFormatException e) {
            return classify(response);
        }
    }

    private Reply classify(Response response) {
        return Replies.classify(response.status(), response::header, body, length);
    }

    private boolean checkOrder(Exchange exchange, Question question, ModelBlock tip, long now) {
        if (ledger.advanceTo(tip)) {
            tallies.at(now).sighted(tip.sequence(), now);
        }
        if (tip.sequence() >= question.knownSequence()) {
            return true;
        }
        var known = ledger.model().block(question.knownSequence()).header();
        fault(Count.STALE, exchange, question, "the client had already had an answer from " + known);
        return false;
    }

    private String fault(Count kind, Exchange exchange, Question question, String problem) {
        String block = lastBlock == null ? "" : " at " + lastBlock.header();
        String note = problem + ": " + exchange.target.url() + block + ", " + exchange.path;
        tallies.at(question.dueMicros()).add(kind, 1);
        tallies.at(question.dueMicros()).problem(note);
        return note;
    }

    private @Nullable ModelBlock blockNamed(String header) {
        if (!header.equals(lastBlockHeader)) {
            lastBlockHeader = header;
            try {
                ReportedBlock name = ReportedBlock.parse(header);
                ModelBlock block = ledger.model().block(name.hash());
                lastBlock = block != null && block.header().height() == name.height() ? block : null;
            } catch (IllegalArgumentException e) {
                lastBlock = null;
            }
        }
        return lastBlock;
    }

    private static Attempt attempt(
            Exchange exchange,
            Question question,
            int chain,
            long now,
            boolean last,
            Reply reply,
            Attempt.Correctness verdict,
            String note) {
        return new Attempt(
                exchange.target.url(),
                Fingerprint.of(exchange.path),
                chain,
                question.dueMicros(),
                exchange.sentMicros,
                now,
                last,
                reply,
                verdict,
                note);
    }
}
