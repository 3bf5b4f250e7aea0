package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.Envelope;
import tipfleet.coordinator.raft.Group;
import tipfleet.coordinator.raft.LogFile;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.coordinator.raft.MemberStatus;
import tipfleet.coordinator.raft.PeerMessage;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.coordinator.raft.Reach;
import tipfleet.coordinator.raft.SeededLog;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.testing.KnownIssue;
import tipfleet.testing.ReservedPort;

/** Whose moves a node takes. The links are real, and the members only wait unless a test starts them. */
class PeerLinksTest {
    private static final Chain RESTORED = Chain.EMPTY.restoredBy(7);

    private final Resources open = new Resources();
    private final Credentials credentials = Credentials.generate();
    private final Archive archive = Archives.over(new FakeObjectStore());
    private final Endpoint a = address();
    private final Endpoint b = address();
    private final Endpoint c = address();
    private final Seats seats = Seats.parse("a=" + a + ",b=" + b + ",c=" + c);
    private final Move bMoved = new Move("b", 1, address(), List.of(b));
    private final Move cMoved = new Move("c", 2, address(), List.of());

    @TempDir
    private Path folder;

    private int nodesMade;

    @AfterEach
    void stop() {
        open.close();
    }

    @Test
    void aRestoredNodeTakesNoMovesFromAnOldHostThatDialsIt() throws IOException {
        Node restored = new Node("a", a, logOf(RESTORED));

        new Node("b", bMoved.endpoint(), logOf(Chain.EMPTY), bMoved, cMoved).greet(restored, true);

        assertThat(restored.moves()).isEmpty();
    }

    @Test
    void norDoesAnEmptyNodeUnlessThatHostHasALeader() throws IOException {
        Node empty = new Node("a", a, SeededLog.empty());
        Node stranger = new Node("b", bMoved.endpoint(), logOf(Chain.EMPTY), bMoved, cMoved);

        stranger.greet(empty, false);
        assertThat(empty.moves()).isEmpty();

        stranger.greetUntil(empty, true, () -> !empty.moves().isEmpty());
        assertThat(empty.moves()).containsExactly(bMoved, cMoved);
    }

    @Test
    void aRestoredNodeTakesNoMovesFromAnOldHostThatItDials() throws IOException {
        Node old = new Node("b", b, logOf(Chain.EMPTY), cMoved);
        Node restored = new Node("a", a, logOf(RESTORED));

        restored.awaitGreetingOf(old);

        assertThat(restored.moves()).isEmpty();
    }

    @Test
    void butItTakesThoseOfANewcomerThatItDials() throws IOException {
        Node newcomer = new Node("b", b, SeededLog.empty(), cMoved);
        Node restored = new Node("a", a, logOf(RESTORED));

        restored.awaitGreetingOf(newcomer);

        assertThat(restored.moves()).containsExactly(cMoved);
    }

    @Test
    void anOldHostThatTheRestoredFleetDialsForgetsTheLostSitesMoves() throws IOException {
        recordTheRestore();
        Node old = new Node("a", a, logOf(Chain.EMPTY), bMoved, cMoved);

        new Node("b", b, logOf(RESTORED))
                .greetUntil(old, true, () -> old.moves().size() < 2);

        assertThat(old.moves()).isEmpty();
    }

    @Test
    void anOldHostWhoseLogIsLostTeachesNoMovesEitherAndForgetsThem() throws IOException {
        recordTheRestore();
        new MoveRegister(folder.resolve("a"), seats).learn(List.of(bMoved, cMoved));
        Node old = new Node("a", a, SeededLog.empty());
        Node restored = new Node("b", b, logOf(RESTORED));

        restored.awaitGreetingOf(old);
        assertThat(restored.moves()).isEmpty();

        restored.greetUntil(old, true, () -> old.moves().size() < 2);
        assertThat(old.moves()).isEmpty();
    }

    @Test
    void anOldHostForgetsThemBeforeItCanJoinAFoundingOfTheRestoredFleet() throws IOException {
        recordTheRestore();
        Node restored = new Node("b", b, logOf(RESTORED));
        Node old = new Node("a", a, logOf(Chain.EMPTY), cMoved);

        old.awaitGreetingOf(restored);

        assertThat(old.moves()).isEmpty();
    }

    /** That peer may have a clone's folder. */
    @Test
    void butNotOnAPeersWordAlone() throws IOException {
        Node stray = new Node("b", b, logOf(RESTORED));
        Node live = new Node("a", a, logOf(Chain.EMPTY), cMoved);

        live.awaitGreetingOf(stray);

        assertThat(live.moves()).containsExactly(cMoved);
    }

    @Test
    void anEmptyNodeTakesNoneEitherIfTheArchiveCannotTellItOfTheRestore() throws IOException {
        Node old = new Node("b", b, logOf(Chain.EMPTY), cMoved);
        Node empty = new Node("a", a, SeededLog.empty());

        empty.awaitGreetingOf(old);

        KnownIssue.shows(() -> assertThat(empty.moves()).isEmpty());
    }

