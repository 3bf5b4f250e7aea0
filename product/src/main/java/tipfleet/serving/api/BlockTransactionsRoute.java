package tipfleet.serving.api;

import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockTransactionsRead;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Page;
import tipfleet.serving.query.Paging;
import tipfleet.storage.store.StoredTransaction;

/** A page of a block's transactions. A tag may mean another block by the next page, so that keeps to its cursor's block. */
record BlockTransactionsRoute(BlockTransactionsRead read) implements Route.Rest<Page<StoredTransaction>> {
    static Route parse(RestTarget target) {
        BlockId block = target.key("block", Parameters::blockId);
        Paging paging = target.pageParameters().inOrder(Cursor.ListName.BLOCK_TRANSACTIONS);
        Cursor cursor = paging.cursor();
        if (cursor != null && block instanceof BlockId.Tag) {
            block = new BlockId.ByHash(cursor.block().hash());
        } else if (cursor != null
                && !block.equals(new BlockId.ByHeight(cursor.block().height()))
                && !block.equals(new BlockId.ByHash(cursor.block().hash()))) {
            throw new IllegalArgumentException("cursor: it belongs to another block");
        }
        return new BlockTransactionsRoute(new BlockTransactionsRead(block, paging));
    }

    @Override
    public void render(Page<StoredTransaction> found, JsonOut json) {
        RestObjects.page(found, RestObjects::transaction, json);
    }
}
