package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.INVALID_PARAMS;

import java.util.function.Function;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.databind.JsonNode;

/** A call's arguments. A parser rejects one with {@link IllegalArgumentException}, and the error names its place. */
final class Params {
    private final JsonNode values;

    /** Checks that there are {@code required} to {@code allowed} arguments. */
    Params(JsonNode values, int required, int allowed) {
        if (!values.isArray() && !isAbsent(values)) {
            throw new RpcException(INVALID_PARAMS, "params must be an array");
        }
        if (values.size() < required) {
            throw new RpcException(INVALID_PARAMS, "missing value for required argument " + values.size());
        }
        if (values.size() > allowed) {
            throw new RpcException(INVALID_PARAMS, "too many arguments, want at most " + allowed);
        }
        this.values = values;
    }

    static void requireNone(JsonNode values) {
        var _ = new Params(values, 0, 0);
    }

    <T> T get(int index, Function<JsonNode, T> parser) {
        try {
            return parser.apply(values.path(index));
        } catch (IllegalArgumentException e) {
            throw new RpcException(INVALID_PARAMS, "invalid argument " + index + ": " + e.getMessage());
        }
    }

    static boolean isAbsent(JsonNode value) {
        return value.isMissingNode() || value.isNull();
    }

    static Hash hash(JsonNode value) {
        return Hash.parse(text(value));
    }

    static Address address(JsonNode value) {
        return Address.parse(text(value));
    }

    static boolean flag(JsonNode value) {
        if (!value.isBoolean()) {
            throw new IllegalArgumentException("expected true or false");
        }
        return value.booleanValue();
    }

    static String text(JsonNode value) {
        if (!value.isString()) {
            throw new IllegalArgumentException("expected a string");
        }
        return value.stringValue();
    }
}
