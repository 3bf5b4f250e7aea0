package tipfleet.protocol.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Rewind;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToCoordinator.Renewal;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.replica.Confirmation.Refusal;
import tipfleet.protocol.roster.ReplicaAddresses;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.Site;
import tipfleet.testing.KnownIssue;

/** The session against a scripted leader, whose clock is an hour ahead. */
class ReplicaSessionTest implements SessionEffects {
    private static final long AHEAD = 3_600 * SECOND;

    private final List<ToCoordinator> sent = new ArrayList<>();
    private final List<Confirmation> decisions = new ArrayList<>();
    private final List<StampedChain> copies = new ArrayList<>();
    private final List<Roster> rosters = new ArrayList<>();
    private final List<Tip> lostTips = new ArrayList<>();
    private final GrowingChain chain = new GrowingChain(16);
    private final Tip first = chooseNext();

    private ReplicaSession session;
    private ServingState standing = ServingState.AT_START;
    private long heldEntries;
    private long servedEpoch = 1;
    private Tip startedTip;
    private long now = SECOND;
    private long sequence;

    @BeforeEach
    void start() {
        start(StampedChain.EMPTY);
    }

    @Test
    void leaseIsCountedFromTheSendingOfTheRenewal() {
        long sentAt = now;
        now += 500 * MILLISECOND;
        grant(1);

        assertThat(standing.leaseEnd()).isEqualTo(sentAt + Timing.LEASE).isLessThan(sentAt + 2 * SECOND);
        assertThat(copies).containsExactly(new StampedChain(1, chain.get()));
    }

    @Test
    void aRelayedRosterIsTakenOnlyIfItIsNewerAndTheLeaderHearsOfIt() {
        grant(1);
        session.rosterRelayed(new Roster(7, List.of()));
        session.rosterRelayed(new Roster(6, List.of()));
        runFor(Timing.RENEWAL_INTERVAL);

        assertThat(rosters).extracting(Roster::version).containsExactly(7L);
        assertThat(((ToCoordinator.Renewal) sent.getLast()).rosterVersion()).isEqualTo(7);
    }

    @Test
    void aGrantThatWaitedOutAPauseGivesNoLease() {
        now += 60 * SECOND;
        grant(1);

        read(first);

        assertThat(decisions).containsExactly(Refusal.CUT_OFF);
    }

    @Test
    void aProvedTipIsRefusedOnceTheLeaseHasEnded() {
        grant(1);
        runFor(Timing.LEASE - 1);
        read(first);
        runFor(1);
        read(first);

        assertThat(decisions).containsExactly(new Confirmation.Confirmed(first), Refusal.CUT_OFF);
    }

    @Test
    void aFailedPollAndAnEmptyLedgerAreRefusedAsSuch() {
        grant(1);

        session.confirm(new PollResult(1, null), decisions::add, now);
        session.confirm(new PollResult(2, TipId.of(1, null)), decisions::add, now);

        assertThat(decisions).containsExactly(Refusal.CUT_OFF, Refusal.NO_TIP);
        assertThat(standing.isReady(now)).isFalse();
        assertThat(standing.refusalAt(now)).as("for a gateway").isNull();
        grant(1);
        assertThat(standing.isReady(now)).isTrue();
    }

    @Test
    void theLastTipIsKeptUntilASecondAfterTheNextIsProved() {
        grant(1);
        Tip second = chooseNext();
        holdAll();
        keepRenewingFor(5 * SECOND);
        assertThat(standing.tips()).containsExactly(first, second);

        servedEpoch = 2;
        keepRenewingFor(900 * MILLISECOND);
        read(first);
        keepRenewingFor(300 * MILLISECOND);
        read(first);

        assertThat(decisions).containsExactly(new Confirmation.Confirmed(first), Refusal.UNKNOWN_TIP);
        assertThat(standing.tips()).containsExactly(second);
    }

