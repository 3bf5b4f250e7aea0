package tipfleet.serving.upstream;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the replies of contracts that anyone may have written, so that nothing one of them does spoils the others' batch. */
final class SmallValues {
    /** A value is in the first words. Some proxies pad it to 4 KiB. */
    private static final int LONGEST_HEX = "0x".length() + 2 * 1024;

    /** How nodes begin to say that the contract's own code has failed, once all but the letters are gone. Any other error may be the node's. */
    private static final Pattern CONTRACT_FAILED =
            Pattern.compile("(?i)(EVMerror)?((execution)?revert|outofgas|invalid(FE)?(opcode|jump)|opcodenotfound"
                    + "|bad(instruction|jump)|stack(underflow|overflow|limit)|returndataoutofbounds|outofoffset|notactivated"
                    + "|(memory|memorylimit|invalidoperand)OOG|gasuintoverflow)");

    private SmallValues() {}

    /** The start of what the contract returned, or nothing if it failed. Null if the node did not run it. */
    static @Nullable String of(JsonNode reply) {
        if (!reply.hasNonNull("error")) {
            String hex = reply.path("result").stringValue(null);
            return hex == null ? null : hex.substring(0, Math.min(hex.length(), LONGEST_HEX));
        }
        JsonNode error = reply.path("error");
        String message = error.path("message").stringValue("");
        boolean failed = error.path("code").intValue(0) == NodeCalls.REVERTED
                || message.equals(UpstreamNode.TOO_LARGE_MESSAGE)
                || Stream.of(message, error.path("data").stringValue(""))
                        .anyMatch(words -> CONTRACT_FAILED
                                .matcher(words.replaceAll("[^A-Za-z]", ""))
                                .lookingAt());
        return failed ? "0x" : null;
    }
}
