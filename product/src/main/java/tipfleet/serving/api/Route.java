package tipfleet.serving.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** What a request asks for, fully validated before any tip is consulted. */
public sealed interface Route {
    /** Routes that are answered from a tip, or refused. */
    sealed interface Gated extends Route {}

    /** Routes whose responses hold no ledger data. */
    sealed interface Ungated extends Route {}

    /** The REST queries. Each answer is a function of the query and the tip's block alone. */
    sealed interface Query extends Gated {}

    /** The queries for one page of a list. */
    sealed interface Paged extends Query {
        /** Where the page before ended. */
        @Nullable
        Cursor cursor();
    }

    record TipHeader() implements Query {}

    record Header(BlockId block) implements Query {}

    record Blocks(Heights heights, int limit, @Nullable Cursor cursor) implements Paged {}

    record BlockTransactions(
            BlockId block, int limit, @Nullable Cursor cursor) implements Paged {}

    record TransactionByHash(Hash hash) implements Query {}

    record Receipt(Hash hash) implements Query {}

    record Logs(Hash hash, int limit, @Nullable Cursor cursor) implements Paged {}

    /** With no {@code asOf}, it is the balance at the tip. */
    record Balance(Address address, @Nullable BlockId asOf) implements Query {}

    record Balances(List<Address> addresses, @Nullable BlockId asOf) implements Query {}

    record History(
            Address address,
            Heights heights,
            int limit,
            @Nullable Cursor cursor) implements Paged {}

    record Rpc() implements Gated {}

    /** The event stream, for a client that has the chain up to {@code after}. */
    record Stream(boolean everyBlock, @Nullable BlockName after) implements Gated {}

    record Live() implements Ungated {}

    record Ready() implements Ungated {}

    record Metrics() implements Ungated {}

    /** An OPTIONS request, which is how a browser asks whether another origin's page may call. */
    record Preflight(String allowedMethods) implements Ungated {}

    /** The client waits for "100 Continue" before it sends a body. Queued like a request, to keep its place. */
    record Continue() implements Ungated {}

    record WrongMethod(String allowedMethods) implements Ungated {}

    /** A request that no tip could answer. The message never repeats what the client sent. */
    record Rejected(Status status, String code, String message) implements Ungated {
        public static Rejected badRequest(String message) {
            return new Rejected(Status.BAD_REQUEST, "bad_request", message);
        }
    }
}
