package tipfleet.serving.api;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.serving.api.TokenCall.Getter;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.CostClass;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Heights;
import tipfleet.serving.query.Paging;
import tipfleet.storage.ethereum.TransferKind;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A page of an account's tokens, with what their contracts say that it has of each. Those whose balance is 0 are left out. */
record HoldingsRoute(
        Address account, Paging paging, @Nullable BlockName at) implements Route.Translated {
    static Route parse(RestTarget target) {
        Address account = target.address();
        return new HoldingsRoute(account, target.listParameters().newestFirst(Cursor.ListName.assets(account)), null);
    }

    @Override
    public Gated pinnedTo(BlockName block) {
        return new HoldingsRoute(account, paging, block);
    }

    @Override
    public RpcStep firstStep() {
        Heights heights = paging.heights();
        String assets = "/v1/accounts/" + account + "/assets?kinds=true&limit=" + paging.limit()
                + (paging.ascending() ? "&order=asc" : "")
                + (heights.after() == Heights.ALL.after() ? "" : "&after=" + heights.after())
                + (heights.before() == Heights.ALL.before() ? "" : "&before=" + heights.before())
                + (paging.cursor() == null ? "" : "&cursor=" + paging.cursor());
        return CallsAt.of(at, assets, this::data);
    }

    @Override
    public CostClass cost() {
        return CostClass.SCAN;
    }

    @Override
    public String label() {
        return "holdings";
    }

    private ObjectNode data(ObjectNode page, Tokens tokens) {
        ArrayNode items = page.path("items").asArray();
        tokens.fetch(items.valueStream()
                .filter(HoldingsRoute::hasOneBalance)
                .map(item -> TokenCall.balance(asset(item), account))
                .toList());
        for (JsonNode item : items) {
            item.asObject()
                    .set(
                            "balance",
                            hasOneBalance(item)
                                    ? tokens.get(TokenCall.balance(asset(item), account))
                                    : page.nullNode());
        }
        items.removeIf(item -> item.path("balance").stringValue("").equals("0"));
        tokens.fetch(
                TokenCall.each(items.valueStream().map(HoldingsRoute::asset).toList(), Getter.SYMBOL, Getter.DECIMALS));
        for (JsonNode item : items) {
            item.asObject()
                    .set("symbol", tokens.get(Getter.SYMBOL.of(asset(item))))
                    .set("decimals", tokens.get(Getter.DECIMALS.of(asset(item))));
        }
        return page;
    }

    /** ERC-1155 keeps a balance for each id. */
    private static boolean hasOneBalance(JsonNode item) {
        return !item.path("kind").stringValue("").equals(TransferKind.ERC1155.label);
    }

    private static Address asset(JsonNode item) {
        return Address.parse(item.path("asset").stringValue());
    }
}
