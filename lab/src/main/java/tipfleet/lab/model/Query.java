package tipfleet.lab.model;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.synthetic.TokenMove;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** A well-formed REST query. */
public sealed interface Query {
    int DEFAULT_LIMIT = 25;

    /** The path, with its query string. */
    String path();

    /** A replica's cursor, whose text is opaque, with the place of the last item that came with it. */
    record Cursor(String text, ModelBlock block, int row) {}

    /** A query whose answer is a page with one item for each of some transactions. */
    sealed interface Paged extends Query {
        @Nullable
        Cursor cursor();

        Paged after(Cursor next);
    }

    /** Another query, as of that block. */
    record At(Query query, ModelBlock block) implements Query {
        public static final int NEWEST_BLOCKS = 16;

        @Override
        public String path() {
            String path = query.path();
            return path + (path.contains("?") ? "&at=" : "?at=")
                    + block.header().height() + ":" + block.header().hash();
        }
    }

    record Tip() implements Query {
        @Override
        public String path() {
            return "/v1/tip";
        }
    }

    record BlockByHeight(long height) implements Query {
        @Override
        public String path() {
            return "/v1/blocks/" + height;
        }
    }

    record BlockByHash(Hash hash) implements Query {
        @Override
        public String path() {
            return "/v1/blocks/" + hash;
        }
    }

    record BlockTransactions(
            long height, int limit, @Nullable Cursor cursor) implements Paged {
        @Override
        public String path() {
            return "/v1/blocks/" + height + "/transactions" + paging(limit, cursor);
        }

        @Override
        public Paged after(Cursor next) {
            return new BlockTransactions(height, limit, next);
        }
    }

    record Transaction(Hash hash) implements Query {
        @Override
        public String path() {
            return "/v1/transactions/" + hash;
        }
    }

    record Balance(Address address) implements Query {
        @Override
        public String path() {
            return "/v1/accounts/" + address;
        }
    }

    record Balances(List<Address> addresses) implements Query {
        @Override
        public String path() {
            return addresses.stream()
                    .map(Address::toString)
                    .collect(Collectors.joining("&address=", "/v1/accounts?address=", ""));
        }
    }

    record History(Address address, int limit, @Nullable Cursor cursor) implements Paged {
        @Override
        public String path() {
            return "/v1/accounts/" + address + "/transactions" + paging(limit, cursor);
        }

        @Override
        public Paged after(Cursor next) {
            return new History(address, limit, next);
        }
    }

    /** The transfers of an account, of a token, or of both. */
    record Transfers(
            @Nullable Address account,
            @Nullable Integer token,
            @Nullable Cursor cursor) implements Paged {
        @Override
        public String path() {
            return "/v1/transfers?account=" + Objects.toString(account, "") + "&asset="
                    + (token == null ? "" : TokenMove.contract(token)) + andCursor(cursor);
        }

        @Override
        public Paged after(Cursor next) {
            return new Transfers(account, token, next);
        }
    }

    record Logs(int token, @Nullable Cursor cursor) implements Paged {
        @Override
        public String path() {
            return "/v1/logs?address=" + TokenMove.contract(token) + andCursor(cursor);
        }

        @Override
        public Paged after(Cursor next) {
            return new Logs(token, next);
        }
    }

    /** The first page of an account's tokens. */
    record Assets(Address address) implements Query {
        @Override
        public String path() {
            return "/v1/accounts/" + address + "/assets";
        }
    }

    record HistoryCount(Address address) implements Query {
        @Override
        public String path() {
            return "/v1/accounts/" + address + "/transactions/count";
        }
    }

    private static String andCursor(@Nullable Cursor cursor) {
        return cursor == null ? "" : "&cursor=" + cursor.text();
    }

    private static String paging(int limit, @Nullable Cursor cursor) {
        if (cursor != null) {
            return "?limit=" + limit + "&cursor=" + cursor.text();
        }
        return limit == DEFAULT_LIMIT ? "" : "?limit=" + limit;
    }
}
