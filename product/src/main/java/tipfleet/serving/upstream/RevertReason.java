package tipfleet.serving.upstream;

import java.math.BigInteger;
import java.util.Optional;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hex;
import tipfleet.serving.api.Returned;

/** Words a revert's reason as geth does. It reads only the contract's data, so every node's reply gives the same words. */
final class RevertReason {
    private static final String ERROR = "0x08c379a0";
    private static final String PANIC = "0x4e487b71";

    /** A longer reason is left to the data, since escapes could make its text three times as large as that. */
    private static final int LONGEST = 4096;

    private RevertReason() {}

    /** Empty unless the data, in lower-case hex, is Solidity's {@code Error(string)} or {@code Panic(uint256)}. */
    static Optional<String> of(String data) {
        if (data.startsWith(ERROR)) {
            return Optional.ofNullable(argument(data).string()).filter(text -> text.length() <= LONGEST);
        }
        return data.startsWith(PANIC)
                ? Optional.ofNullable(argument(data).number()).map(RevertReason::panic)
                : Optional.empty();
    }

    private static Returned argument(String data) {
        try {
            return new Returned(Bytes.wrap(Hex.parse("0x" + data.substring(ERROR.length()))));
        } catch (IllegalArgumentException _) {
            return Returned.NOTHING;
        }
    }

    private static String panic(BigInteger code) {
        return switch (code.bitLength() > Byte.SIZE ? -1 : code.intValue()) {
            case 0x00 -> "generic panic";
            case 0x01 -> "assert(false)";
            case 0x11 -> "arithmetic underflow or overflow";
            case 0x12 -> "division or modulo by zero";
            case 0x21 -> "enum overflow";
            case 0x22 -> "invalid encoded storage byte array accessed";
            case 0x31 -> "out-of-bounds array access; popping on an empty array";
            case 0x32 -> "out-of-bounds access of an array or bytesN";
            case 0x41 -> "out of memory";
            case 0x51 -> "uninitialized function";
            default -> "unknown panic code: 0x" + code.toString(16);
        };
    }
}
