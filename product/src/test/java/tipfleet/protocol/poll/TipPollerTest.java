package tipfleet.protocol.poll;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;

/** A front and three scripted nodes, of which C leads. */
class TipPollerTest implements TipPoller.Host {
    private static final TipId T0 = new TipId(1, 5, 10, new Hash(1, 0, 0, 0));
    private static final TipId T1 = new TipId(1, 6, 11, new Hash(2, 0, 0, 0));

    private TipPoller poller = new TipPoller(List.of("A", "B", "C"), this);
    private final List<String> asked = new ArrayList<>();
    private final List<PollResult> results = new ArrayList<>();
    private long now;
    private long begun;
    private long spacingMicros = 2_000;

    @BeforeEach
    void learnWhoLeads() {
        Stream.of("A", "B", "C").forEach(node -> poller.linkChanged(node, true, now));
        request();
        Stream.of("A", "B", "C").forEach(node -> reply(node, 1, T0));
        runFor(SECOND);
        asked.clear();
        results.clear();
    }

    @Test
    void anIdleFrontPollsNobodyAndTheLeaderIsSpared() {
        assertThat(poller.nextDeadlineNanos()).isEqualTo(Timing.NEVER);

        long ticket = request();
        reply("A", ticket, T0);
        assertThat(results).isEmpty();
        reply("B", ticket, T0);
        runFor(SECOND);

        assertThat(asked).containsExactly("A2", "B2");
        assertThat(results).containsExactly(new PollResult(ticket, T0));
    }

    @Test
    void aStalledFollowerDelaysOnlyTheFirstPollAndIsTriedAgainWhenTheTipMoves() {
        long first = request();
        reply("A", first, T0);
        runFor(3 * MILLISECOND);
        long repeated = begun;
        reply("A", repeated, T0);
        reply("C", repeated, T0);
        runFor(SECOND);
        reply("B", first, T0);
        asked.clear();

        long next = request();
        assertThat(asked).containsExactly("A" + next, "C" + next);

        reply("A", next, T1);
        assertThat(asked).endsWith("B" + next);
    }

    @Test
    void ofFiveNodesOnlyTheThreeQuickestFollowersAreAsked() {
        List<String> quickestFirst = List.of("C", "E", "A", "D", "B");
        poller = new TipPoller(quickestFirst.stream().sorted().toList(), this);
        quickestFirst.forEach(node -> poller.linkChanged(node, true, now));
        request();
        for (String node : quickestFirst) {
            runFor(100_000);
            reply(node, 1, T0);
        }
        runFor(SECOND);
        asked.clear();

        long ticket = request();
        runFor(2 * MILLISECOND);
        Stream.of("A", "D", "E").forEach(node -> reply(node, ticket, T0));

        assertThat(asked).containsExactly("A2", "D2", "E2");
        assertThat(results).last().isEqualTo(new PollResult(ticket, T0));
    }

    @Test
    void aRequestThatArrivesAfterAPollWasSentNeverUsesThatPoll() {
        long early = request();
        long late = request();
        reply("A", early, T0);
        reply("B", early, T0);

        assertThat(results).singleElement().matches(result -> result.covers(early) && !result.covers(late));
    }

    @Test
    void anOldReplyDoesNotCompleteALaterPoll() {
        reply("A", request(), T0);

        assertThat(results).isEmpty();
    }

    @Test
    void theLeaderIsAskedAfterThreeMillisecondsOfAFollowersSilence() {
        long ticket = request();
        reply("A", ticket, T0);
        runFor(3 * MILLISECOND - 1);
        assertThat(asked).containsExactly("A2", "B2");
        runFor(1);
        reply("C", ticket + 1, T0);

        assertThat(asked).contains("C3");
        assertThat(results).containsExactly(new PollResult(ticket, T0));
    }

    @Test
    void theLeaderIsAskedAtOnceWhenTheFollowersDiffer() {
        long ticket = request();
        reply("A", ticket, T0);
        reply("B", ticket, T1);
        assertThat(asked).containsExactly("A2", "B2", "C2");
        reply("C", ticket, T1);

        assertThat(results).containsExactly(new PollResult(ticket, T1));
    }

    @Test
    void oneEpochOfTwoGenerationsIsNoAgreement() {
        long ticket = request();
        reply("A", ticket, T0);
        reply("B", ticket, new TipId(2, T0.epoch(), T0.height(), T0.hash()));

        assertThat(results).isEmpty();
    }

