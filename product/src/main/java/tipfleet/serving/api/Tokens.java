package tipfleet.serving.api;

import java.util.Collection;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The tokens' contracts at one block, for one request. Each call is made once. It waits for an upstream node, so no event loop may use it. */
public interface Tokens {
    /** Makes the calls side by side, for {@link #get}. Throws a {@code RefusalException} unless the node has run them all. */
    void fetch(Collection<TokenCall> calls);

    /** The {@linkplain TokenCall#valueOf value} of a call that has been fetched. It is missing if the node has pruned the block, as it never has one in {@code at=}. */
    JsonNode get(TokenCall call);

    /** Whether the values depend on the block alone, so that the answer may name its tip. Anvil's do not. */
    boolean areOfBlock();

    default JsonNode fetchOne(TokenCall call) {
        fetch(List.of(call));
        return get(call);
    }
}
