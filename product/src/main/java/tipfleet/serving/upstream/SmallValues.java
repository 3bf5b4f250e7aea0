package tipfleet.serving.upstream;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the replies of contracts that anyone may have written, so that nothing one of them does spoils the others' batch. */
final class SmallValues {
    /** A value is in the first words. Some proxies pad it to 4 KiB. */
    private static final int LONGEST_HEX = "0x".length() + 2 * 1024;

    private SmallValues() {}

    /** The start of what the contract returned, or nothing if it failed. Null if the node did not run it. */
    static @Nullable String of(JsonNode reply) {
        if (!reply.hasNonNull("error")) {
            String hex = reply.path("result").stringValue(null);
            return hex == null ? null : hex.substring(0, Math.min(hex.length(), LONGEST_HEX));
        }
        return CallFailure.inFixedWords(reply.path("error")).isPresent() ? "0x" : null;
    }
}