    @Test
    void aBurstOfTipsPinsABoundedNumberOfSnapshots() {
        for (int i = 0; i < 100; i++) {
            servedEpoch = chooseNext().epoch() - 1;
            holdAll();
            grant(1);
        }

        assertThat(standing.tips()).hasSize(16).endsWith(chain.get().tip());
    }

    @Test
    void aReadOfATipThatIsProvedBeforeItsNewsArrivesWaitsForTheNewsButNotForLong() {
        grant(1);
        Tip second = chooseNext();
        holdAll();
        read(second);
        assertThat(decisions).isEmpty();
        grant(1);
        read(chooseNext());
        runFor(WaitingReads.MAX_WAIT);

        assertThat(decisions).containsExactly(new Confirmation.Confirmed(second), Refusal.CATCHING_UP);
    }

    @Test
    void aReplicaThatJoinsAfterAChoiceIsNotReadyUntilThatTipIsServed() {
        chooseNext();
        holdAll();
        grant(1);
        assertThat(standing.isReady(now)).isFalse();

        servedEpoch = 2;
        grant(1);

        assertThat(standing.isReady(now)).isTrue();
    }

    @Test
    void aStoredChainIsOfferedOnlyToAFounderThatHasAnOlderOne() {
        StampedChain stored = new StampedChain(5, chain.get());
        start(stored);

        receive(new ToReplica.ChainWanted(5, chain.get().version()));
        receive(new ToReplica.ChainWanted(6, 0));
        assertThat(sent).noneMatch(ToCoordinator.ChainOffer.class::isInstance);
        receive(new ToReplica.ChainWanted(4, 1_000));

        assertThat(sent).last().isEqualTo(new ToCoordinator.ChainOffer(stored, 0, "replica-0"));
    }

    @Test
    void anOfferSaysWhatTheStoreHoldsAndNotWhatWasHeard() {
        GrowingChain heard = new GrowingChain(1);
        heard.serve(heard.add(heard.serve(heard.add(heard.add(null), 4))));
        assertThat(heard.get().settledCount()).isGreaterThan(1);
        StampedChain copy = new StampedChain(5, heard.get());
        start(copy);

        receive(new ToReplica.ChainWanted(0, 0));
        heldEntries = 1;
        receive(new ToReplica.ChainWanted(0, 0));

        assertThat(sent)
                .filteredOn(ToCoordinator.ChainOffer.class::isInstance)
                .containsExactly(
                        new ToCoordinator.ChainOffer(copy, 0, "replica-0"),
                        new ToCoordinator.ChainOffer(copy, 1, "replica-0"));
    }

    @Test
    void aGenerationThatLacksAKnownTipIsFollowedAndReported() {
        GrowingChain further = new GrowingChain(16);
        further.serve(further.add(further.serve(further.add(null))));
        start(new StampedChain(1, further.get()));

        grant(1);
        read(first);
        runFor(Timing.RENEWAL_INTERVAL);

        assertThat(decisions).containsExactly(new Confirmation.Confirmed(first));
        assertThat(lostTips).containsExactly(further.get().tip());
        assertThat(lastRenewal().trouble()).contains("lost");
    }

    @Test
    void aLostTipHidesNoLaterTroubleAndOutlastsIt() {
        GrowingChain further = new GrowingChain(16);
        further.serve(further.add(further.serve(further.add(null))));
        start(new StampedChain(1, further.get()));
        grant(1);

        session.troubleChanged("its disk is full");
        runFor(Timing.RENEWAL_INTERVAL);
        assertThat(lastRenewal().trouble()).contains("its disk is full", "has lost");

        session.troubleChanged(null);
        runFor(Timing.RENEWAL_INTERVAL);
        assertThat(lastRenewal().trouble()).contains("has lost").doesNotContain("disk");
    }

