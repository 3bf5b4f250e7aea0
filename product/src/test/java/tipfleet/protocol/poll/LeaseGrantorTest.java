package tipfleet.protocol.poll;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;

/** One node, a scripted front and a scripted peer. */
class LeaseGrantorTest implements LeaseGrantor.Host {
    private static final TipId T0 = new TipId(1, 5, 10, new Hash(1, 0, 0, 0));
    private static final TipId T1 = new TipId(1, 6, 11, new Hash(2, 0, 0, 0));
    private static final ClockId OWN = new ClockId(1, 1);
    private static final ClockId PEER = new ClockId(2, 2);
    private static final ClockId PEER_ON_THIS_MACHINE = new ClockId(1, 3);
    private static final long ELSEWHERE = 9;

    private final List<Long> recalls = new ArrayList<>();
    private final Outbox<Long> front = recalls::add;
    private LeaseGrantor grantor = new LeaseGrantor(OWN, false, true, this);
    private TipId applied = T0;
    private long ownPolls;
    private long now;

    @Test
    void theNextTipIsNamedAsSoonAsTheLastLeaseIsGivenUp() {
        startBeside(PEER);
        assertThat(ask(ELSEWHERE, -1).receipt().leaseFrom()).isEqualTo(now);

        applied = T1;
        grantor.tick(now);
        assertThat(recalls).containsExactly(T0.rank());
        assertThat(named()).isEqualTo(T0);
        assertThat(ask(ELSEWHERE, -1).receipt().leaseFrom()).isNull();

        LeaseGrantor.Decision released = ask(ELSEWHERE, T0.rank());
        assertThat(released.answer().tip()).isEqualTo(T1);
        assertThat(released.receipt().leaseFrom()).isNotNull();
    }

    @Test
    void aLeaseThatIsNotRenewedIsCountedOutBeforeAnyTipNeedsIt() {
        startBeside(PEER);
        ask(ELSEWHERE, -1);

        while (grantor.nextDeadlineNanos() < Timing.NEVER) {
            now = grantor.nextDeadlineNanos();
            grantor.tick(now);
            grantor.heardClock("B", PEER, new PollReceipt(ownPolls, now, null), now);
        }

        applied = T1;
        assertThat(named()).isEqualTo(T1);
        assertThat(recalls).isEmpty();
    }

    @Test
    void aReadingFromBeforeTheGrantDoesNotCount() {
        startBeside(PEER);
        ask(ELSEWHERE, -1);
        applied = T1;

        grantor.heardClock("B", PEER, new PollReceipt(ownPolls, 0, null), now);
        now += TipLease.WAIT;
        grantor.heardClock("B", PEER, new PollReceipt(++ownPolls, now, null), now);

        assertThat(named()).isEqualTo(T0);
    }

    @Test
    void neitherItsOwnClockNorAnotherOnItsMachineIsASecondOne() {
        startBeside(PEER);
        ask(ELSEWHERE, -1);
        applied = T1;

        count(OWN);
        count(PEER_ON_THIS_MACHINE);
        assertThat(named()).isEqualTo(T0);

        count(PEER);
        assertThat(named()).isEqualTo(T1);
    }

    @Test
    void nodesThatShareAMachineGrantOnlyToFrontsOnIt() {
        startBeside(PEER_ON_THIS_MACHINE);

        assertThat(ask(ELSEWHERE, -1).receipt().leaseFrom()).isNull();
        assertThat(ask(OWN.machine(), -1).receipt().leaseFrom()).isNotNull();
    }

    @Test
    void aCoordinatorOfOneNodeSpeaksAtOnceAndGrantsNothing() {
        grantor = new LeaseGrantor(OWN, true, true, this);

        assertThat(named()).isEqualTo(T0);
        assertThat(ask(ELSEWHERE, -1).receipt().leaseFrom()).isNull();
    }

    @Test
    void aNodeThatWasNotToldToGrantsNothingButStillWaitsOutItsLastProcess() {
        grantor = new LeaseGrantor(OWN, false, false, this);
        startBeside(PEER);

        assertThat(ask(ELSEWHERE, -1).receipt().leaseFrom()).isNull();
        assertThat(ask(OWN.machine(), -1).receipt().leaseFrom()).isNull();
        applied = T1;
        assertThat(named()).isEqualTo(T1);
    }

    @Test
    void noLeaseIsGrantedWhileTipsComeQuickerThanOneLasts() {
        startBeside(PEER);
        applied = T1;
        grantor.tick(now);

        now += 140 * MILLISECOND;
        applied = new TipId(1, 7, 12, new Hash(3, 0, 0, 0));
        assertThat(ask(ELSEWHERE, -1).receipt().leaseFrom()).isNull();

        now += 2 * TipLease.WAIT;
        assertThat(ask(ELSEWHERE, -1).receipt().leaseFrom()).isNotNull();
    }

    @Test
    void aNewGenerationIsSilentWhileALeaseOfTheLastRuns() {
        startBeside(PEER);
        ask(ELSEWHERE, -1);

        applied = new TipId(2, T0.epoch(), T0.height(), T0.hash());
        assertThat(named()).isNull();

        count(PEER);
        assertThat(named()).isEqualTo(applied);
    }

    private void startBeside(ClockId peer) {
        assertThat(named()).as("an earlier process may have granted leases").isNull();
        count(peer);
        assertThat(named()).isEqualTo(T0);
    }

    private void count(ClockId clock) {
        for (int reading = 0; reading < 2; reading++) {
            now += reading * TipLease.WAIT + MILLISECOND;
            grantor.heardClock("node " + clock.process(), clock, new PollReceipt(++ownPolls, now, null), now);
        }
    }

    private LeaseGrantor.Decision ask(long machine, long givenUp) {
        return grantor.polled(front, new Poll(1, new Poll.LeaseRequest(machine, now, givenUp)), now);
    }

    private TipId named() {
        PollAnswer answer = grantor.polled(_ -> {}, new Poll(1, null), now).answer();
        return answer == null ? null : answer.tip();
    }

    @Override
    public PollAnswer applied() {
        return new PollAnswer(applied, StartNumbers.NONE);
    }

    @Override
    public long nextPoll() {
        return ownPolls + 1;
    }

    @Override
    public void pollPeers() {
        ownPolls++;
    }
}
