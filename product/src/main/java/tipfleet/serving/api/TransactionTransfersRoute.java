package tipfleet.serving.api;

import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Page;
import tipfleet.serving.query.Placed;
import tipfleet.serving.query.TransactionTransfersRead;
import tipfleet.storage.ethereum.AssetTransfer;

/** A page of a transaction's transfers, which by default has all of them that it can hold. */
record TransactionTransfersRoute(TransactionTransfersRead read) implements Route.Rest<Page<Placed<AssetTransfer>>> {
    static Route parse(RestTarget target) {
        Hash hash = target.transactionHash();
        return new TransactionTransfersRoute(new TransactionTransfersRead(
                hash, target.pageParameters().allInOrder(Cursor.ListName.transfers(hash))));
    }

    @Override
    public void render(Page<Placed<AssetTransfer>> found, JsonOut json) {
        RestObjects.page(found, TransfersRoute::item, json);
    }
}
