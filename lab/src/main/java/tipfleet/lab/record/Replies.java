package tipfleet.lab.record;

import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Holds a response to a well-formed query against the forms that the API allows. */
public final class Replies {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final Set<String> RPC_MEMBERS = Set.of("jsonrpc", "id", "result", "error");
    private static final int RPC_REFUSAL = -32005;
    private static final String NOT_JSON = "the body is not the API's JSON";

    private Replies() {}

    /**
     * Classifies the response to a REST query.
     *
     * @param header gives a header's value by its name, or null
     * @param length how much of {@code body} is the body
     */
    public static Reply classify(int status, Function<String, @Nullable String> header, byte[] body, int length) {
        try {
            return switch (status) {
                case 200, 404, 409 -> answer(status, header, body, length);
                case 503 -> refusal(header, JSON.readTree(body, 0, length));
                default -> new Reply.Malformed(status, "the status is neither an answer nor a refusal");
            };
        } catch (JacksonException e) {
            return new Reply.Malformed(status, NOT_JSON);
        } catch (IllegalArgumentException e) {
            return new Reply.Malformed(status, "the block's name or epoch does not parse");
        }
    }

    /** Classifies the response to a single, well-formed JSON-RPC call. */
    public static Reply classifyRpc(int status, Function<String, @Nullable String> header, byte[] body) {
        if (status != 200 && status != 429) {
            return new Reply.Malformed(status, "the status of a JSON-RPC reply is neither 200 nor 429");
        }
        try {
            JsonNode reply = JSON.readTree(body);
            if (status == 200) {
                return RPC_MEMBERS.containsAll(reply.propertyNames())
                        ? named(status, header, body, body.length)
                        : new Reply.Malformed(status, "the reply has a member that JSON-RPC does not define");
            }
            boolean proper = reply.path("error").path("code").intValue(0) == RPC_REFUSAL
                    && !reply.has("block")
                    && header.apply("Retry-After") == null;
            return proper
                    ? new Reply.Refusal("json-rpc")
                    : new Reply.Malformed(status, "a JSON-RPC refusal has code -32005, no block and no Retry-After");
        } catch (JacksonException e) {
            return new Reply.Malformed(status, NOT_JSON);
        } catch (IllegalArgumentException e) {
            return new Reply.Malformed(status, "the block's name or epoch does not parse");
        }
    }

    private static Reply answer(int status, Function<String, @Nullable String> header, byte[] body, int length) {
        Reply reply = named(status, header, body, length);
        return reply instanceof Reply.Answer answer && !answer.block().equals(blockInBody(body, length))
                ? new Reply.Malformed(status, "the body does not name the block of Ledger-Block")
                : reply;
    }

    /** An answer from the block that the headers name. */
    private static Reply named(int status, Function<String, @Nullable String> header, byte[] body, int length) {
        String blockHeader = header.apply("Ledger-Block");
        String epochHeader = header.apply("Ledger-Epoch");
        if (blockHeader == null || epochHeader == null) {
            return new Reply.Malformed(status, "Ledger-Block or Ledger-Epoch is missing");
        }
        ReportedBlock block = ReportedBlock.parse(blockHeader);
        return new Reply.Answer(status, block, Long.parseLong(epochHeader), Fingerprint.of(body, length));
    }

    /** Reads no further than the {@code block} member, since this runs for every answer. */
    private static @Nullable ReportedBlock blockInBody(byte[] body, int length) {
        try (JsonParser parser = JSON.createParser(body, 0, length)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return null;
            }
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                if (parser.nextToken() == JsonToken.START_OBJECT && name.equals("block")) {
                    return blockName(parser);
                }
                parser.skipChildren();
            }
            return null;
        }
    }

    private static @Nullable ReportedBlock blockName(JsonParser parser) {
        Long height = null;
        Hash hash = null;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "height" -> height = parser.getLongValue();
                case "hash" -> hash = Hash.parse(parser.getString());
                default -> parser.skipChildren();
            }
        }
        return height == null || hash == null ? null : new ReportedBlock(height, hash);
    }

    private static Reply refusal(Function<String, @Nullable String> header, JsonNode body) {
        if (header.apply("Ledger-Block") != null || body.has("block") || body.has("data")) {
            return new Reply.Malformed(503, "a refusal names a block or carries ledger data");
        }
        JsonNode error = body.path("error");
        if (header.apply("Retry-After") == null || !error.path("retryable").booleanValue(false)) {
            return new Reply.Malformed(503, "a refusal lacks Retry-After or \"retryable\": true");
        }
        if (!error.path("code").isString() || !error.path("message").isString()) {
            return new Reply.Malformed(503, "a refusal lacks its code or message");
        }
        return new Reply.Refusal(error.path("code").stringValue());
    }
}
