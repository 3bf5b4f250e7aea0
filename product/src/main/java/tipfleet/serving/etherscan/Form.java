package tipfleet.serving.etherscan;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.query.BlockId;

/**
 * A request's parameters. As at Etherscan, names may have either case, and empty or unknown ones are ignored. A mistake throws {@link
 * IllegalArgumentException}, whose message never repeats the client's text.
 */
final class Form {
    /** What a client means by "earliest", wherever the fleet began. */
    static final BlockId GENESIS = new BlockId.ByHeight(0);

    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,30}|0x([0-9a-fA-F]{1,30})");

    private final Map<String, String> values = new HashMap<>();

    Form(String target, Bytes body) {
        try {
            add(new QueryStringDecoder(target));
            add(new QueryStringDecoder(new String(body.array(), StandardCharsets.ISO_8859_1), false));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("A % is not followed by two hex digits", e);
        }
    }

    private void add(QueryStringDecoder decoded) {
        decoded.parameters()
                .forEach((name, given) -> values.put(
                        name.toLowerCase(Locale.ROOT), given.getLast().strip()));
    }

    /** Empty if it is not given. */
    String text(String name) {
        return values.getOrDefault(name.toLowerCase(Locale.ROOT), "");
    }

    boolean has(String name) {
        return !text(name).isEmpty();
    }

    <T> @Nullable T get(String name, Function<String, T> parser) {
        return has(name) ? require(name, parser) : null;
    }

    <T> T require(String name, Function<String, T> parser) {
        try {
            return parser.apply(text(name));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("Missing or invalid " + name + ": " + e.getMessage(), e);
        }
    }

    /** Whether it is the other word, and not the usual one. */
    boolean isOther(String name, String usual, String other) {
        if (has(name) && !text(name).equalsIgnoreCase(usual) && !text(name).equalsIgnoreCase(other)) {
            throw new IllegalArgumentException("Invalid " + name + ": expected " + usual + " or " + other);
        }
        return text(name).equalsIgnoreCase(other);
    }

    long number(String name, long byDefault) {
        return has(name) ? require(name, Form::number) : byDefault;
    }

    /** Clients write any number of nines for "no limit". */
    static long number(String text) {
        Matcher digits = NUMBER.matcher(text);
        if (!digits.matches()) {
            throw new IllegalArgumentException("expected a number");
        }
        return (digits.group(1) == null ? new BigInteger(text) : new BigInteger(digits.group(1), 16))
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValue();
    }

    /** A block that goes by two names. */
    BlockId block(String name, String otherName, BlockId byDefault) {
        BlockId block = block(name, block(otherName, byDefault));
        if (!block(otherName, block).equals(block)) {
            throw new IllegalArgumentException(name + " and " + otherName + " differ; give only one");
        }
        return block;
    }

    BlockId block(String name, BlockId byDefault) {
        return switch (text(name)) {
            case "" -> byDefault;
            case "earliest" -> GENESIS;
            case "latest" -> BlockId.Tag.LATEST;
            case "safe" -> BlockId.Tag.SAFE;
            case "finalized" -> BlockId.Tag.FINALIZED;
            default -> new BlockId.ByHeight(number(name, 0));
        };
    }

    @Nullable
    Long chainId() {
        return get("chainid", Form::number);
    }
}
