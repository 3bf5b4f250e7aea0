package tipfleet.storage.ethereum;

import java.util.Set;
import tipfleet.protocol.ledger.Bytes;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A block's {@code ethereum} member: {@code {"chainId": "0x1", "header": {...}}}. It holds what a node says about the
 * block and the ledger's own fields do not. Any publisher may write it, so each part is optional.
 *
 * @param header the fields of {@code eth_getBlockByHash} other than {@link #DERIVED}; a missing node has none
 */
public record BlockExtras(JsonNode chainId, JsonNode header) {
    /** Fields that are always answered from the ledger's own, so that REST and JSON-RPC cannot disagree. */
    public static final Set<String> DERIVED = Set.of("number", "hash", "parentHash", "timestamp", "transactions");

    public static BlockExtras of(long chainId, ObjectNode block) {
        ObjectNode header = block.objectNode().setAll(block).remove(DERIVED);
        // Not part of the block: nodes differ on whether they report it, and a block's content must not.
        header.remove("totalDifficulty");
        return new BlockExtras(header.stringNode(Quantity.format(chainId)), header);
    }

    public Bytes toBytes() {
        ObjectNode json = JsonMapper.shared().createObjectNode().set("chainId", chainId);
        return Bytes.wrap(JsonMapper.shared().writeValueAsBytes(json.set("header", header)));
    }
}
