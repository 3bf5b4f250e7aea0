package tipfleet.protocol.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.message.ToCoordinator.Renewal;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.replica.Confirmation.Refusal;

/** The session against a scripted leader, whose clock is an hour ahead. */
class ReplicaSessionTest implements SessionEffects {
    private static final long AHEAD = 3_600 * SECOND;

    private final List<Renewal> renewals = new ArrayList<>();
    private final List<Confirmation> decisions = new ArrayList<>();
    private final List<Chain> chains = new ArrayList<>();
    private GrowingChain chain = new GrowingChain(16);
    private ReplicaSession session;
    private ReadPermit permit;
    private long storedEpoch;
    private long now = SECOND;
    private long sequence;

    @Test
    void leaseIsCountedFromTheSendingOfTheRenewal() {
        start(ReadMode.LEASE, 0);
        long sentAt = now;

        now += 500 * MILLISECOND;
        grant(1, renewals.getLast());

        assertThat(permit.untilNanos()).isEqualTo(sentAt + Timing.atLeast(Timing.LEASE));
        assertThat(storedEpoch).isEqualTo(1);
    }

    @Test
    void readIsConfirmedOnlyByARenewalSentAfterIt() {
        start(ReadMode.CONFIRM, 0);
        grant(1, renewals.getLast());
        session.confirm(decisions::add, now);
        Renewal inFlight = renewals.getLast();

        session.confirm(decisions::add, now);
        session.confirm(decisions::add, now);
        grant(1, inFlight);

        assertThat(decisions).hasSize(1);
        grant(1, renewals.getLast());
        assertThat(decisions)
                .hasSize(3)
                .containsOnly(new Confirmation.Confirmed(chain.get().tip()));
        assertThat(renewals.getLast().number()).isEqualTo(inFlight.number() + 1);
        assertThat(permit).isNull();
    }

    @Test
    void slowLeaderCostsAReadOneRoundTripAndNotTwo() {
        start(ReadMode.CONFIRM, 0);
        grant(1, renewals.getLast());
        session.confirm(decisions::add, now);
        session.confirm(decisions::add, now);
        int sent = renewals.size();

        runFor(60 * MILLISECOND);

        assertThat(renewals).hasSize(sent + 1);
    }

    @Test
    void unansweredReadIsRefusedInTimeAndLaterOnesAtOnce() {
        start(ReadMode.CONFIRM, 0);
        grant(1, renewals.getLast());

        session.confirm(decisions::add, now);
        runFor(WaitingReads.MAX_WAIT);
        assertThat(decisions).containsExactly(Refusal.CUT_OFF);

        runFor(SECOND);
        session.confirm(decisions::add, now);
        assertThat(decisions).containsExactly(Refusal.CUT_OFF, Refusal.CUT_OFF);
    }

    @Test
    void coordinatorThatLostEpochsIsRefusedUntilTheOperatorResetsTheGuard() {
        start(ReadMode.LEASE, 5);
        assertThat(renewals.getLast().hello().memory().newerChain().epoch()).isEqualTo(5);
        grant(1, renewals.getLast());
        session.confirm(decisions::add, now);
        runFor(Timing.RENEWAL_INTERVAL);

        assertThat(decisions).containsExactly(Refusal.EPOCH_REGRESSED);
        assertThat(chains).as("a chain that would discard served blocks").isEmpty();
        assertThat(renewals.getLast().holdings()).isNull();
        assertThat(renewals.getLast().trouble()).contains("epoch 5");

        start(ReadMode.LEASE, 0);
        grant(1, renewals.getLast());
        assertThat(permit.covers(now)).isTrue();
    }

    @Test
    void lowerTermIsHeededOnlyLongAfterTheHigherOneFellSilent() {
        start(ReadMode.LEASE, 0);
        announce(7);

        announce(1);
        assertThat(renewals.getLast().term()).isEqualTo(7);

        runFor(4 * SECOND);
        announce(1);
        assertThat(renewals.getLast().term()).isEqualTo(1);
    }

    @Test
    void aGrantThatWaitedOutAPauseDoesNotVouchForTheNextLeader() {
        start(ReadMode.LEASE, 0);
        grant(1, renewals.getLast());
        announce(2);
        assertThat(renewals.getLast().hello().memory().inContact()).isTrue();

        Renewal beforePause = renewals.getLast();
        now += 60 * SECOND;
        grant(2, beforePause);
        announce(3);

        assertThat(renewals.getLast().hello().memory().inContact()).isFalse();
    }

