package tipfleet.ingest.nodeclient;

import java.math.BigInteger;
import java.util.function.Function;
import java.util.regex.Pattern;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Nonces;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/** Reads the values in a node's replies. One that is missing or malformed is a {@link NodeException} that names it. */
public final class ReplyFields {
    private static final Pattern LEADING_ZEROS = Pattern.compile("^0x0+(?=.)");

    private ReplyFields() {}

    public static Hash hash(JsonNode object, String name) {
        return parse(object.path(name), name, Hash::parse);
    }

    public static Address address(JsonNode object, String name) {
        return parse(object.path(name), name, Address::parse);
    }

    public static byte[] bytes(JsonNode object, String name) {
        return parse(object.path(name), name, Hex::parse);
    }

    public static long number(JsonNode object, String name) {
        return parse(object.path(name), name, text -> Quantity.parseLong(unpadded(text)));
    }

    public static long nonce(JsonNode value) {
        return parse(value, "nonce", text -> Nonces.of(Quantity.parse(unpadded(text))));
    }

    public static BigInteger quantity(JsonNode object, String name) {
        return quantityOf(object.path(name), name);
    }

    public static BigInteger quantityOf(JsonNode value, String what) {
        return parse(value, what, text -> Quantity.parse(unpadded(text)));
    }

    public static BigInteger quantityOrZero(JsonNode object, String name) {
        return object.hasNonNull(name) ? quantity(object, name) : BigInteger.ZERO;
    }

    public static JsonNode array(JsonNode value, String what) {
        if (!value.isArray()) {
            throw new NodeException("the node gave no list of " + what);
        }
        return value;
    }

    public static <T> T parse(JsonNode value, String what, Function<String, T> parser) {
        if (!value.isString()) {
            throw new NodeException("the node's reply has no " + what);
        }
        return parse(value.stringValue(), what, parser);
    }

    public static <T> T parse(String text, String what, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new NodeException("the node's reply has a malformed " + what + ": " + e.getMessage(), e);
        }
    }

    /** Some nodes pad a signature's numbers to 32 bytes. */
    private static String unpadded(String number) {
        return number.startsWith("0x0") ? LEADING_ZEROS.matcher(number).replaceFirst("0x") : number;
    }
}
