package tipfleet.ingest.follow;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tools.jackson.databind.JsonNode;

/**
 * Reads the prestate tracer's differences, the only place where internal transfers, self-destructs and delegations
 * show. {@code pre} has each changed account less its zero fields, and {@code post} only the fields that changed.
 */
final class StateDiffs {
    private StateDiffs() {}

    /** Each account that the transactions changed, as the last of them left it. */
    static SortedMap<Address, Account> replay(List<JsonNode> diffs) {
        SortedMap<Address, Account> accounts = new TreeMap<>();
        for (JsonNode diff : diffs) {
            JsonNode pre = diff.path("pre");
            JsonNode post = diff.path("post");
            // Every transaction raises its sender's nonce, so no difference at all means that diffMode was ignored.
            if (!pre.isObject() || post.isEmpty()) {
                throw new NodeException("the node's prestateTracer gave no differences");
            }
            Stream.concat(pre.propertyNames().stream(), post.propertyNames().stream())
                    .forEach(name -> {
                        Account zero = Account.unknown(Fields.parse(name, "address", Address::parse));
                        boolean destroyed = !post.has(name);
                        accounts.put(
                                zero.address(), destroyed ? zero : with(with(zero, pre.path(name)), post.path(name)));
                    });
        }
        return accounts;
    }

    private static Account with(Account account, JsonNode fields) {
        JsonNode nonce = fields.path("nonce");
        return new Account(
                account.address(),
                fields.hasNonNull("balance") ? Amount.of(Fields.quantity(fields, "balance")) : account.balance(),
                nonce.isString() ? Fields.number(fields, "nonce") : nonce.longValue(account.nonce()));
    }
}
