package tipfleet.serving.rpc;

import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/** How a call names a block. */
sealed interface BlockRef {
    record ByHash(Hash hash) implements BlockRef {}

    /** A name that stands for a height, whether or not a block is there. */
    sealed interface Position extends BlockRef {}

    record ByHeight(long height) implements Position {}

    enum Tag implements Position {
        EARLIEST,
        SAFE,
        FINALIZED,
        LATEST,
        PENDING
    }

    static BlockRef hash(JsonNode value) {
        return new ByHash(Params.hash(value));
    }

    /** A number or a tag. */
    static Position position(JsonNode value) {
        String text = Params.text(value);
        return switch (text) {
            case "earliest" -> Tag.EARLIEST;
            case "safe" -> Tag.SAFE;
            case "finalized" -> Tag.FINALIZED;
            case "latest" -> Tag.LATEST;
            case "pending" -> Tag.PENDING;
            default -> new ByHeight(Quantity.parseLong(text));
        };
    }

    /** A number, a tag, a hash or an object of EIP-1898; {@code latest} when absent. */
    static BlockRef any(JsonNode value) {
        if (Params.isAbsent(value)) {
            return Tag.LATEST;
        }
        if (!value.isObject()) {
            return Params.text(value).length() == 2 + 2 * Hash.BYTES ? hash(value) : position(value);
        }
        JsonNode hash = value.path("blockHash");
        JsonNode number = value.path("blockNumber");
        if (Params.isAbsent(hash) == Params.isAbsent(number)) {
            throw new IllegalArgumentException("expected either blockHash or blockNumber");
        }
        // requireCanonical changes nothing: only the tip's chain is ever visible.
        return Params.isAbsent(hash) ? position(number) : hash(hash);
    }
}
