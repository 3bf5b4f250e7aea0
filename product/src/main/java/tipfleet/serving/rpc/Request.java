package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.INVALID_REQUEST;
import static tipfleet.serving.rpc.RpcException.Code.PARSE_ERROR;

import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.NullNode;

/** The body of one {@code POST /rpc}: a call, or a batch of them. */
public record Request(boolean batch, List<Entry> entries) {
    /** As large as the batches that viem makes by default. */
    static final int MAX_BATCH = 1_000;

    /** A hundred for each call of the largest batch. A refusal parses the body on an event loop, so it must be quick. */
    static final int MAX_TOKENS = 100_000;

    private static final JsonMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(16)
                            .maxNumberLength(100)
                            .maxTokenCount(MAX_TOKENS)
                            .build())
                    // Names are the client's to choose, so they must not collect in a table that requests share.
                    .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            // An id goes back as it came, which a double would not manage.
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    public sealed interface Entry {
        JsonNode id();

        /** Whether JSON-RPC forbids a reply. */
        default boolean isNotification() {
            return id().isMissingNode();
        }
    }

    public record Call(JsonNode id, String method, JsonNode params) implements Entry {}

    public record Malformed(JsonNode id, RpcException error) implements Entry {
        public int code() {
            return error.code.number;
        }

        public String message() {
            return String.valueOf(error.getMessage());
        }
    }

    /** Never throws: whatever is wrong with the body comes back as a {@link Malformed} entry. */
    public static Request parse(byte[] body) {
        Request plain = PlainCalls.parse(body);
        return plain != null ? plain : parseAny(body);
    }

    static Request parseAny(byte[] body) {
        JsonNode json;
        try {
            json = JSON.readTree(body);
        } catch (StreamConstraintsException e) {
            return rejected(PARSE_ERROR, "the body is nested too deeply, or has too many values or too long a number");
        } catch (JacksonException | NumberFormatException e) {
            return rejected(PARSE_ERROR, "the body is not valid JSON");
        }
        if (json.isMissingNode()) {
            return rejected(PARSE_ERROR, "the body is empty");
        }
        if (!json.isArray()) {
            return new Request(false, List.of(entry(json)));
        }
        if (json.isEmpty() || json.size() > MAX_BATCH) {
            return rejected(INVALID_REQUEST, "a batch holds 1 to " + MAX_BATCH + " calls, not " + json.size());
        }
        return new Request(true, json.valueStream().map(Request::entry).toList());
    }

    private static Entry entry(JsonNode json) {
        JsonNode id = json.path("id");
        if (!json.isObject() || !(id.isMissingNode() || id.isNull() || id.isString() || id.isNumber())) {
            return malformed(NullNode.getInstance(), "a call is an object whose id is a string, a number or null");
        }
        JsonNode replyId = id.isMissingNode() ? NullNode.getInstance() : id;
        if (!"2.0".equals(json.path("jsonrpc").stringValue(null))) {
            return malformed(replyId, "jsonrpc must be \"2.0\"");
        }
        if (!json.path("method").isString()) {
            return malformed(replyId, "method must be a string");
        }
        return new Call(id, json.path("method").stringValue(), json.path("params"));
    }

    private static Malformed malformed(JsonNode id, String message) {
        return new Malformed(id, new RpcException(INVALID_REQUEST, message));
    }

    private static Request rejected(RpcException.Code code, String message) {
        return new Request(false, List.of(new Malformed(NullNode.getInstance(), new RpcException(code, message))));
    }
}
