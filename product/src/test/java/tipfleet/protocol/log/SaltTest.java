package tipfleet.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.poll.TipId;

/** Every fleet here has the same id, as those do that began with copies of one import. */
class SaltTest {
    private static final long FLEET = 0x7001;
    private static final long TERM = Terms.of(2, 1);

    @Test
    void fleetsThatBeginWithOneImportHaveDifferentIssuers() {
        assertThat(issuer(founded(FeatureLevel.THREE, 5)))
                .isNotIn(TipId.NO_ISSUER, issuer(founded(FeatureLevel.THREE, 6)));
    }

    @Test
    void fleetsOfAnEarlierReleaseHaveNoIssuerUntilTheyRiseAndThenDifferentOnes() {
        ReplicatedState east = founded(FeatureLevel.TWO, 5);
        ReplicatedState west = founded(FeatureLevel.TWO, 5);
        assertThat(east.chain()).isEqualTo(founded(FeatureLevel.TWO, 0).chain());
        assertThat(issuer(east)).isEqualTo(TipId.NO_ISSUER);

        east.apply(new Command.RaiseLevel(TERM, FeatureLevel.THREE, null, 7));
        west.apply(new Command.RaiseLevel(TERM, FeatureLevel.THREE, null, 8));

        assertThat(issuer(east)).isNotIn(TipId.NO_ISSUER, issuer(west));
    }

    @Test
    void theIssuerOutlivesElectionsAndARecoveryFromTheChainAloneButNotARestore() {
        ReplicatedState state = founded(FeatureLevel.THREE, 5);
        long issuer = issuer(state);

        state.apply(new Command.BeginTerm(TERM + 1, 6));
        ReplicatedState recovered = begun(state.chain(), Terms.of(3, 1), 7);

        assertThat(issuer(recovered)).isEqualTo(issuer);
        assertThat(issuer(begun(state.chain().restoredBy(64), Terms.of(3, 1), 7)))
                .isNotEqualTo(issuer);
    }

    private static ReplicatedState founded(int level, long salt) {
        return begun(Chain.EMPTY.inGeneration(1).draft().level(level).build(), TERM, salt);
    }

    private static ReplicatedState begun(Chain chain, long term, long salt) {
        ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY.withChain(chain));
        state.apply(new Command.BeginTerm(term, salt));
        return state;
    }

    private static long issuer(ReplicatedState state) {
        return TipId.of(2, null).issuedBy(FLEET, state.chain()).issuer();
    }
}