    @Test
    void butItPassesThemOnToNoRestoredNodeAndNoFront() throws IOException {
        Node old = new Node("b", b, logOf(Chain.EMPTY), cMoved);
        Node empty = new Node("a", a, SeededLog.empty());
        empty.awaitGreetingOf(old);
        old.stop();

        Node restored = new Node("c", c, logOf(RESTORED));
        restored.awaitGreetingOf(empty);

        assertThat(restored.moves()).isEmpty();
        assertThat(empty.register.movesForFronts()).isEmpty();
    }

    @Test
    void anOldHostThatJoinsAFoundingWithoutTheArchiveSpreadsNoneOfTheLostSitesMovesAndForgetsThem() throws IOException {
        recordTheRestore();
        FakeObjectStore lost = new FakeObjectStore();
        Archive unreachable = Archives.over(lost);
        lost.setAway(true);
        Node restored = new Node("a", a, logOf(RESTORED));
        Node old = new Node("b", b, logOf(Chain.EMPTY), new ArchiveRecords(unreachable, Runnable::run), cMoved);
        old.awaitGreetingOf(restored);
        eventually().until(() -> old.origin.isInDoubt(MemberStatus.Role.FOUNDING));

        start(restored, old);

        eventually().until(() -> old.moves().equals(restored.moves()));
        assertThat(restored.moves()).isEmpty();
    }

    @Test
    void nodesWhoseLogsAreAllFromBeforeARestoreKeepTheirMovesThroughTheNext() throws IOException {
        recordTheRestore();
        Node first = new Node("a", a, logOf(Chain.EMPTY), cMoved);
        Node second = new Node("b", b, logOf(Chain.EMPTY), cMoved);

        first.member.restore();
        start(first, second);

        for (Node node : List.of(first, second)) {
            eventually().until(() -> !node.origin.isLeft().join());
            assertThat(node.moves()).containsExactly(cMoved);
        }
    }

    @Test
    void aGreetingIsDroppedIfItsLinkClosesWhileTheArchiveIsAsked() throws IOException {
        Node greeter = new Node("b", b, logOf(Chain.EMPTY), cMoved);
        CompletableFuture<Boolean> asked = new CompletableFuture<>();
        Node empty = new Node("a", a, SeededLog.empty(), new ArchiveRecords(archive, _ -> {
            greeter.stop();
            asked.complete(true);
        }));
        eventually().until(asked::isDone);

        eventually()
                .during(Duration.ofSeconds(3))
                .atMost(Duration.ofSeconds(20))
                .until(() -> empty.moves().isEmpty());
    }

    /** In a restored fleet, a higher start number alone stops no process. */
    @Test
    void aProcessWhoseHostNameLeadsToItsSuccessorStopsForGood() throws IOException {
        Node replaced = new Node("a", a, logOf(RESTORED));
        start(replaced, new Node("b", b, logOf(RESTORED)), new Node("c", c, logOf(RESTORED)));
        replaced.stop();
        start(new Node("a", a, SeededLog.empty()));

        replaced.listenAt(address());

        eventually().until(() -> replaced.events.contains("replaced"));
    }

    /** It would greet the restored nodes as a newcomer, and they would believe it. */
    @Test
    void anEmptyNodeOfARestoredFleetTakesNoMovesFromAnOldHostThatItDials() throws IOException {
        recordTheRestore();
        Node old = new Node("b", b, logOf(Chain.EMPTY), cMoved);
        Node empty = new Node("a", a, SeededLog.empty());

        empty.awaitGreetingOf(old);

        assertThat(empty.moves()).isEmpty();
    }

    @Test
    void anEmptyNodeFindsAReplacementThatHasNoLeaderByTheArchivesMove() throws IOException {
        assertFindsTheReplacement(SeededLog.empty());
    }

    @Test
    void soDoesANodeWithAnOldLog() throws IOException {
        assertFindsTheReplacement(logOf(Chain.EMPTY));
    }

