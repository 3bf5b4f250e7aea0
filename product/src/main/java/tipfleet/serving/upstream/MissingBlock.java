package tipfleet.serving.upstream;

import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Recognises a node's word that it lacks the block of a call. */
final class MissingBlock {
    /** EIP-1898's code. */
    private static final int NOT_FOUND = -32001;

    /** For a provider whose nodes are of several kinds, so that the sample may be another's. */
    private static final Pattern USUAL_WORDS =
            Pattern.compile("(?i)(header|block)\\b.{0,80}not (be )?found|unknown block|missing trie node");

    private static final Pattern HASH_OR_NUMBER = Pattern.compile("0x\\p{XDigit}++|\\b\\p{XDigit}++\\b");

    private MissingBlock() {}

    /** @param sample the error that the same method gave for a block that nobody has */
    static boolean isSaidBy(JsonNode errorOrResult, JsonNode sample) {
        String message = errorOrResult.path("message").stringValue("");
        return errorOrResult.isNull()
                || (form(errorOrResult).equals(form(sample)) && !message.equals(UpstreamNode.TOO_LARGE_MESSAGE))
                || errorOrResult.path("code").intValue(0) == NOT_FOUND
                || (!message.contains("revert") && USUAL_WORDS.matcher(message).find());
    }

    private static String form(JsonNode error) {
        return error.path("code")
                + HASH_OR_NUMBER
                        .matcher(error.path("message") + " " + error.path("data"))
                        .replaceAll("");
    }
}
