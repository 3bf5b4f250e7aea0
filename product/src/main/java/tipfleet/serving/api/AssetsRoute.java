package tipfleet.serving.api;

import tipfleet.protocol.ledger.Address;
import tipfleet.serving.query.AssetsRead;
import tipfleet.serving.query.AssetsRead.Asset;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Page;

/** A page of an account's tokens. */
record AssetsRoute(AssetsRead read) implements Route.Rest<Page<Asset>> {
    static Route parse(RestTarget target) {
        Address address = target.address();
        Parameters parameters = target.listParameters("kinds");
        return new AssetsRoute(new AssetsRead(
                address,
                parameters.newestFirst(Cursor.ListName.assets(address)),
                parameters.either("kinds", "true", "false", false)));
    }

    @Override
    public void render(Page<Asset> found, JsonOut json) {
        RestObjects.page(found, AssetsRoute::item, json);
    }

    private static void item(Asset asset, JsonOut json) {
        json.raw("{\"asset\":").hex(asset.address());
        if (asset.kind() != null) {
            json.raw(",\"kind\":").text(asset.kind().label);
        }
        json.raw("}");
    }

    /** Every page reads all of the tokens. */
    @Override
    public Answer askForLess(Bodies bodies) {
        return bodies.tooSlow("page through /v1/transfers?account= instead");
    }
}