    @Test
    void aRestoreKeepsTheMoveOfAnEmptyNodeThatRunsWhereItLeads() throws IOException {
        Node unmoved = new Node("a", a, SeededLog.empty());
        unmoved.archived.store(bMoved);
        new Node("b", bMoved.endpoint(), SeededLog.empty())
                .greetUntil(unmoved, false, () -> !unmoved.moves().isEmpty());

        unmoved.archived.forgetUnknown();

        List<StoredObject> kept = archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5));
        assertThat(kept).hasSize(1);
        assertThat(unmoved.moves()).containsExactly(bMoved);
    }

    private static void start(Node... nodes) {
        Stream.of(nodes).forEach(node -> node.member.start());
        eventually()
                .until(() -> Stream.of(nodes)
                        .allMatch(node -> node.member.status().role().votes()));
    }

    private void recordTheRestore() {
        new ArchiveRecords(archive, Runnable::run)
                .writeRecord(new Checkpoint(new LogPosition(3, 1, 1), stateOf(RESTORED)))
                .join();
    }

    private void assertFindsTheReplacement(LogFile log) throws IOException {
        Node behind = new Node("a", a, log);
        Node replacement = new Node("b", bMoved.endpoint(), logOf(Chain.EMPTY), bMoved, cMoved);
        replacement.archived.store(bMoved);

        replacement.greetUntil(behind, false, () -> behind.moves().size() == 2);

        assertThat(behind.moves()).containsExactly(bMoved, cMoved);
    }

    private static ConditionFactory eventually() {
        return await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofMinutes(1));
    }

    private Endpoint address() {
        return new Endpoint("127.0.0.1", open.add(new ReservedPort()).number() - Ports.relay(0));
    }

    private static LogFile logOf(Chain chain) throws IOException {
        return SeededLog.of(stateOf(chain));
    }

    private static Bytes stateOf(Chain chain) {
        return StateEncoding.encode(ReplicatedState.Snapshot.of(chain, List.of()));
    }

    private final class Node {
        final MoveRegister register;
        final ArchivedMoves archived;
        final PeerLinks links;
        final RaftMember member;
        final MoveOrigin origin;
        final Set<String> events = ConcurrentHashMap.newKeySet();
        private final Resources sockets = new Resources();

        Node(String seat, Endpoint address, LogFile log, Move... known) throws IOException {
            this(seat, address, log, new ArchiveRecords(archive, Runnable::run), known);
        }

        Node(String seat, Endpoint address, LogFile log, ArchiveRecords records, Move... known) throws IOException {
            EventLoopGroup loops = Transport.eventLoops("test", 1);
            open.add(() -> Transport.stop(loops));
            open.add(sockets);
            Group group = new Group(seat, List.copyOf(seats.endpoints().keySet()));
            register = new MoveRegister(folder.resolve(seat), seats);
            register.learn(List.of(known));
            archived = open.add(new ArchivedMoves(archive, register, this::fleetsRestores));
            links = new PeerLinks(
                    Network.loopback(credentials), loops.next(), group, register, archived::learnIfStored);
            ExecutorThread thread = new ExecutorThread(loops.next());
            RaftMember.Host host = new RaftMember.Host(
                    log,
                    records,
                    thread,
                    thread,
                    links::send,
                    new Random(++nodesMade),
                    InstantSource.system(),
                    links::holdsMovedSeat,
                    register.book()::addresses);
            Replication.Listener listener = (Replication.Listener) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Replication.Listener.class}, (_, method, _) -> {
                        events.add(method.getName());
                        return method.getName().equals("reach") ? new Reach(0, false) : null;
                    });
            member = new Replication(group, host, () -> null, listener).member();
            origin = new MoveOrigin(register, member);
            listenAt(address);
        }

        void listenAt(Endpoint address) {
            links.start(member, origin, address.port(), sockets);
        }

        /** Closes its port and its links. */
        void stop() {
            sockets.close();
        }

        private CompletableFuture<List<Long>> fleetsRestores() {
            return member.fleetsRestores();
        }

        List<Move> moves() {
            return register.book().moves();
        }

        /** A greeting has its sender's start numbers, which are taken after its moves. */
        void awaitGreetingOf(Node other) {
            eventually()
                    .until(() -> member.startNumbers().of(other.member.group().self()) > 0);
        }

        /** Returns once the other, which does not find this node, has answered a hello. */
        void greet(Node other, boolean hasLeader) {
            awaitGreetingOf(other);
            long number = other.member.startNumbers().of("c") + 1;
            other.member.learn(StartNumbers.NONE.with("c", number));
            greetUntil(other, hasLeader, () -> member.startNumbers().of("c") == number);
        }

        /** A link may close and open again, and lose a hello. */
        void greetUntil(Node other, boolean hasLeader, BooleanSupplier done) {
            eventually().until(() -> {
                links.send(other.member.group().self(), hello(hasLeader));
                return done.getAsBoolean();
            });
        }

        private Envelope hello(boolean hasLeader) {
            MemberStatus own = member.status();
            MemberStatus status = new MemberStatus(
                    own.role(),
                    null,
                    0,
                    own.end(),
                    0,
                    hasLeader,
                    0,
                    0,
                    own.reach(),
                    List.of(),
                    0,
                    null,
                    null,
                    false,
                    false,
                    false,
                    false,
                    false,
                    false,
                    false,
                    own.version(),
                    null,
                    0,
                    List.of());
            return new Envelope(0, 0, StartNumbers.NONE, null, new PeerMessage.Hello(status));
        }
    }
}
