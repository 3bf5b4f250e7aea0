package tipfleet.ingest.blockcheck;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Nonces;
import tools.jackson.databind.JsonNode;

/**
 * What the prestate tracer says of one transaction. Its {@code pre} has the changed accounts less their zero fields, and
 * its {@code post} has only the fields that changed.
 */
public record StateDiff(Map<Address, Change> changes) {
    public record Change(long nonceBefore, long nonceAfter, BigInteger balanceBefore, BigInteger balanceAfter) {}

    private static final Change NONE = new Change(0, 0, BigInteger.ZERO, BigInteger.ZERO);

    public static StateDiff of(JsonNode diff) {
        JsonNode pre = diff.path("pre");
        JsonNode post = diff.path("post");
        if (!pre.isObject() || !post.isObject()) {
            throw new NodeException("the node's prestateTracer gave no differences");
        }
        Map<Address, Change> changes = new HashMap<>();
        Stream.concat(pre.propertyNames().stream(), post.propertyNames().stream())
                .forEach(name -> changes.put(
                        ReplyFields.parse(name, "address", Address::parse), change(pre.path(name), post.path(name))));
        return new StateDiff(changes);
    }

    /** Zero before and after, for an account that did not change. */
    Change of(Address account) {
        return changes.getOrDefault(account, NONE);
    }

    private static Change change(JsonNode pre, JsonNode post) {
        long nonce = nonce(pre, 0);
        BigInteger balance = ReplyFields.quantityOrZero(pre, "balance");
        boolean destroyed = post.isMissingNode();
        return destroyed
                ? new Change(nonce, 0, balance, BigInteger.ZERO)
                : new Change(
                        nonce,
                        nonce(post, nonce),
                        balance,
                        post.hasNonNull("balance") ? ReplyFields.quantity(post, "balance") : balance);
    }

    private static long nonce(JsonNode account, long otherwise) {
        JsonNode nonce = account.path("nonce");
        if (nonce.isString()) {
            return ReplyFields.nonce(nonce);
        }
        try {
            return nonce.isIntegralNumber() ? Nonces.of(nonce.bigIntegerValue()) : otherwise;
        } catch (IllegalArgumentException e) {
            throw new NodeException("the node traced the nonce " + nonce, e);
        }
    }
}
