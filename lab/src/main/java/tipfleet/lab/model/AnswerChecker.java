package tipfleet.lab.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import tipfleet.lab.model.ModelBlock.Place;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Holds answers against the model, on one thread. Equal bytes settle it quickly. Otherwise both bodies are parsed, as a
 * server may order members as it likes and add some of its own.
 */
public final class AnswerChecker {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final Pattern URL_SAFE = Pattern.compile("[A-Za-z0-9._~-]+");
    private static final Comparison RIGHT = new Comparison.Right(null);
    private static final int SHOWN_CHARS = 100;

    private final ExpectedAnswer expected;

    public AnswerChecker(LedgerModel model) {
        expected = new ExpectedAnswer(model);
    }

    /** Checks a response that says it is from {@code tip}, and whose body is the first {@code length} bytes. */
    public Comparison check(Query query, ModelBlock tip, int status, byte[] body, int length) {
        expected.workOut(query, tip);
        if (status != expected.status()) {
            return new Comparison.Wrong("the status is " + status + ", not " + expected.status());
        }
        int freeLength = length - expected.bodyLength();
        if (matchesBytes(body, freeLength)) {
            expected.confirmedAt(tip);
            return expected.continuesAfter() == null
                    ? RIGHT
                    : checkCursor(query, new String(body, expected.freeTextAt(), freeLength, US_ASCII));
        }
        if (expected.adoptFormOf(tip, body, length)) {
            return check(query, tip, status, body, length);
        }
        try {
            JsonNode actual = JSON.readTree(body, 0, length);
            return difference("body", JSON.readTree(expected.body(), 0, expected.bodyLength()), actual)
                    .<Comparison>map(Comparison.Wrong::new)
                    .orElseGet(() -> checkCursor(query, actual.at("/data/next").stringValue("")));
        } catch (JacksonException e) {
            return new Comparison.Wrong("the body is not JSON");
        }
    }

    private boolean matchesBytes(byte[] body, int freeLength) {
        int end = expected.bodyLength();
        int freeAt = expected.freeTextAt();
        if (freeAt == ExpectedAnswer.NO_FREE_TEXT) {
            return freeLength == 0 && Arrays.equals(expected.body(), 0, end, body, 0, end);
        }
        return freeLength >= 0
                && Arrays.equals(expected.body(), 0, freeAt, body, 0, freeAt)
                && Arrays.equals(expected.body(), freeAt, end, body, freeAt + freeLength, end + freeLength)
                && needsNoEscapes(body, freeAt, freeAt + freeLength);
    }

    private static boolean needsNoEscapes(byte[] text, int from, int to) {
        for (int i = from; i < to; i++) {
            if (text[i] < ' ' || text[i] == '"' || text[i] == '\\') {
                return false;
            }
        }
        return true;
    }

    private Comparison checkCursor(Query query, String text) {
        if (query instanceof Query.At(var inner, var block)) {
            Comparison verdict = checkCursor(inner, text);
            return verdict instanceof Comparison.Right(Query next) && next != null
                    ? new Comparison.Right(new Query.At(next, block))
                    : verdict;
        }
        Place last = expected.continuesAfter();
        if (last == null || !(query instanceof Query.Paged page)) {
            return RIGHT;
        }
        return URL_SAFE.matcher(text).matches()
                ? new Comparison.Right(page.after(new Query.Cursor(text, last.block(), last.row())))
                : new Comparison.Wrong("the cursor is not URL-safe");
    }

    /** The first thing that the expected value has and the actual one lacks. An empty string stands for any. */
    private static Optional<String> difference(String path, JsonNode wanted, JsonNode actual) {
        if (wanted.isObject() && actual.isObject()) {
            for (Map.Entry<String, JsonNode> member : wanted.properties()) {
                var found = difference(path + "." + member.getKey(), member.getValue(), actual.path(member.getKey()));
                if (found.isPresent()) {
                    return found;
                }
            }
            return wanted.has("error") && actual.has("data")
                    ? Optional.of(path + " has data beside an error")
                    : Optional.empty();
        }
        if (wanted.isArray() && actual.isArray()) {
            if (wanted.size() != actual.size()) {
                return Optional.of(path + " has " + actual.size() + " items, not " + wanted.size());
            }
            for (int i = 0; i < wanted.size(); i++) {
                var found = difference(path + "[" + i + "]", wanted.get(i), actual.get(i));
                if (found.isPresent()) {
                    return found;
                }
            }
            return Optional.empty();
        }
        boolean free = wanted.isString() && wanted.stringValue().isEmpty() && actual.isString();
        return free || wanted.equals(actual)
                ? Optional.empty()
                : Optional.of(path + " is " + shown(actual) + ", not " + shown(wanted));
    }

    private static String shown(JsonNode value) {
        String text = value.isMissingNode() ? "missing" : value.toString();
        return text.length() <= SHOWN_CHARS ? text : text.substring(0, SHOWN_CHARS) + "...";
    }
}
