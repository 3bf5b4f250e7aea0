package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.http.Wire;
import tipfleet.testing.KnownIssue;

class LyingReplicaTest {
    /** A gateway proves which block is the tip, and takes the replica's word for what is in it. */
    @Test
    void whoeverHasTheFleetsCredentialsCannotForgeAnAnswer() throws IOException {
        try (ScriptedReplica liar = new ScriptedReplica("forged");
                TestGateway front =
                        new TestGateway(1, () -> new TipId(1, 1, 1, new Hash(0, 0, 0, 1)), liar.endpoint())) {
            front.awaitReady(1);

            Wire.Response answer = front.send(Wire.request("GET", "/v1/blocks/1"));

            KnownIssue.shows(() -> assertThat(answer.body()).doesNotStartWith("forged"));
        }
    }
}