    @Test
    void aNodeThatAnotherKnowsToBeReplacedCountsForNothing() {
        long ticket = request();
        poller.replied("A", ticket, answer(T0, StartNumbers.NONE.with("B", 9), false), now);
        poller.replied("B", ticket, answer(T0, StartNumbers.NONE.with("B", 4), false), now);

        assertThat(results).isEmpty();
    }

    @Test
    void silentNodesGetARequestRefusedInTimeAndAreNotFlooded() {
        long ticket = request();
        runFor(TipPoller.MAX_WAIT - 1);
        assertThat(results).isEmpty();
        runFor(5 * MILLISECOND);

        assertThat(results).containsExactly(new PollResult(ticket, null));
        assertThat(asked).hasSizeLessThan(40);
        assertThat(poller.nextDeadlineNanos()).isEqualTo(Timing.NEVER);
    }

    @ParameterizedTest
    @CsvSource({"0, 20000", "1000, 1000", "20000, 50", "50000, 20", "900000, 6"})
    void pollsFollowTheNodesWishAndNotTheRateOfRequests(long wishedMicros, int pollsASecond) {
        spacingMicros = wishedMicros;
        for (long end = now + SECOND; now < end; runFor(50_000)) {
            long poll = request() - 1;
            reply("A", poll, T0);
            reply("B", poll, T0);
        }

        assertThat(asked).filteredOn(poll -> poll.startsWith("A")).hasSizeBetween(pollsASecond - 1, pollsASecond + 2);
    }

    @Test
    void aPollLeavesAsSoonAsTheLastIsDecided() {
        spacingMicros = 0;
        long paced = request();
        Stream.of("A", "B", "C").forEach(node -> reply(node, paced, T0));
        asked.clear();

        long first = request();
        request();
        assertThat(asked).containsExactly("A3", "B3");
        reply("A", first, T0);
        reply("B", first, T0);

        assertThat(asked).endsWith("B3", "A4", "B4");
    }

    @Test
    void aMergersProofCoversOnlyThePollThatItNames() {
        poller.mergerLinkChanged(true, now);
        long early = request();
        runFor(2 * MILLISECOND);
        request();

        poller.merged(new MergedProof(early, T0, 0), now);

        assertThat(asked).containsExactly("M2", "M3");
        assertThat(results).containsExactly(new PollResult(early, T0));
    }

    @Test
    void aSilentMergerDelaysOnlyTheFirstRequestAndIsUsedAgainOnceItHasCaughtUp() {
        poller.mergerLinkChanged(true, now);
        request();
        runFor(TipPoller.MERGER_PATIENCE - 1);
        assertThat(asked).allMatch(poll -> poll.startsWith("M"));
        runFor(3 * MILLISECOND);
        reply("A", begun, T1);
        reply("B", begun, T1);
        assertThat(results).containsExactly(new PollResult(begun, T1));

        runFor(SECOND);
        long next = request();
        assertThat(asked).endsWith("M" + next, "A" + next, "B" + next);

        poller.merged(new MergedProof(next, T1, 0), now);
        long last = request();
        assertThat(asked).endsWith("B" + next, "M" + last);
    }

    @Test
    void aMergerThatTheNodesHaveSlowedIsNotBypassed() {
        poller.mergerLinkChanged(true, now);
        poller.merged(new MergedProof(request(), T0, 50 * MILLISECOND), now);
        runFor(50 * MILLISECOND);

        request();
        runFor(55 * MILLISECOND);

        assertThat(asked).allMatch(poll -> poll.startsWith("M"));
    }

    private long request() {
        long ticket = poller.ticket();
        poller.want(ticket, now);
        poller.tick(now);
        return ticket;
    }

    private void reply(String node, long poll, TipId tip) {
        poller.replied(node, poll, answer(tip, StartNumbers.NONE, node.equals("C")), now);
    }

    private PollReply answer(TipId tip, StartNumbers numbers, boolean leading) {
        return new PollReply(new PollAnswer(tip, numbers), leading, 1_000 * spacingMicros);
    }

    private void runFor(long nanos) {
        long end = now + nanos;
        while (poller.nextDeadlineNanos() <= end) {
            now = poller.nextDeadlineNanos();
            poller.tick(now);
        }
        now = end;
    }

    @Override
    public void pollBegins(long poll) {
        begun = poll;
    }

    @Override
    public void ask(String node, Poll poll) {
        assertThat(poll.number())
                .as("a poll that later requests could still take tickets for")
                .isEqualTo(begun);
        asked.add(node + poll.number());
    }

    @Override
    public void askMerger(Poll poll) {
        ask("M", poll);
    }

    @Override
    public void decided(PollResult result) {
        results.add(result);
    }
}
