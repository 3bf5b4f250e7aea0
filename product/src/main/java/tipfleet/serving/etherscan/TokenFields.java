package tipfleet.serving.etherscan;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.RpcStep;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.TokenCall;
import tipfleet.serving.api.TokenCall.Getter;
import tipfleet.serving.api.Tokens;
import tipfleet.serving.query.BlockName;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Fills in the names, symbols and decimals that replicas leave empty in a list of token transfers. They are as of the list's tip. */
final class TokenFields {
    /** So a page of 1,000 rows always works. */
    private static final int MOST_TOKENS = 1_000;

    /** Each of 10,000 rows repeats its token's text, in which a character may take six bytes. */
    private static final int LONGEST_TEXT = 128;

    private static final ByteBuffer OK = StandardCharsets.US_ASCII.encode(Envelopes.OK);
    private static final Map<String, Getter> FIELDS =
            Map.of("tokenName", Getter.NAME, "tokenSymbol", Getter.SYMBOL, "tokenDecimal", Getter.DECIMALS);

    private TokenFields() {}

    static RpcStep complete(@Nullable BlockName tip, Answer list) {
        return tip == null || list.body().mismatch(OK) != OK.remaining()
                ? new RpcStep.Done(list)
                : new RpcStep.CallTokens(tip, list.copy(), TokenFields::fill);
    }

    private static Answer fill(Answer list, Tokens tokens) {
        List<TokenCall> gaps = gaps(list);
        if (gaps.stream().map(TokenCall::token).distinct().count() > MOST_TOKENS) {
            return Envelopes.error(Envelopes.SMALLER + "a page may have " + MOST_TOKENS
                    + " different tokens; give offset=" + MOST_TOKENS);
        }
        tokens.fetch(gaps);
        Iterator<TokenCall> next = gaps.iterator();
        ByteArrayOutputStream filled = new ByteArrayOutputStream(list.body().remaining());
        try (JsonParser in = JsonMapper.shared().createParser(list.body().array());
                JsonGenerator out = JsonMapper.shared().createGenerator(filled)) {
            while (in.nextToken() != null) {
                if (gapAt(in) == null) {
                    out.copyCurrentEvent(in);
                } else {
                    out.writeString(shortened(tokens.get(next.next())));
                }
            }
        }
        return new Answer(Status.OK, ByteBuffer.wrap(filled.toByteArray()));
    }

    /** The call for each empty field, in order. A row names its contract before those. */
    private static List<TokenCall> gaps(Answer list) {
        List<TokenCall> gaps = new ArrayList<>();
        Address token = null;
        try (JsonParser in = JsonMapper.shared().createParser(list.body().array())) {
            while (in.nextToken() != null) {
                Getter gap = gapAt(in);
                if (gap != null) {
                    gaps.add(gap.of(Objects.requireNonNull(token)));
                } else if (in.hasToken(JsonToken.VALUE_STRING)
                        && in.currentName().equals("contractAddress")) {
                    token = Address.parse(in.getString());
                }
            }
        }
        return gaps;
    }

    private static @Nullable Getter gapAt(JsonParser in) {
        return in.hasToken(JsonToken.VALUE_STRING) && in.getStringLength() == 0 ? FIELDS.get(in.currentName()) : null;
    }

    private static String shortened(JsonNode value) {
        String text = value.isNull() ? "" : value.asString();
        return text.substring(
                0, text.offsetByCodePoints(0, Math.min(LONGEST_TEXT, text.codePointCount(0, text.length()))));
    }
}
