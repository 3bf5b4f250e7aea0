package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.coordinator.raft.MemberStatus.Role;
import tipfleet.coordinator.raft.PeerMessage.Append;
import tipfleet.coordinator.raft.PeerMessage.Claim;
import tipfleet.coordinator.raft.PeerMessage.Report;
import tipfleet.coordinator.raft.PeerMessage.Stopped;
import tipfleet.coordinator.raft.PeerMessage.Vote;
import tipfleet.protocol.StartNumbers;

/** The parts of the recovery rule whose absence shows only in interleavings too narrow for random faults to find. */
class FoundingTest {
    private final SimulatedCluster cluster = SimulatedCluster.started(3, 1);
    private final SimulatedMachine a = cluster.machines.get(0);
    private final SimulatedMachine b = cluster.machines.get(1);
    private final SimulatedMachine c = cluster.machines.get(2);
    private final int first = a.member().status().generationNumber();

    @Test
    void leadershipComesToRestIfTheArchiveTakesClaimsButNoRecords() {
        SimulatedCluster full = SimulatedCluster.started(3, 1);
        full.archive.refusesRecords = true;

        full.run(30_000);

        assertThat(full.history.termsLed).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aFounderStaysWithAnArchiveThatIsSlowButAnswers() {
        SimulatedCluster slow = SimulatedCluster.started(3, 1);
        slow.archive.shortestCallNanos = SimulatedCluster.millis(6000);
        slow.machines.forEach(SimulatedMachine::crash);
        slow.machines.forEach(SimulatedMachine::start);

        slow.awaitProgress(30_000);
    }

    @Test
    void anArchiveThatBeginsToHangAfterTheClaimDelaysTheFoundingByUnder20Seconds() {
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.run(100);
        long foundings = cluster.archive.foundings();
        cluster.machines.forEach(SimulatedMachine::start);
        cluster.await("a claim", 5000, () -> cluster.archive.foundings() > foundings);
        cluster.run(1000);

        cluster.archive.hangs = true;

        cluster.await("a leader", 18_000, () -> cluster.findLeader().isPresent());
    }

    /** A call here stands for three or four requests of 1.2 s. */
    @Test
    void onAVerySlowArchiveTwoNodesRecordWithin30SecondsOfARestart() {
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.run(100);
        long before = cluster.history.newCommand();
        cluster.archive.shortestCallNanos = SimulatedCluster.millis(4200);
        List.of(a, b).forEach(SimulatedMachine::start);

        cluster.await(
                "a record",
                30_000,
                () -> CheckingListener.number(cluster.archive.newest().state()) > before);
    }

    @Test
    void aNewLeaderRecordsAtOnceIfTheLastOneCould() {
        cluster.archive.shortestCallNanos = SimulatedCluster.millis(1200);
        cluster.run(3000);
        int term = cluster.archive.newestPosition().term();

        cluster.kill(cluster.leader());

        cluster.await(
                "a record lands", 1200, () -> cluster.archive.newestPosition().term() > term);
    }

    @Test
    void withoutTheArchiveEveryMemberMustAnswerASecondTime() {
        cluster.archive.away = true;
        cluster.drop = (from, to, message) -> message instanceof Stopped stopped && stopped.again();
        restartAll();
        cluster.run(15_000);
        assertThat(cluster.machines).noneMatch(SimulatedMachine::votes);

        cluster.drop = (from, to, message) -> false;
        cluster.awaitProgress(1000);
    }

    @Test
    void theArchiveIsListedOnlyAfterAMajorityHasStoppedAndTheRestHaveHadTheirTime() {
        cluster.drop = (from, to, message) -> message instanceof Stopped;
        int listings = cluster.archive.listings;
        restartAll();
        cluster.run(3000);
        cluster.drop = (from, to, message) -> false;
        cluster.run(1900);
        assertThat(cluster.archive.listings).isEqualTo(listings);

        cluster.awaitProgress(1000);
    }

    @Test
    void aClaimOutlivesARestartSoNoNumberIsAnsweredTwice() {
        List<PeerMessage> answers = new ArrayList<>();
        a.crash();
        b.crash();
        cluster.run(1000);
        cluster.drop = (from, to, message) -> message instanceof Stopped && answers.add(message);
        send(c, null, new Claim(new Generation(first + 99, 1), false, LogPosition.START));
        assertThat(answers).hasSize(1);

        c.crash();
        c.start();
        send(c, null, new Claim(new Generation(first + 99, 2), false, LogPosition.START));
        send(c, null, new Claim(new Generation(first + 98, 3), false, LogPosition.START));
        assertThat(answers).hasSize(1);
    }

    @Test
    void aMemberWithAWorkingLeaderIgnoresAClaim() {
        SimulatedMachine founder = cluster.followers().getFirst();
        for (SimulatedMachine machine :
                List.of(cluster.leader(), cluster.followers().getLast())) {
            send(founder, machine, null, new Claim(new Generation(first + 99, 1), false, LogPosition.START));
        }

        assertThat(cluster.machines)
                .allMatch(
                        machine -> machine.votes() && machine.member().status().claim() == first);
    }

    @Test
    void raftMessagesOfAnotherGenerationAreIgnoredEvenIfItHasTheSameNumber() {
        Generation own = c.member().status().generation();
        Append fromALaterTerm = new Append(50, LogImage.Position.START, List.of(), 0, 0);

        send(c, new Generation(own.number(), own.id() + 1), fromALaterTerm);
        cluster.run(300);
        assertThat(c.member().status().term()).isLessThan(50);

        send(c, own, fromALaterTerm);
        cluster.run(300);
        assertThat(c.member().status().term()).isGreaterThanOrEqualTo(50);
    }

    @Test
    void answersFromBeforeARestartAdmitNobody() {
        SimulatedMachine follower = cluster.followers().getFirst();
        List<Runnable> late = new ArrayList<>();
        cluster.drop = (from, to, message) -> {
            Envelope envelope = cluster.lastSentBy.get(from);
            return message instanceof Report && late.add(() -> follower.member().receive(from.name(), envelope));
        };
        follower.crash();
        follower.start();
        cluster.run(100);
        List<Runnable> old = List.copyOf(late);
        assertThat(old).hasSize(2);

        follower.crash();
        follower.start();
        old.forEach(follower::post);
        cluster.run(1000);
        assertThat(follower.member().status().role()).isEqualTo(Role.RECOVERING);
    }

    @Test
    void theLeadersWordAloneAdmitsNobody() {
        SimulatedMachine leader = cluster.leader();
        SimulatedMachine follower = cluster.followers().getFirst();
        cluster.drop = (from, to, message) -> message instanceof Report && !from.equals(leader);
        follower.crash();
        follower.start();
        cluster.run(5000);

        assertThat(follower.votes()).isFalse();
    }

    @Test
    void aFoundingIsGivenUpIfAMemberRestartsAfterItHasAnswered() {
        c.crash();
        a.crash();
        b.crash();
        a.start();
        b.start();
        cluster.await("the founder asks the replicas", 3000, () -> a.client().wantsChains);
        int spoilt = a.member().status().claim();
        b.crash();
        b.start();

        cluster.await("a member runs", 10_000, a::votes);
        assertThat(a.member().status().generationNumber()).isGreaterThan(spoilt);
    }

    @Test
    void aVoteIsNotCountedBesideOneFromAProcessThatIsKnownToBeReplaced() {
        Group five = new Group("a", List.of("a", "b", "c", "d", "e"));
        StartNumberTable numbers = new StartNumberTable(five, InstantSource.system(), cluster.random);
        VoteCounter votes = new VoteCounter(numbers);
        assertThat(votes.admits("b", 1, new Vote(4, true))).isTrue();

        numbers.learn(StartNumbers.NONE.with("b", 2));

        assertThat(votes.admits("d", 1, new Vote(4, true))).isFalse();
        assertThat(votes.admits("d", 1, new Vote(5, true))).isTrue();
    }

    @Test
    void aLeaderKeepsTryingToRecordAndSaysWhyItCannot() {
        cluster.archive.away = true;
        cluster.run(1000);
        assertThat(cluster.leader().member().status().archiveTrouble()).isEqualTo("the archive is away");

        cluster.archive.away = false;
        cluster.run(500);
        assertThat(cluster.leader().member().status().archiveTrouble()).isNull();
    }

    @Test
    void aLeaderThatAloneCannotRecordHandsOver() {
        SimulatedMachine cutOff = cluster.followers().getFirst();
        cutOff.crash();
        cutOff.loseTheArchive();
        startAndElect(cutOff);

        cluster.run(3000);

        assertThat(cluster.leader()).isNotEqualTo(cutOff);
    }

    @Test
    void soDoesOneThatAloneRecordsSlowly() {
        SimulatedMachine far = cluster.followers().getFirst();
        far.crash();
        SimulatedArchive path = far.ownArchive();
        startAndElect(far);

        path.shortestCallNanos = SimulatedCluster.millis(4000);
        cluster.run(8000);

        assertThat(cluster.leader()).isNotEqualTo(far);
    }

    @Test
    void oneThatWasSlowLeadsAgainIfItAloneCanRecord() {
        SimulatedMachine far = cluster.followers().getFirst();
        far.crash();
        SimulatedArchive path = far.ownArchive();
        startAndElect(far);
        cluster.archive.refusesRecords = true;
        path.shortestCallNanos = SimulatedCluster.millis(1200);
        cluster.await("it hands over", 8000, () -> !far.client().leads());

        cluster.archive.away = true;

        cluster.await("it leads again", 10_000, () -> far.client().leads());
        int terms = cluster.history.termsLed.size();
        cluster.run(30_000);
        assertThat(cluster.history.termsLed).hasSize(terms);
    }

    /** Its tries succeed, but they would also if the archive took only tiny objects. */
    @Test
    void soDoesOneWhoseRecordFailedOnceItsPathHasHealed() {
        SimulatedMachine healed = cluster.followers().getFirst();
        healed.crash();
        SimulatedArchive path = healed.ownArchive();
        startAndElect(healed);
        path.away = true;
        cluster.await("it hands over", 8000, () -> !healed.client().leads());
        cluster.run(1000);

        path.away = false;
        cluster.archive.away = true;

        cluster.await("it leads again", 10_000, () -> healed.client().leads());
    }

    @Test
    void nobodyHandsOverIfTheArchiveIsSlowForAll() {
        cluster.archive.shortestCallNanos = SimulatedCluster.millis(1500);

        cluster.run(30_000);

        assertThat(cluster.history.termsLed).hasSize(1);
    }

    private void startAndElect(SimulatedMachine machine) {
        machine.start();
        for (int turn = 0; turn < 20 && !machine.client().leads(); turn++) {
            cluster.run(1000);
            cluster.leader().pause(SimulatedCluster.millis(600));
            cluster.run(800);
        }
        assertThat(machine.client().leads()).isTrue();
    }

    @Test
    void aLeaderWithASlowDiskDoesNotHandBackToOneThatCannotRecord() {
        SimulatedMachine quick = cluster.followers().getFirst();
        quick.crash();
        quick.loseTheArchive();
        quick.start();
        cluster.run(1000);
        cluster.machines.forEach(
                machine -> machine.syncNanos = SimulatedCluster.millis(machine.equals(quick) ? 1 : 150));

        cluster.run(30_000);

        assertThat(cluster.history.termsLed).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aDamagedRecordThatTheLogsCoverDelaysNoFounding() {
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.run(100);
        cluster.archive.damageNewestRecord();
        cluster.machines.forEach(SimulatedMachine::start);

        cluster.awaitProgress(5000);
    }

    private void restartAll() {
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.machines.forEach(SimulatedMachine::start);
    }

    /** In the name of some other member, under its present start number. */
    private void send(SimulatedMachine to, Generation generation, PeerMessage message) {
        send(to.equals(a) ? b : a, to, generation, message);
    }

    private void send(SimulatedMachine from, SimulatedMachine to, Generation generation, PeerMessage message) {
        Envelope envelope = new Envelope(0, 0, cluster.lastSentBy.get(from).numbers(), generation, message);
        to.post(() -> to.member().receive(from.name(), envelope));
        cluster.run(50);
    }
}
