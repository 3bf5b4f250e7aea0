package tipfleet.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.MergedProof;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.control.PollServices;

class MergedProofCodecTest {
    private static final Hash HASH = new Hash(1, 2, 3, 4);

    private final Codec<MergedProof> codec = PollServices.TO_MERGER.down();
    private final MergedProof proof = new MergedProof(5, new TipId(6, 7, 8, HASH, -9), 10);
    private final byte[] bytes = codec.encode(proof);

    @Test
    void aMergerPassesTheTipsIssuerOn() {
        assertThat(codec.decode(bytes)).isEqualTo(proof);
    }

    @Test
    void theShorterProofOfRelease080HasNoIssuer() {
        assertThat(codec.decode(Arrays.copyOf(bytes, bytes.length - Long.BYTES)))
                .isEqualTo(new MergedProof(5, new TipId(6, 7, 8, HASH), 10));
    }
}
