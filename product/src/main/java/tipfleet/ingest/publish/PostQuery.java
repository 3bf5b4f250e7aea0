package tipfleet.ingest.publish;

import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiException;

/**
 * The parameters of {@code POST /v1/blocks}, as the client writes them and the feed reads them.
 *
 * @param rewind whether the block is of a branch that forks below the final height
 */
public record PostQuery(PostTerms placement, boolean awaitTip, boolean rewind) {
    public PostQuery(PostTerms placement, boolean awaitTip) {
        this(placement, awaitTip, false);
    }

    /** Throws the {@link ApiException} to answer with if a parameter is malformed. */
    public static PostQuery of(ApiCall call) {
        call.allowOnlyParameters(
                "head", "after", "afterOrder", "safe", "finalized", "stateFrom", "wait", "current", "rewind");
        String wait = call.parameter("wait");
        if (wait != null && !wait.equals("tip")) {
            throw ApiException.badRequest("wait: the only value is tip");
        }
        Boolean head = optional(call, "head", PostQuery::truth);
        boolean staged = Boolean.FALSE.equals(head);
        Hash after = optional(call, "after", Hash::parse);
        Long afterOrder = optional(call, "afterOrder", text -> wholeNumber(text, "an order"));
        boolean current = Boolean.TRUE.equals(optional(call, "current", PostQuery::truth));
        if (current && (staged || (after == null && afterOrder == null))) {
            throw ApiException.badRequest("current: it needs after or afterOrder, and cannot go with head=false");
        }
        boolean rewind = Boolean.TRUE.equals(optional(call, "rewind", PostQuery::truth));
        if (rewind && (after == null || (!staged && afterOrder == null))) {
            throw ApiException.badRequest("rewind: it needs after, and the branch's last block needs afterOrder too");
        }
        Long stateFrom = optional(call, "stateFrom", PostQuery::height);
        Finality marks = new Finality(
                optional(call, "safe", PostQuery::height),
                optional(call, "finalized", PostQuery::height),
                stateFrom == null ? 0 : stateFrom);
        boolean mayWait = head == null && wait == null && !current;
        return new PostQuery(new PostTerms(staged, after, marks, current, afterOrder, mayWait), wait != null, rewind);
    }

    String path() {
        StringJoiner path = new StringJoiner("&", "/v1/blocks?", "").setEmptyValue("/v1/blocks");
        Finality marks = placement.finality();
        add(path, "head", placement.mayWait() ? null : !placement.staged());
        add(path, "after", placement.after());
        add(path, "afterOrder", placement.afterOrder());
        add(path, "current", placement.current() ? "true" : null);
        add(path, "safe", marks.safe());
        add(path, "finalized", marks.finalized());
        add(path, "stateFrom", marks.stateFrom() == 0 ? null : marks.stateFrom());
        add(path, "wait", awaitTip ? "tip" : null);
        add(path, "rewind", rewind ? "true" : null);
        return path.toString();
    }

    private static void add(StringJoiner path, String name, @Nullable Object value) {
        if (value != null) {
            path.add(name + "=" + value);
        }
    }

    private static <T> @Nullable T optional(ApiCall call, String name, Function<String, T> parse) {
        return call.parameter(name) == null ? null : call.parameter(name, parse);
    }

    private static boolean truth(String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw new IllegalArgumentException("expected true or false");
        }
        return text.equals("true");
    }

    private static long height(String text) {
        return wholeNumber(text, "a height");
    }

    private static long wholeNumber(String text, String what) {
        if (!text.matches("[0-9]{1,19}")) {
            throw new IllegalArgumentException("expected " + what + ", as a whole number from 0");
        }
        return Long.parseLong(text);
    }
}
