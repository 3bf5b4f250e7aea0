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

    /**
     * The samples are the node's replies to a trivial call of the same method.
     *
     * @param atUnknownBlock at a block that nobody has, which shows how it says so
     * @param atLatest at the block that no node lacks, which shows an error that is not about the block
     */
    static boolean isSaidBy(JsonNode reply, JsonNode atUnknownBlock, JsonNode atLatest) {
        if (!reply.hasNonNull("error")) {
            return !reply.hasNonNull("result");
        }
        return !isSameError(reply, atLatest)
                && (isSameError(reply, atUnknownBlock)
                        || reply.at("/error/code").intValue(0) == NOT_FOUND
                        || USUAL_WORDS
                                .matcher(reply.at("/error/message").asString(""))
                                .find());
    }

    /** Numbers aside, since a message may name the block or the request. */
    static boolean isSameError(JsonNode reply, JsonNode other) {
        return reply.hasNonNull("error") && form(reply.path("error")).equals(form(other.path("error")));
    }

    private static String form(JsonNode error) {
        return error.path("code")
                + HASH_OR_NUMBER
                        .matcher(error.path("message") + " " + error.path("data"))
                        .replaceAll("");
    }
}