    @Test
    void theLongSettledBaseOfARewindIsNoLostTip() {
        IntStream.range(0, 200).forEach(_ -> chooseNext());
        Chain later = chain.get();
        Rewind rewind = new Rewind(
                first.block(), first.block(), Finality.NONE, first.block().hash(), 300, null);
        start(new StampedChain(
                1,
                new Chain(
                                later.version() - 1,
                                later.root(),
                                List.of(),
                                List.of(),
                                first,
                                0,
                                later.settledCount(),
                                later.recentSettled())
                        .draft()
                        .lineage(later.lineage())
                        .level(FeatureLevel.ONE)
                        .rewind(rewind)
                        .build()));

        grant(1);

        assertThat(lostTips).isEmpty();
    }

    @Test
    void aGenerationThatHasGoneOnFromTheKnownTipRaisesNoAlarm() {
        start(new StampedChain(1, chain.get()));
        IntStream.range(0, 200).forEach(_ -> chooseNext());

        grant(1);

        assertThat(lostTips).isEmpty();
    }

    @Test
    void lowerTermIsHeededOnlyLongAfterTheHigherOneFellSilent() {
        announce(7);
        announce(1);
        assertThat(lastRenewal().term()).isEqualTo(7);

        runFor(4 * SECOND);
        announce(1);
        assertThat(lastRenewal().term()).isEqualTo(1);
    }

    @Test
    void aNameThatHasBeenFreedIsNotBlamedWhileTheLeaderGrantsNothing() {
        receive(new ToReplica.NameInUse(1));
        read(first);
        announce(1);
        read(first);

        assertThat(decisions).containsExactly(Refusal.NAME_IN_USE, Refusal.CUT_OFF);
    }

    @Test
    void aReplicaServesTheLastTipWhileItImportsTheChosenOneAndNotOnceThatHasStarted() {
        grant(1);
        Tip second = chooseNext();
        grant(1);
        read(first);
        read(second);
        servedEpoch = 2;
        grant(1);

        assertThat(decisions).containsExactly(new Confirmation.Confirmed(first), Refusal.CATCHING_UP);
        assertThat(standing.refusal()).isEqualTo(Refusal.CATCHING_UP);
    }

    @Test
    void losingTheTipsFileEndsServingAndIsReportedAtOnce() {
        grant(1);
        int renewals = sent.size();

        session.holdingsChanged(new Holdings(0, 1, List.of(), true, 0), now);

        assertThat(standing.refusal()).isEqualTo(Refusal.CATCHING_UP);
        assertThat(sent).hasSize(renewals + 1);
    }

    @Test
    void aReplicaThatLeavesRefusesAndSaysSoAtOnce() {
        grant(1);

        session.leave(now);

        assertThat(standing.refusal()).isEqualTo(Refusal.LEAVING);
        assertThat(lastRenewal().leaving()).isTrue();
    }

    @Test
    void aGrantForARenewalToAnEarlierLeaderGivesNoLease() {
        Renewal earlier = lastRenewal();
        announce(2);
        sent.add(earlier);

        grant(2);

        assertThat(standing.refusal()).isEqualTo(Refusal.CUT_OFF);
    }

    @Test
    void aTipOfALostHistoryIsDroppedWhenAnotherTakesItsEpoch() {
        RecentTips tips = new RecentTips();
        Tip lost = chooseNext();
        Tip rival = new Tip(lost.epoch(), chain.childOf(first.block()), lost.finalHeight());
        Stream.of(first, lost, rival).forEach(tips::chosen);

        assertThat(tips.list()).containsExactly(rival);
    }

