package tipfleet.serving.api;

import tipfleet.protocol.ledger.Address;
import tipfleet.serving.query.EventsRead;
import tipfleet.serving.query.Page;
import tipfleet.serving.query.Placed;
import tipfleet.serving.query.TransferPattern;
import tipfleet.storage.ethereum.AssetTransfer;

/** A page of the transfers of an account, of a token, or of both. */
record TransfersRoute(EventsRead<AssetTransfer> read) implements Route.Rest<Page<Placed<AssetTransfer>>> {
    static Route parse(RestTarget target) {
        Parameters parameters = target.listParameters("account", "asset");
        var pattern = new TransferPattern(
                parameters.getUnlessEmpty("account", Address::parse),
                parameters.getUnlessEmpty("asset", Address::parse),
                null);
        if (pattern.account() == null && pattern.asset() == null) {
            throw new IllegalArgumentException("account: required, unless asset is given");
        }
        return new TransfersRoute(new EventsRead<>(pattern, parameters.newestFirst(pattern.list())));
    }

    @Override
    public void render(Page<Placed<AssetTransfer>> found, JsonOut json) {
        RestObjects.page(found, TransfersRoute::item, json);
    }

    static void item(Placed<AssetTransfer> transfer, JsonOut json) {
        RestObjects.openTransfer(transfer.item(), json);
        RestObjects.status(transfer.stored().transaction(), json);
        RestObjects.endAt(transfer, json);
    }
}
