package tipfleet.ingest.blockcheck;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.trie.Rlp;
import tipfleet.protocol.ledger.Hex;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * How a value in a node's JSON becomes the bytes that Ethereum hashes. The same pass gives JSON that holds only what
 * was encoded, in one spelling, so a block's content does not depend on which client it was read from.
 */
public interface Encoding {
    JsonNodeFactory NODES = JsonNodeFactory.instance;

    Encoding NUMBER = (value, name) -> {
        BigInteger number = ReplyFields.quantityOf(value, name);
        return new Encoded(NODES.stringNode(Quantity.format(number)), Rlp.number(number));
    };

    Encoding BYTES = (value, name) -> {
        byte[] bytes = ReplyFields.parse(value, name, Hex::parse);
        return new Encoded(NODES.stringNode(Hex.format(bytes)), Rlp.bytes(bytes));
    };

    /** Null when the transaction creates a contract. */
    Encoding RECIPIENT = (value, name) ->
            value.isString() ? BYTES.read(value, name) : new Encoded(NODES.nullNode(), Rlp.bytes(new byte[0]));

    /** Nodes leave it out when it is false. */
    Encoding FLAG = (value, name) -> {
        boolean set = value.booleanValue(false);
        return new Encoded(NODES.booleanNode(set), Rlp.number(set ? 1 : 0));
    };

    // The bytes are only ever hashed, never compared.
    @SuppressWarnings("ArrayRecordComponent")
    record Encoded(JsonNode json, byte[] rlp) {}

    record Member(String name, Encoding encoding) {}

    /** Throws a {@code NodeException} if the value, which messages call {@code name}, is missing or malformed. */
    Encoded read(JsonNode value, String name);

    static Member number(String name) {
        return new Member(name, NUMBER);
    }

    static Member bytes(String name) {
        return new Member(name, BYTES);
    }

    static Encoding listOf(Encoding item) {
        return (value, name) -> {
            ArrayNode json = NODES.arrayNode();
            List<byte[]> items = new ArrayList<>();
            for (JsonNode element : ReplyFields.array(value, name)) {
                Encoded encoded = item.read(element, name);
                json.add(encoded.json());
                items.add(encoded.rlp());
            }
            return new Encoded(json, Rlp.list(items));
        };
    }

    static Encoding struct(Member... members) {
        return struct(List.of(members));
    }

    static Encoding struct(List<Member> members) {
        return (value, name) -> {
            ObjectNode json = NODES.objectNode();
            List<byte[]> items = new ArrayList<>();
            for (Member member : members) {
                Encoded encoded = member.encoding().read(value.path(member.name()), member.name());
                json.set(member.name(), encoded.json());
                items.add(encoded.rlp());
            }
            return new Encoded(json, Rlp.list(items));
        };
    }
}
