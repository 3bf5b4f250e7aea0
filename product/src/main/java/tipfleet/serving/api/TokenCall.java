package tipfleet.serving.api;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** A call of one of ERC-20's functions that only read. */
public record TokenCall(
        Address token, Getter getter, @Nullable Address holder) {
    public enum Getter {
        NAME("0x06fdde03"),
        SYMBOL("0x95d89b41"),
        DECIMALS("0x313ce567"),
        SUPPLY("0x18160ddd"),
        BALANCE("0x70a08231");

        private final String selector;

        Getter(String selector) {
            this.selector = selector;
        }

        public TokenCall of(Address token) {
            return new TokenCall(token, this, null);
        }
    }

    public static TokenCall balance(Address token, Address holder) {
        return new TokenCall(token, Getter.BALANCE, holder);
    }

    /** Each of the getters, which take no holder, of each token. */
    static List<TokenCall> each(List<Address> tokens, Getter... getters) {
        return tokens.stream()
                .flatMap(token -> Stream.of(getters).map(getter -> getter.of(token)))
                .toList();
    }

    /** The call's input, in hex. */
    public String data() {
        return holder == null
                ? getter.selector
                : getter.selector
                        + "00".repeat(Hash.BYTES - Address.BYTES)
                        + HexFormat.of().formatHex(holder.toBytes());
    }

    /** The value as REST gives it. It is JSON's null if the contract returned nothing of the right type. */
    public JsonNode valueOf(Returned returned) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        BigInteger number = returned.number();
        String text = returned.text();
        return switch (getter) {
            case NAME, SYMBOL -> text == null ? nodes.nullNode() : nodes.stringNode(text);
            case DECIMALS ->
                number == null || number.bitLength() > Byte.SIZE
                        ? nodes.nullNode()
                        : nodes.numberNode(number.intValue());
            case SUPPLY, BALANCE -> number == null ? nodes.nullNode() : nodes.stringNode(number.toString());
        };
    }
}
