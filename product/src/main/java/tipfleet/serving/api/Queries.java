package tipfleet.serving.api;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/** What each REST query means: a pure function from a query and a snapshot to its answer. */
public final class Queries {
    private static final String NO_BLOCK = "no such block on the tip's chain";
    private static final String NO_TRANSACTION = "no such transaction on the tip's chain";

    private final Bodies bodies;

    public Queries(Bodies bodies) {
        this.bodies = bodies;
    }

    public Answer answer(Route.Query query, Snapshot snapshot) {
        BlockHeader tip = snapshot.header();
        return switch (query) {
            case Route.TipHeader() -> ok(bodies.header(tip, tip));
            case Route.Header(BlockId id) -> {
                BlockHeader block = id.find(snapshot);
                yield block == null ? notFound(tip, NO_BLOCK) : ok(bodies.header(tip, block));
            }
            case Route.TransactionByHash(var hash) -> {
                StoredTransaction found = snapshot.transaction(hash);
                yield found == null ? notFound(tip, NO_TRANSACTION) : ok(bodies.transaction(tip, found));
            }
            case Route.Balance(var address) -> ok(bodies.account(tip, snapshot.account(address)));
            case Route.Balances(var addresses) ->
                ok(bodies.accounts(
                        tip, addresses.stream().map(snapshot::account).toList()));
            case Route.BlockTransactions page -> blockTransactions(page, snapshot);
            case Route.History page -> history(page, snapshot);
        };
    }

    private Answer blockTransactions(Route.BlockTransactions query, Snapshot snapshot) {
        Cursor after = query.after();
        if (after != null && !after.block().isOnChain(snapshot)) {
            return abandoned(snapshot.header());
        }
        BlockHeader block = query.block().find(snapshot);
        if (block == null) {
            return notFound(snapshot.header(), NO_BLOCK);
        }
        int first = after == null ? 0 : (int) Math.min(after.index() + 1L, block.transactionCount());
        Page page = new Page(query.limit());
        snapshot.transactions(block, first, query.limit() + 1, page::offer);
        return ok(bodies.page(snapshot.header(), page));
    }

    private Answer history(Route.History query, Snapshot snapshot) {
        Cursor after = query.after();
        if (after != null && !after.block().isOnChain(snapshot)) {
            return abandoned(snapshot.header());
        }
        long beforeHeight =
                after == null ? snapshot.header().height() : after.block().height();
        int beforeIndex = after == null ? Integer.MAX_VALUE : after.index();
        Page page = new Page(query.limit());
        snapshot.history(query.address(), beforeHeight, beforeIndex, query.limit() + 1, page::offer);
        return ok(bodies.page(snapshot.header(), page));
    }

    private static Answer ok(ByteBuffer body) {
        return new Answer(Status.OK, body);
    }

    private Answer notFound(BlockHeader tip, String message) {
        return new Answer(Status.NOT_FOUND, bodies.absence(tip, "not_found", message));
    }

    private Answer abandoned(BlockHeader tip) {
        String message = "a fork took away the cursor's block; start again from the first page";
        return new Answer(Status.CONFLICT, bodies.absence(tip, "cursor_abandoned", message));
    }
}
