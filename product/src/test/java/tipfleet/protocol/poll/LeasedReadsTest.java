package tipfleet.protocol.poll;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;

/** What a front with witnesses sends, when three nodes grant every lease and all reply within 0.1 ms. */
class LeasedReadsTest implements TipPoller.Host {
    private static final TipId TIP = new TipId(1, 5, 10, new Hash(1, 0, 0, 0));
    private static final List<String> NODES = List.of("A", "B", "C");
    private static final long STEP = MILLISECOND / 10;
    private static final long FRONTS_MACHINE = 1;

    /** In a second. Each proves the read that it happens to follow. */
    private static final int RENEWALS = 20;

    private final TipPoller poller = new TipPoller(NODES, FRONTS_MACHINE, this);
    private final Queue<Runnable> replies = new ArrayDeque<>();
    private final List<Poll> polls = new ArrayList<>();
    private PollResult latest = PollResult.NONE;
    private long nodesMachine = 2;
    private long now = SECOND;

    LeasedReadsTest() {
        NODES.forEach(node -> poller.linkChanged(node, true, now));
    }

    @Test
    void aBusyFrontPollsOnlyToRenewAndThenFallsSilent() {
        Replica replica = new Replica(3);
        readFor(SECOND);
        polls.clear();
        replica.pings = 0;

        assertThat(polledOf(readFor(SECOND))).isLessThanOrEqualTo(RENEWALS);
        assertThat(polls).hasSize(RENEWALS);
        assertThat(replica.pings).isBetween(900, 1_020);

        runFor(SECOND);
        assertThat(poller.nextDeadlineNanos()).isEqualTo(Timing.NEVER);
    }

    @Test
    void aCallToAReplicaBringsItsOwnProof() {
        Replica replica = new Replica(3);
        readFor(SECOND + 5 * MILLISECOND);
        replica.pings = 0;

        long ticket = request();
        replica.call();
        runFor(STEP);

        assertThat(latest).isEqualTo(new PollResult(ticket, TIP, true));
        assertThat(replica.pings).isZero();
    }

    @Test
    void aStalledWitnessCostsOneReadThreeMillisecondsAndIsThenReplaced() {
        Replica first = new Replica(3);
        new Replica(4);
        readFor(SECOND + 5 * MILLISECOND);

        first.stalled = true;
        long ticket = request();
        runFor(3 * MILLISECOND + 2 * STEP);
        assertThat(latest.covers(ticket)).isTrue();
        assertThat(latest.leased()).isFalse();

        readFor(150 * MILLISECOND);
        assertThat(polledOf(readFor(SECOND))).isLessThanOrEqualTo(RENEWALS);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "1, true"})
    void aWitnessOnTheFrontsMachineCountsOnlyIfTheNodesAreThereToo(long machineOfNodes, boolean counts) {
        nodesMachine = machineOfNodes;
        new Replica(FRONTS_MACHINE);
        readFor(SECOND);

        assertThat(readFor(SECOND).stream().anyMatch(PollResult::leased)).isEqualTo(counts);
    }

    @Test
    void aRecallIsAnsweredAtOnceAndForGood() {
        new Replica(3);
        readFor(SECOND);
        polls.clear();

        poller.recalled(TIP.rank(), now);

        assertThat(polls).singleElement().matches(poll -> poll.lease().givenUp() == TIP.rank());
        assertThat(readFor(SECOND)).noneMatch(PollResult::leased);
    }

    @Test
    void aFrontWithNoWitnessAsksForNoLease() {
        readFor(SECOND);

        assertThat(polls).isNotEmpty().allMatch(poll -> poll.lease() == null);
    }

    /** Sends one request after another, and returns what decided each. */
    private List<PollResult> readFor(long nanos) {
        List<PollResult> results = new ArrayList<>();
        for (long end = now + nanos; now < end; results.add(latest)) {
            long ticket = request();
            do {
                runFor(STEP);
            } while (!latest.covers(ticket));
        }
        return results;
    }

    private static long polledOf(List<PollResult> results) {
        return results.stream().filter(result -> !result.leased()).count();
    }

    private long request() {
        long ticket = poller.ticket();
        poller.want(ticket, now);
        return ticket;
    }

    private void runFor(long nanos) {
        for (long end = now + nanos; now < end; now += STEP) {
            while (!replies.isEmpty()) {
                replies.remove().run();
            }
            if (now >= poller.nextDeadlineNanos()) {
                poller.tick(now);
            }
        }
    }

    @Override
    public void pollBegins(long poll) {}

    @Override
    public void ask(String node, Poll poll) {
        if (!polls.contains(poll)) {
            polls.add(poll);
        }
        PollReceipt receipt = new PollReceipt(
                poll.number(), now, poll.lease() == null ? null : poll.lease().sentAt());
        PollReply reply = new PollReply(new PollAnswer(TIP, StartNumbers.NONE), false, 0, new ClockId(nodesMachine, 1));
        replies.add(() -> poller.replied(node, receipt, reply, now));
    }

    @Override
    public void decided(PollResult result) {
        latest = result;
    }

    private final class Replica {
        final ClockWitness witness;
        int pings;
        boolean stalled;

        Replica(long machine) {
            witness = new ClockWitness(machine, () -> {
                pings++;
                replies.add(this::call);
            });
            poller.addWitness(witness);
        }

        void call() {
            long question = poller.question(witness, now);
            if (!stalled) {
                replies.add(() -> poller.witnessed(witness, question, now, now));
            }
        }
    }
}
