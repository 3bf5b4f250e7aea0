package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.coordinator.raft.LogImage.Position;
import tipfleet.coordinator.raft.PeerMessage.AskVote;
import tipfleet.coordinator.raft.PeerMessage.Vote;

/** The test plays a candidate, of five members, whose request for a vote is held up in the network. */
class ForgottenVoteTest {
    private final SimulatedCluster cluster = SimulatedCluster.started(5, 1);
    private final SimulatedMachine candidate = cluster.followers().get(0);
    private final SimulatedMachine forgetful = cluster.followers().get(1);
    private final SimulatedMachine voter = cluster.followers().get(2);
    private final List<Vote> votes = new ArrayList<>();

    @Test
    void aDelayedRequestIsHeededIfNobodyHasRestarted() {
        deliver(heldUpRequest());
        assertThat(votes).containsExactly(new Vote(100, true));
    }

    @Test
    void aRequestFromBeforeAPeersRecoveryIsVoid() {
        Envelope request = heldUpRequest();
        forgetful.crash();
        forgetful.disk = new byte[0];
        forgetful.start();
        cluster.await("it votes again", 1000, forgetful::votes);
        deliver(request);
        assertThat(votes).isEmpty();
    }

    private Envelope heldUpRequest() {
        candidate.crash();
        return new Envelope(
                0,
                cluster.lastSentBy.get(voter).ticket(),
                voter.member().startNumbers(),
                voter.member().status().generation(),
                new AskVote(100, new Position(99, 1), false));
    }

    private void deliver(Envelope request) {
        cluster.drop = (from, to, message) -> to.equals(candidate) && message instanceof Vote vote && votes.add(vote);
        voter.post(() -> voter.member().receive(candidate.name(), request));
        cluster.run(10);
    }
}
