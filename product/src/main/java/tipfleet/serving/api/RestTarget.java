package tipfleet.serving.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.query.BlockName;

/** What a route parses. A mistake throws {@link IllegalArgumentException}, as in {@link Parameters}. */
final class RestTarget {
    private static final String AT = "at";

    private final String segment;
    private final String query;
    private final @Nullable Bytes posted;
    private @Nullable BlockName at;

    RestTarget(String segment, String query, @Nullable Bytes posted) {
        this.segment = segment;
        this.query = query;
        this.posted = posted;
    }

    /** The body of a POST. Null for any other method. */
    @Nullable
    Bytes posted() {
        return posted;
    }

    /** What the path has in place of its pattern's star. */
    String segment() {
        return segment;
    }

    /** The block in {@code at=}, once the route has read its {@link #parameters}. */
    @Nullable
    BlockName at() {
        return at;
    }

    <T> T key(String name, Function<String, T> parser) {
        return Parameters.field(name, segment, parser);
    }

    Hash transactionHash() {
        return key("transaction hash", Hash::parse);
    }

    Address address() {
        return key("address", Address::parse);
    }

    /** Every query takes {@code at} beside its own, and the {@link Router} applies it. */
    Parameters parameters(String... own) {
        String[] known = Arrays.copyOf(own, own.length + 1);
        known[own.length] = AT;
        Parameters parameters = new Parameters(query, known);
        at = parameters.get(AT, Parameters::blockName);
        return parameters;
    }

    /** For a route that is no query. */
    Parameters parametersWithoutAt(String... known) {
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
