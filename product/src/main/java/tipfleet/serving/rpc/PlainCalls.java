package tipfleet.serving.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.StringNode;

/**
 * Reads the requests that client libraries send for look-ups: well-formed calls with an id, whose arguments are a few strings, small
 * numbers or flags. A general parser would take longer over them than the look-ups do (journal/slow-routes.md). It judges nothing:
 * any other body, right or wrong, is left to {@link Request}.
 */
final class PlainCalls {
    private static final byte[] JSONRPC = ascii("\"jsonrpc\"");
    private static final byte[] VERSION = ascii("\"2.0\"");
    private static final byte[] ID = ascii("\"id\"");
    private static final byte[] METHOD = ascii("\"method\"");
    private static final byte[] PARAMS = ascii("\"params\"");
    private static final byte[] TRUE = ascii("true");
    private static final byte[] FALSE = ascii("false");

    /** These keep a request far inside the general parser's limits. */
    private static final int MOST_ARGUMENTS = 4;

    private static final int LONGEST_STRING = 128;
    private static final int MOST_DIGITS = 9;

    private final byte[] body;
    private int at;

    private PlainCalls(byte[] body) {
        this.body = body;
    }

    /** Null unless the body is such a call, or a batch of them. */
    static @Nullable Request parse(byte[] body) {
        return new PlainCalls(body).request();
    }

    private @Nullable Request request() {
        boolean batch = take('[');
        List<Request.Entry> calls = new ArrayList<>();
        do {
            Request.Call call = call();
            if (call == null || calls.size() == Request.MAX_BATCH) {
                return null;
            }
            calls.add(call);
        } while (batch && take(','));
        return (!batch || take(']')) && skipSpace() == body.length ? new Request(batch, calls) : null;
    }

    private Request.@Nullable Call call() {
        boolean hasVersion = false;
        JsonNode id = null;
        String method = null;
        JsonNode params = null;
        boolean isPlain = take('{');
        do {
            if (!hasVersion && take(JSONRPC)) {
                hasVersion = true;
                isPlain &= take(':') && take(VERSION);
            } else if (id == null && take(ID)) {
                id = take(':') ? stringOrNumber() : null;
                isPlain &= id != null;
            } else if (method == null && take(METHOD)) {
                method = take(':') ? string() : null;
                isPlain &= method != null;
            } else if (params == null && take(PARAMS)) {
                params = take(':') ? arguments() : null;
                isPlain &= params != null;
            } else {
                return null;
            }
        } while (isPlain && take(','));
        return isPlain && take('}') && hasVersion && id != null && method != null
                ? new Request.Call(id, method, params == null ? MissingNode.getInstance() : params)
                : null;
    }

    private @Nullable JsonNode arguments() {
        if (!take('[')) {
            return null;
        }
        ArrayNode all = JsonNodeFactory.instance.arrayNode(MOST_ARGUMENTS);
        if (take(']')) {
            return all;
        }
        do {
            JsonNode value = stringOrNumberOrFlag();
            if (value == null || all.size() == MOST_ARGUMENTS) {
                return null;
            }
            all.add(value);
        } while (take(','));
        return take(']') ? all : null;
    }

    private @Nullable JsonNode stringOrNumberOrFlag() {
        return take(TRUE) ? BooleanNode.TRUE : take(FALSE) ? BooleanNode.FALSE : stringOrNumber();
    }

    private @Nullable JsonNode stringOrNumber() {
        int start = skipSpace();
        int value = 0;
        for (; at < body.length && at - start < MOST_DIGITS && body[at] >= '0' && body[at] <= '9'; at++) {
            value = 10 * value + body[at] - '0';
        }
        if (at > start) {
            return body[start] == '0' && at - start > 1 ? null : IntNode.valueOf(value);
        }
        String text = string();
        return text == null ? null : StringNode.valueOf(text);
    }

    /** One of printable ASCII, with no escapes. */
    private @Nullable String string() {
        if (!take('"')) {
            return null;
        }
        int start = at;
        int limit = Math.min(body.length, start + LONGEST_STRING);
        for (int end = start; end < limit && body[end] >= ' ' && body[end] != '\\'; end++) {
            if (body[end] == '"') {
                at = end + 1;
                return new String(body, start, end - start, ISO_8859_1);
            }
        }
        return null;
    }

    private boolean take(char mark) {
        boolean isNext = skipSpace() < body.length && body[at] == mark;
        at += isNext ? 1 : 0;
        return isNext;
    }

    private boolean take(byte[] word) {
        int end = skipSpace() + word.length;
        boolean isNext = end <= body.length && Arrays.equals(body, at, end, word, 0, word.length);
        at = isNext ? end : at;
        return isNext;
    }

    private int skipSpace() {
        while (at < body.length && (body[at] == ' ' || body[at] == '\n' || body[at] == '\r' || body[at] == '\t')) {
            at++;
        }
        return at;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
