package tipfleet.serving.api;

import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.query.Absence;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.Lookup;
import tipfleet.serving.query.OutOfTimeException;

/**
 * The JSON that the REST routes and the stream send. Replicas must agree on every byte (P1), so members have a fixed
 * order, there is no white space, and nothing of the replica, the epoch or the time goes into an answer.
 *
 * <p>One thread owns each instance, and a body is valid until it makes the next.
 */
public final class Bodies {
    private final JsonOut json = new JsonOut();

    public ByteBuffer header(BlockHeader tip, BlockHeader block) {
        RestObjects.header(block, beginData(tip));
        return json.raw("}").finish();
    }

    /** Runs the query, and renders what it finds. */
    <T> Answer answer(Route.Rest<T> query, ChainView chain) {
        return answer(query.read().run(chain), chain, found -> {
            query.render(found, beginData(chain.servedTip()));
            BlockHeader at = chain.at();
            if (at != null) {
                RestObjects.addAsOf(BlockName.of(at), json);
            }
            return new Answer(Status.OK, json.raw("}").finish());
        });
    }

    <T> Answer answer(Lookup<T> lookup, ChainView chain, Function<T, Answer> ifFound) {
        return switch (lookup) {
            case Lookup.Found<T>(T found) -> ifFound.apply(found);
            case Lookup.Absent<T>(Absence why) -> absent(RestAbsence.of(why, chain), chain);
        };
    }

    Answer absent(RestAbsence why, ChainView chain) {
        return new Answer(why.status(), absence(chain.servedTip(), why.code(), why.message(), why.historyFrom()));
    }

    public ByteBuffer fork(BlockHeader tip, BlockName abandoned, @Nullable BlockName commonAncestor, boolean tooOld) {
        RestObjects.name(abandoned, beginData(tip).raw("{\"abandoned\":"));
        RestObjects.name(commonAncestor, json.raw(",\"commonAncestor\":"));
        return json.raw(",\"tooOld\":" + tooOld + "}}").finish();
    }

    /** A true statement about the ledger at that tip, such as "not found". The message must need no escapes. */
    ByteBuffer absence(BlockHeader tip, String code, String message, @Nullable Long historyFrom) {
        beginNamed(tip).raw("\"error\":{\"code\":\"").raw(code);
        RestObjects.endFrom(
                historyFrom, json.raw("\",\"message\":\"").raw(message).raw("\""));
        return json.raw("}").finish();
    }

    public ByteBuffer rejection(String code, String message) {
        return beginError(code, message).raw("}}").finish();
    }

    Answer notIndexed(String message) {
        return new Answer(Status.CONTENT_TOO_LARGE, rejection("not_indexed", message));
    }

    Answer tooSlow(String advice) {
        return new Answer(Status.CONTENT_TOO_LARGE, rejection("too_slow", OutOfTimeException.MESSAGE + "; " + advice));
    }

    public ByteBuffer refusal(Refused refused) {
        return beginError(refused.code(), refused.message())
                .raw(",\"retryable\":true}}")
                .finish();
    }

    public ByteBuffer health(String status) {
        return json.begin().raw("{\"status\":").text(status).raw("}").finish();
    }

    private JsonOut beginNamed(BlockHeader tip) {
        json.begin().raw("{\"block\":");
        return RestObjects.place(tip.height(), tip.hash(), json).raw("},");
    }

    JsonOut beginData(BlockHeader tip) {
        return beginNamed(tip).raw("\"data\":");
    }

    private JsonOut beginError(String code, String message) {
        return json.begin()
                .raw("{\"error\":{\"code\":")
                .text(code)
                .raw(",\"message\":")
                .text(message);
    }
}
