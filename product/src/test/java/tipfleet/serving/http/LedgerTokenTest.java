package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.query.BlockName;

class LedgerTokenTest {
    private static final BlockName BLOCK = new BlockName(8, new Hash(1, 2, 3, 4));

    @ParameterizedTest
    @ValueSource(longs = {TipId.NO_ISSUER, 1, -1, Long.MIN_VALUE})
    void aTokensTextGivesTheSameToken(long issuer) {
        LedgerToken token = new LedgerToken(BLOCK, issuer);

        assertThat(LedgerToken.parse(token.toString())).isEqualTo(token);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {":", ":1", ":000000000000000g", ":-000000000000001", ":00000000000000001", "::0000000000000001"})
    void aBlockWithAMalformedIssuerIsNoToken(String ending) {
        assertThat(LedgerToken.parse(BLOCK + ending)).isNull();
    }

    @Test
    void aTokenWithNoIssuerIsNotOwnAtAFleetThatHasNoneYet() {
        assertThat(new LedgerToken(BLOCK, TipId.NO_ISSUER).isOwnAt(new TipName(1, BLOCK)))
                .isFalse();
    }
}
