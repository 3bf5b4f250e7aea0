package tipfleet.ingest.follow;

import java.math.BigInteger;
import java.util.function.Function;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/** Reads the values in a node's replies. One that is missing or malformed is a {@link NodeException} that names it. */
final class Fields {
    private Fields() {}

    static Hash hash(JsonNode object, String name) {
        return parse(object.path(name), name, Hash::parse);
    }

    static Address address(JsonNode object, String name) {
        return parse(object.path(name), name, Address::parse);
    }

    static long number(JsonNode object, String name) {
        return parse(object.path(name), name, Quantity::parseLong);
    }

    static BigInteger quantity(JsonNode object, String name) {
        return parse(object.path(name), name, Quantity::parse);
    }

    static JsonNode array(JsonNode value, String what) {
        if (!value.isArray()) {
            throw new NodeException("the node gave no list of " + what);
        }
        return value;
    }

    static <T> T parse(JsonNode value, String what, Function<String, T> parser) {
        if (!value.isString()) {
            throw new NodeException("the node's reply has no " + what);
        }
        return parse(value.stringValue(), what, parser);
    }

    static <T> T parse(String text, String what, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new NodeException("the node's reply has a malformed " + what + ": " + e.getMessage(), e);
        }
    }
}