    @Test
    void aReplicaThatStartsWhileAChoiceWaitsServesTheTipBeforeIt() {
        chooseNext();
        startedTip = first;
        start(StampedChain.EMPTY);
        grant(1);

        read(first);

        assertThat(decisions).containsExactly(new Confirmation.Confirmed(first));
        assertThat(standing.isReady(now)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itDoesSoTooIfTheChoiceIsAForkAndItHasThatBlock(boolean hasIt) {
        startedTip = chooseNext();
        servedEpoch = startedTip.epoch();
        chain.serve(chain.add(first.block()));
        start(StampedChain.EMPTY);
        List<Hash> abandoned = hasIt ? List.of(startedTip.block().hash()) : List.of();
        long order = chain.get().tipOrder();
        session.holdingsChanged(new Holdings(0, order, List.of(order), hasIt, 0, false, abandoned), now);
        grant(1);

        read(startedTip);

        assertThat(decisions).containsExactly(hasIt ? new Confirmation.Confirmed(startedTip) : Refusal.UNKNOWN_TIP);
    }

    @Test
    void itDoesSoTooIfTheChoiceMakesThatTipTheRoot() {
        readAfterAChoiceThatIsAheadBy(16);

        assertThat(decisions).containsExactly(new Confirmation.Confirmed(first));
    }

    @Test
    void itDoesSoTooIfTheChoiceMakesALaterBlockFinal() {
        readAfterAChoiceThatIsAheadBy(17);

        KnownIssue.shows(() -> assertThat(decisions).containsExactly(new Confirmation.Confirmed(first)));
    }

    @Test
    void damagedStoreEndsServingAtOnce() {
        grant(1);

        session.holdingsChanged(null, now);

        assertThat(standing.refusal()).isEqualTo(Refusal.CATCHING_UP);
        assertThat(standing.tips()).isEmpty();
        assertThat(lastRenewal().holdings()).isNull();
    }

    private void start(StampedChain stored) {
        Endpoint endpoint = new Endpoint("localhost", 1);
        session = new ReplicaSession(
                "replica-0",
                new ToCoordinator.Hello(new ReplicaAddresses(endpoint, endpoint, endpoint), Site.UNKNOWN),
                1,
                stored,
                this);
        holdAll();
        announce(1);
    }

    private void readAfterAChoiceThatIsAheadBy(int blocks) {
        BlockInfo head = first.block();
        for (int added = 0; added < blocks; added++) {
            head = chain.add(head);
        }
        chain.serve(head);
        startedTip = first;
        start(StampedChain.EMPTY);
        grant(1);
        read(first);
    }

    private Tip chooseNext() {
        Tip tip = chain.get().tip();
        chain.serve(chain.add(tip == null ? null : tip.block()));
        return chain.get().tip();
    }

    private void holdAll() {
        List<Long> orders = chain.get().blocks().stream().map(Registered::order).toList();
        session.holdingsChanged(new Holdings(0, orders.getLast(), orders, true, 0), now);
    }

    private void read(Tip tip) {
        session.confirm(new PollResult(1, TipId.of(1, tip)), decisions::add, now);
    }

    private void announce(long term) {
        receive(new ToReplica.Announce(term, now + AHEAD));
    }

    /** Answers the last renewal, which reached the leader in no time. */
    private void grant(long term) {
        Renewal renewal = lastRenewal();
        receive(new ToReplica.Grant(
                term,
                ++sequence,
                renewal.sentAt() + AHEAD,
                new ToReplica.Receipt(renewal.number(), renewal.sentAt()),
                ReplicaState.SERVING,
                servedEpoch,
                startedTip,
                false,
                false,
                false,
                null,
                false,
                chain.get().version(),
                new ChainUpdate.Copy(chain.get()),
                null));
    }

    private Renewal lastRenewal() {
        return (Renewal) sent.getLast();
    }

    private void receive(ToReplica message) {
        session.receive(sent::add, message, now);
    }

    private void keepRenewingFor(long nanos) {
        for (long end = now + nanos; now < end; runFor(100 * MILLISECOND)) {
            grant(1);
        }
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
    public void chainChanged(StampedChain copy) {
        copies.add(copy);
    }

    @Override
    public void standingChanged(ServingState changed) {
        standing = changed;
    }

    @Override
    public void tipWasLost(Tip tip) {
        lostTips.add(tip);
    }

    @Override
    public void sourcesChanged(Sources sources) {}

    @Override
    public void copiesChanged(boolean mostHaveFiles) {}

    @Override
    public void rosterChanged(Roster roster) {
        rosters.add(roster);
    }

    @Override
    public long entriesHeldOf(Chain heard) {
        return heldEntries;
    }

    @Override
    public void left() {}
}
