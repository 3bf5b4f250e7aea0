package tipfleet.lab.model;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** A well-formed REST query. */
public sealed interface Query {
    int DEFAULT_LIMIT = 25;

    /** The path, with its query string. */
    String path();

    /** A replica's cursor, whose text is opaque, with the place of the last item that came with it. */
    record Cursor(String text, ModelBlock block, int row) {}

    /** A query whose answer is a page of transactions. */
    sealed interface Paged extends Query {
        Paged after(Cursor next);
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

    private static String paging(int limit, @Nullable Cursor cursor) {
        if (cursor != null) {
            return "?limit=" + limit + "&cursor=" + cursor.text();
        }
        return limit == DEFAULT_LIMIT ? "" : "?limit=" + limit;
    }
}
