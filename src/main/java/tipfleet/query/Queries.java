package tipfleet.query;

import java.util.List;
import tipfleet.ledger.BlockHeader;
import tipfleet.store.Snapshot;
import tipfleet.store.StoredTransaction;

/** What each REST query means: a pure function from a query and a snapshot to its answer. */
final class Queries {
    private Queries() {}

    static Answer answer(Route.Query query, Snapshot snapshot) {
        BlockHeader tip = snapshot.header();
        return switch (query) {
            case Route.TipHeader() -> ok(Bodies.header(tip, tip));
            case Route.Header(BlockId id) -> {
                BlockHeader block = id.find(snapshot);
                yield block == null ? notFound(tip, "block") : ok(Bodies.header(tip, block));
            }
            case Route.TransactionByHash(var hash) -> {
                StoredTransaction found = snapshot.transaction(hash);
                yield found == null ? notFound(tip, "transaction") : ok(Bodies.transaction(tip, found));
            }
            case Route.Balance(var address) -> ok(Bodies.account(tip, snapshot.account(address)));
            case Route.Balances(var addresses) ->
                ok(Bodies.accounts(
                        tip, addresses.stream().map(snapshot::account).toList()));
            case Route.BlockTransactions page -> blockTransactions(page, snapshot);
            case Route.History page -> history(page, snapshot);
        };
    }

    private static Answer blockTransactions(Route.BlockTransactions query, Snapshot snapshot) {
        Cursor after = query.after();
        if (after != null && !after.block().isOnChain(snapshot)) {
            return abandoned(snapshot.header());
        }
        BlockHeader block = query.block().find(snapshot);
        if (block == null) {
            return notFound(snapshot.header(), "block");
        }
        int first = after == null ? 0 : (int) Math.min(after.index() + 1L, block.transactionCount());
        return page(snapshot.header(), snapshot.transactions(block, first, query.limit() + 1), query.limit());
    }

    private static Answer history(Route.History query, Snapshot snapshot) {
        Cursor after = query.after();
        if (after != null && !after.block().isOnChain(snapshot)) {
            return abandoned(snapshot.header());
        }
        long beforeHeight =
                after == null ? snapshot.header().height() : after.block().height();
        int beforeIndex = after == null ? Integer.MAX_VALUE : after.index();
        List<StoredTransaction> found = snapshot.history(query.address(), beforeHeight, beforeIndex, query.limit() + 1);
        return page(snapshot.header(), found, query.limit());
    }

    /** {@code found} has one item beyond the limit unless this is the last page, whose {@code next} is null. */
    private static Answer page(BlockHeader tip, List<StoredTransaction> found, int limit) {
        if (found.size() <= limit) {
            return ok(Bodies.page(tip, found, null));
        }
        return ok(Bodies.page(tip, found.subList(0, limit), Cursor.at(found.get(limit - 1))));
    }

    private static Answer ok(byte[] body) {
        return new Answer(Status.OK, body);
    }

    private static Answer notFound(BlockHeader tip, String subject) {
        return new Answer(
                Status.NOT_FOUND, Bodies.absence(tip, "not_found", "no such " + subject + " on the tip's chain"));
    }

    private static Answer abandoned(BlockHeader tip) {
        String message = "a fork took away the cursor's block; start again from the first page";
        return new Answer(Status.CONFLICT, Bodies.absence(tip, "cursor_abandoned", message));
    }
}
