package tipfleet.serving.api;

import tipfleet.protocol.ledger.Address;
import tipfleet.serving.query.AssetsRead;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Page;

/** A page of an account's tokens. */
record AssetsRoute(AssetsRead read) implements Route.Rest<Page<Address>> {
    static Route parse(RestTarget target) {
        Address address = target.address();
        return new AssetsRoute(
                new AssetsRead(address, target.listParameters().newestFirst(Cursor.ListName.assets(address))));
    }

    @Override
    public void render(Page<Address> found, JsonOut json) {
        RestObjects.page(
                found, (asset, out) -> out.raw("{\"asset\":").hex(asset).raw("}"), json);
    }

    /** Every page reads all of the tokens. */
    @Override
    public Answer askForLess(Bodies bodies) {
        return bodies.tooSlow("page through /v1/transfers?account= instead");
    }
}
