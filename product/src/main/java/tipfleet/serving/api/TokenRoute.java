package tipfleet.serving.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.serving.api.TokenCall.Getter;
import tipfleet.serving.query.BlockName;
import tools.jackson.databind.node.ObjectNode;

/** A token's name, symbol, decimals and supply, as its contract gives them. */
record TokenRoute(Address token, @Nullable BlockName at) implements Route.Translated {
    static Route parse(RestTarget target) {
        target.requireNoParameters();
        return new TokenRoute(target.address(), null);
    }

    @Override
    public Gated pinnedTo(BlockName block) {
        return new TokenRoute(token, block);
    }

    @Override
    public RpcStep firstStep() {
        return CallsAt.of(at, "/v1/tip", this::data);
    }

    @Override
    public String label() {
        return "token";
    }

    private ObjectNode data(ObjectNode tip, Tokens tokens) {
        tokens.fetch(TokenCall.each(List.of(token), Getter.NAME, Getter.SYMBOL, Getter.DECIMALS, Getter.SUPPLY));
        return tip.objectNode()
                .put("address", token.toString())
                .set("name", tokens.get(Getter.NAME.of(token)))
                .set("symbol", tokens.get(Getter.SYMBOL.of(token)))
                .set("decimals", tokens.get(Getter.DECIMALS.of(token)))
                .set("supply", tokens.get(Getter.SUPPLY.of(token)));
    }
}
