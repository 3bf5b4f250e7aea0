package tipfleet.serving.upstream;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The ways in which a call fails at a block, whichever node runs it. Such a failure is that block's answer, so it must have the same bytes
 * from every kind of node (P1). The words are geth's, which clients' libraries know.
 */
enum CallFailure {
    REVERT("execution reverted", "(execution)?revert"),
    OUT_OF_GAS("out of gas", "outofgas|(memory|memorylimit|invalidoperand)OOG|gasuintoverflow"),
    INVALID_OPCODE("invalid opcode", "invalid(FE)?opcode|opcodenotfound|badinstruction|EVMerrornotactivated"),
    INVALID_JUMP("invalid jump destination", "(invalid|bad)jump"),
    STACK_UNDERFLOW("stack underflow", "stackunderflow"),
    STACK_OVERFLOW("stack limit reached", "stack(overflow|limit)"),
    OUT_OF_BOUNDS("return data out of bounds", "returndataoutofbounds|outofoffset"),
    NO_FUNDS(
            "insufficient funds for gas * price + value",
            "insufficientfundsfor(gas|transfer)|insufficientsenderbalance|EVMerroroutoffund"),
    LOW_FEE("max fee per gas less than block base fee", "(maxfeepergas|feecap)lessthanblockbasefee"),
    LOW_GAS("intrinsic gas too low", "intrinsicgastoolow|intrinsicgastoohighCallGasCostMore"),
    LARGE_CODE("max code size exceeded", "maxcodesizeexceeded|CreateContractSizeLimit"),
    LARGE_INIT_CODE("max initcode size exceeded", "maxinitcodesizeexceeded|CreateInitCodeSizeLimit"),
    RESERVED_CODE("invalid code: must not begin with 0xef", "invalidcodemustnotbegin|CreateContractStartingWithEF"),
    COLLISION("contract address collision", "contractaddresscollision|CreateCollision");

    /** Anvil and reth begin so whenever the code has halted, and then name the reason, unless that is a fault of their own. */
    private static final Pattern HALTED = Pattern.compile("EVM error:? (?!Fatal)[A-Z]\\w+.*");

    private static final Pattern REVERT_DATA = Pattern.compile("(?i)(?:revert(?:ed)?:? *)?(0x\\w*)");

    /** What nodes say of a revert that has no data. */
    private static final Pattern NO_REASON =
            Pattern.compile("(?i)(EVM ?error:? *|VM execution error\\.?)?(execution )?(revert(ed)?)?");

    private static final int REVERTED = 3;
    private static final int FAILED = -32000;

    private final String message;

    /** How nodes begin to say it, once all but the letters are gone. */
    private final Pattern words;

    CallFailure(String message, String words) {
        this.message = message;
        this.words = Pattern.compile("(?i)(EVMerror|err|failedwithgas)?(" + words + ")");
    }

    /** The error to give the client. Empty if the node's may be its own trouble. */
    static Optional<JsonNode> inFixedWords(JsonNode error) {
        String said = error.path("message").stringValue("");
        // Some providers wrap the node's own error.
        String data = error.path("data").stringValue(error.at("/data/data").stringValue(""));
        if (said.equals(UpstreamNode.TOO_LARGE_MESSAGE)) {
            return Optional.of(error);
        } else if (error.path("code").intValue(0) == REVERTED) {
            return Optional.of(reverted(said, data));
        }
        return Stream.of(values())
                .filter(failure -> failure.begins(said) || failure.begins(data))
                .findFirst()
                .map(failure -> failure == REVERT ? reverted(said, data) : error(FAILED, failure.message))
                .or(() -> HALTED.matcher(said).matches()
                        ? Optional.of(error(FAILED, "execution halted"))
                        : Optional.empty());
    }

    private boolean begins(String text) {
        return words.matcher(text.replaceAll("[^A-Za-z]", "")).lookingAt();
    }

    /** Whether that error is a revert whose data the node has withheld, so that another node would give other bytes. */
    static boolean lacksData(JsonNode error) {
        return error.path("code").intValue(0) == REVERTED && !error.has("data");
    }

    /** A node that has decoded the contract's reason, and gives no data, keeps its words. */
    private static JsonNode reverted(String said, String data) {
        Matcher given = REVERT_DATA.matcher(data);
        boolean hasHex = given.matches();
        if (!hasHex && !NO_REASON.matcher(data).matches()) {
            return error(REVERTED, said + ": " + data);
        } else if (!hasHex && !NO_REASON.matcher(said).matches()) {
            return error(REVERTED, said);
        }
        String hex = hasHex ? given.group(1).toLowerCase(Locale.ROOT) : "0x";
        String reason = RevertReason.of(hex).map(text -> ": " + text).orElse("");
        return error(REVERTED, REVERT.message + reason).put("data", hex);
    }

    private static ObjectNode error(int code, String message) {
        return JsonNodeFactory.instance.objectNode().put("code", code).put("message", message);
    }
}
