package tipfleet.serving.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/**
 * What a route parses. A mistake throws {@link IllegalArgumentException}, as in {@link Parameters}.
 *
 * @param segment what the path has in place of its pattern's star
 */
record RestTarget(String segment, String query) {
    <T> T key(String name, Function<String, T> parser) {
        return Parameters.field(name, segment, parser);
    }

    Hash transactionHash() {
        return key("transaction hash", Hash::parse);
    }

    Address address() {
        return key("address", Address::parse);
    }

    Parameters parameters(String... known) {
        return new Parameters(query, known);
    }

    Parameters pageParameters() {
        return parameters("limit", "cursor", "order");
    }

    /** Those of a list that spans heights. */
    Parameters listParameters(String... own) {
        List<String> known = new ArrayList<>(List.of(own));
        Collections.addAll(known, "limit", "cursor", "order", "before", "after");
        return parameters(known.toArray(String[]::new));
    }

    void requireNoParameters() {
        var _ = parameters();
    }
}
