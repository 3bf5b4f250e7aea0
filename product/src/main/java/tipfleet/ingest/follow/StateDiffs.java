package tipfleet.ingest.follow;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Address;
import tools.jackson.databind.JsonNode;

/**
 * What the prestate tracer says of a block. For each transaction, {@code pre} has the changed accounts less their zero
 * fields, and {@code post} has only the fields that changed.
 *
 * @param nonces each account that it names, with the nonce that the last transaction left it
 * @param nonceChanged those whose nonce some transaction changed
 */
record StateDiffs(Map<Address, Long> nonces, Set<Address> nonceChanged) {
    static StateDiffs of(List<JsonNode> diffs) {
        StateDiffs all = new StateDiffs(new HashMap<>(), new HashSet<>());
        for (JsonNode diff : diffs) {
            JsonNode pre = diff.path("pre");
            JsonNode post = diff.path("post");
            if (!pre.isObject() || !post.isObject()) {
                throw new NodeException("the node's prestateTracer gave no differences");
            }
            Stream.concat(pre.propertyNames().stream(), post.propertyNames().stream())
                    .forEach(name -> all.add(
                            ReplyFields.parse(name, "address", Address::parse), pre.path(name), post.path(name)));
        }
        return all;
    }

    private void add(Address address, JsonNode pre, JsonNode post) {
        long before = nonce(pre, 0);
        boolean destroyed = post.isMissingNode();
        long after = destroyed ? 0 : nonce(post, before);
        nonces.put(address, after);
        if (after != before) {
            nonceChanged.add(address);
        }
    }

    private static long nonce(JsonNode account, long otherwise) {
        JsonNode nonce = account.path("nonce");
        return nonce.isString() ? ReplyFields.number(account, "nonce") : nonce.longValue(otherwise);
    }
}
