package tipfleet.serving.http;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.query.BlockName;

/**
 * The value of {@code Ledger-Token} and {@code Ledger-After}: a block that a client has had an answer from, and the fleet that gave it.
 * The text is {@code HEIGHT:HASH:ISSUER}, or only the block's name if the issuer is unknown. Forging one harms only the forger's own order.
 *
 * @param issuer a {@link TipId#issuer}
 */
record LedgerToken(BlockName block, long issuer) {
    private static final int ISSUER_DIGITS = 2 * Long.BYTES;

    /**
     * The token of an answer from that tip. An answer from the sent token's own block returns that token. With heads A, B, A, a client
     * that brings the second A to a fleet which is still at the first would otherwise get that fleet's token, and then B.
     */
    static LedgerToken of(TipName tip, @Nullable LedgerToken sent) {
        return sent != null && sent.block.equals(tip.block()) ? sent : new LedgerToken(tip.block(), tip.issuer());
    }

    /** Null if the text is not a token. */
    static @Nullable LedgerToken parse(String text) {
        int colon = text.length() - ISSUER_DIGITS - 1;
        boolean hasIssuer = colon > 0 && text.charAt(colon) == ':';
        BlockName block = BlockName.parse(hasIssuer ? text.substring(0, colon) : text);
        try {
            long issuer = hasIssuer ? HexFormat.fromHexDigitsToLong(text, colon + 1, text.length()) : TipId.NO_ISSUER;
            return block == null ? null : new LedgerToken(block, issuer);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** Whether the fleet that proved this tip gave the token. Every tip that it proves from then on is that block or a later one (P2). */
    boolean isOwnAt(@Nullable TipName tip) {
        return tip != null && issuer != TipId.NO_ISSUER && issuer == tip.issuer();
    }

    @Override
    public String toString() {
        return issuer == TipId.NO_ISSUER
                ? block.toString()
                : block + ":" + HexFormat.of().toHexDigits(issuer);
    }
}