    @Test
    void aTipOfALostHistoryIsNotTakenForTheOutgoingOne() {
        start(ReadMode.LEASE, 0);
        chain.serve(chain.add(chain.get().tip().block()));
        session.holdingsChanged(new Holdings(0, 3, List.of(3L), true, 0), now);
        grant(1, renewals.getLast());
        assertThat(permit.tip().epoch()).isEqualTo(2);

        // The same ledger, of which the restored coordinator makes a later block its second tip.
        chain = new GrowingChain(16);
        BlockInfo second = chain.serve(chain.add(chain.serve(chain.add(null)), 2));
        chain.serve(chain.add(second));
        runFor(5 * SECOND);
        session.holdingsChanged(new Holdings(0, 6, List.of(6L), true, 0), now);
        announce(2);
        grant(2, renewals.getLast(), now + AHEAD + 100 * MILLISECOND);

        assertThat(permit.tip()).isEqualTo(chain.get().tip());
        assertThat(permit.covers(now)).isFalse();
    }

    @Test
    void aNameThatHasBeenFreedIsNotBlamedWhileTheLeaderGrantsNothing() {
        start(ReadMode.LEASE, 0);
        receive(new ToReplica.NameInUse(1));
        session.confirm(decisions::add, now);

        announce(1);
        session.confirm(decisions::add, now);

        assertThat(decisions).containsExactly(Refusal.NAME_IN_USE, Refusal.CUT_OFF);
    }

    @Test
    void damagedStoreEndsTheLeaseAtOnce() {
        start(ReadMode.LEASE, 0);
        grant(1, renewals.getLast());

        session.holdingsChanged(null, now);

        assertThat(permit).isNull();
        assertThat(renewals.getLast().holdings()).isNull();
    }

    private void start(ReadMode mode, long highestEpoch) {
        if (chain.get().tip() == null) {
            chain.serve(chain.add(null));
        }
        Endpoint endpoint = new Endpoint("localhost", 1);
        GrowingChain heard = new GrowingChain(16);
        for (var block = heard.add(null); heard.get().epoch() < highestEpoch; block = heard.add(block)) {
            heard.serve(block);
        }
        session = new ReplicaSession(new Peer("replica-0", endpoint, endpoint), 1, mode, heard.get(), this);
        session.holdingsChanged(new Holdings(0, 1, List.of(1L), true, 0), now);
        announce(1);
    }

    private void announce(long term) {
        receive(new ToReplica.Announce(
                term, now + AHEAD, chain.get().epoch(), chain.get().headOrder()));
    }

    private void grant(long term, Renewal renewal) {
        grant(term, renewal, Timing.LONG_AGO);
    }

    /** Answers a renewal that reached the leader in no time. */
    private void grant(long term, Renewal renewal, long handoverAt) {
        long arrivedAt = renewal.sentAt() + AHEAD;
        receive(new ToReplica.Grant(
                term,
                ++sequence,
                arrivedAt,
                new ToReplica.Receipt(renewal.number(), renewal.sentAt(), arrivedAt),
                ReplicaState.SERVING,
                chain.get().epoch(),
                handoverAt,
                handoverAt > arrivedAt,
                arrivedAt + Timing.LEASE,
                false,
                chain.get().version(),
                new ChainUpdate.Copy(chain.get())));
    }

    private void receive(ToReplica message) {
        session.receive(renewal -> renewals.add((Renewal) renewal), message, now);
    }

    private void runFor(long nanos) {
        long end = now + nanos;
        while (session.nextDeadlineNanos() <= end) {
            now = session.nextDeadlineNanos();
            session.tick(now);
        }
        now = end;
    }

    @Override
    public void chainChanged(Chain changed) {
        chains.add(changed);
    }

    @Override
    public void permitChanged(ReadPermit changed) {
        permit = changed;
    }

    @Override
    public void remember(Chain newest) {
        storedEpoch = newest.epoch();
    }

    @Override
    public boolean hasFile(BlockInfo block) {
        return true;
    }

    @Override
    public void sourcesChanged(Sources sources) {}

    @Override
    public void standingChanged(ReplicaState state, Refusal refusal) {}

    @Override
    public void left() {}
}
