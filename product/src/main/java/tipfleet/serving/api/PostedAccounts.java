package tipfleet.serving.api;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.query.AccountSet;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the body {@code {"accounts": [...]}}. A mistake throws {@link IllegalArgumentException}, as in {@link Parameters}. */
final class PostedAccounts {
    private static final int MOST = 10_000;
    private static final String NAME = "accounts";
    private static final String EXPECTED =
            "body: expected a JSON object whose only member is accounts, an array of addresses";

    private PostedAccounts() {}

    static AccountSet parse(Bytes body) {
        List<Address> accounts = new ArrayList<>();
        try (JsonParser in = Mappers.JSON.createParser(body.array())) {
            require(in.nextToken() == JsonToken.START_OBJECT
                    && NAME.equals(in.nextName())
                    && in.nextToken() == JsonToken.START_ARRAY);
            while (in.nextToken() == JsonToken.VALUE_STRING) {
                if (accounts.size() == MOST) {
                    throw new IllegalArgumentException(NAME + ": expected at most " + MOST);
                }
                accounts.add(Parameters.field(NAME, in.getString(), Address::parse));
            }
            require(in.currentToken() == JsonToken.END_ARRAY
                    && in.nextToken() == JsonToken.END_OBJECT
                    && in.nextToken() == null);
        } catch (JacksonException e) {
            // Jackson's message repeats the client's text.
            throw new IllegalArgumentException(EXPECTED, e);
        }
        return AccountSet.of(accounts);
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw new IllegalArgumentException(EXPECTED);
        }
    }
}
