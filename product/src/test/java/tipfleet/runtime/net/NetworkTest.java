package tipfleet.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.authority.ClusterFolder;
import tipfleet.runtime.authority.CredentialHolder;
import tipfleet.runtime.os.DataDirectory;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Resources;
import tipfleet.runtime.os.SetupException;
import tipfleet.testing.ReservedPort;

class NetworkTest {
    sealed interface Note {}

    sealed interface Nested extends Note {}

    record Empty() implements Nested {}

    record Full(Hash hash, Endpoint endpoint, List<Note> notes) implements Note {
        @SuppressWarnings("UnusedMethod") // It looks like a getter, and must not be encoded.
        public boolean isDerived() {
            return notes.get(notes.size()) == null;
        }
    }

    private static final Service<Note, Note> ECHO = Service.of("echo/1", Note.class, Note.class, 1 << 16);
    private static final Note NOTE = new Full(new Hash(1, 2, 3, -4), new Endpoint("::1", 5), List.of(new Empty()));

    private final EventLoopGroup loops = Transport.eventLoops("test", 1);
    private final Resources open = new Resources();
    private final BlockingQueue<Note> echoed = new LinkedBlockingQueue<>();
    private final Credentials plain = Credentials.generate();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        open.close();
        Transport.stop(loops);
    }

    @Test
    void aLinkCarriesRecordsAndComesBackAfterItsListenerDoes() throws Exception {
        Listener first = listen(plain, open.add(new ReservedPort()).number());
        dial(plain, first.endpoint());
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);

        first.close();
        listen(plain, first.endpoint().port());
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
    }

    @Test
    void aLinkMovesToItsHandlersLoopAndLosesNoMessage() throws Exception {
        EventLoop own = Transport.eventLoops("own", 1).next();
        LinkHandler<Note, Note> echo = new Quiet() {
            @Override
            public EventLoop ownLoop() {
                return own;
            }

            @Override
            public void received(Link<Note> link, Note note) {
                link.send(own.inEventLoop() ? note : new Empty());
            }
        };
        open.add(() -> Transport.stop(own));
        for (Credentials credentials : List.of(plain, certified("ours"))) {
            Listener listener = open.add(Network.loopback(credentials).listen(loops, 0, List.of(ECHO.handledBy(echo))));
            for (int links = 0; links < 20; links++) {
                dial(credentials, listener.endpoint());
                assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
            }
        }
    }

    @Test
    void anUpgradedLinkRetransmitsSoonerThanTcpWould() throws Exception {
        assumeThat(Path.of("/proc/sys/net/ipv4/tcp_rto_max_ms"))
                .as("a setting of Linux 6.15")
                .exists();
        var micros = new CompletableFuture<Integer>();
        Channel listener =
                Transport.bind(loops, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
                    Network.loopback(plain).acceptUpgraded(channel, "any", _ -> {});
                    micros.complete(channel.config().getOption(Transport.TCP_RTO_MIN_US));
                });

        open.add(SocketChannel.open(listener.localAddress()));

        assertThat(micros.get(30, TimeUnit.SECONDS)).isLessThan(50_000);
    }

    @Test
    void onlyTheRightSecretAndCertificateGetALink() throws Exception {
        Credentials certified = certified("ours");
        Endpoint server = listen(certified, 0).endpoint();
        dial(plain, server);
        dial(certified("theirs"), server);
        Path otherSecret = certifiedFolder("ours", new CredentialHolder("other", CredentialRole.ANY, "127.0.0.1"));
        Credentials.generate().save(otherSecret);
        dial(Credentials.load(otherSecret), server);
        assertThat(echoed.poll(2, TimeUnit.SECONDS)).isNull();

        dial(certified, server);
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
    }

    @Test
    void aNodeOfAnotherFleetGetsNoLinkThoughItHasOurSecret() throws Exception {
        Network coordinator = inFleet(1);
        coordinator.fleet().actAsCoordinator();
        Endpoint server = listen(coordinator, 0).endpoint();

        dial(inFleet(2), server);
        assertThat(echoed.poll(1, TimeUnit.SECONDS)).isNull();

        dial(inFleet(1), server);
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
    }

    @Test
    void anOlderReleaseHoldsTheLevelDownUntilItLeaves() throws Exception {
        Network coordinator = Network.loopback(plain);
        Network older = new Network(plain, "127.0.0.1", "127.0.0.1", null, FeatureLevel.OLDEST_PEER, _ -> {});

        Dialer link = dial(older, ECHO, listen(coordinator, 0).endpoint());
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
        assertThat(coordinator.levels().common()).isEqualTo(FeatureLevel.OLDEST_PEER);

        link.close();
        await().atMost(30, TimeUnit.SECONDS).until(() -> coordinator.levels().common() == FeatureLevel.SUPPORTED);
    }

    @Test
    void aReleaseBefore080GetsNoLinkWhicheverEndDialsAndIsNotEnded() throws Exception {
        BlockingQueue<String> reasons = new LinkedBlockingQueue<>();
        Network older = new Network(plain, "127.0.0.1", "127.0.0.1", null, FeatureLevel.ONE, reasons::add);
        Network current = Network.loopback(plain);
        Endpoint server = listen(current, 0).endpoint();

        dial(older, server);
        dial(current, listen(older, 0).endpoint());

        assertThat(echoed.poll(2, TimeUnit.SECONDS)).isNull();
        assertThat(reasons).isEmpty();
        assertThat(current.levels().common()).isEqualTo(FeatureLevel.SUPPORTED);

        dial(Network.loopback(plain), server);
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
    }

    @Test
    void aNodeThatIsTooOldForTheFleetsLevelLosesItsLinkAndStops() throws Exception {
        int next = FeatureLevel.SUPPORTED + 1;
        BlockingQueue<String> reasons = new LinkedBlockingQueue<>();
        Network coordinator = new Network(plain, "127.0.0.1", "127.0.0.1", null, next, _ -> {});
        dial(
                new Network(plain, "127.0.0.1", "127.0.0.1", null, FeatureLevel.SUPPORTED, reasons::add),
                listen(coordinator, 0).endpoint());
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
        assertThat(reasons).isEmpty();

        coordinator.fleetReached(next);

        assertThat(reasons.poll(30, TimeUnit.SECONDS)).contains("the fleet is at feature level " + next);
        assertThat(echoed).isEmpty();
    }

    @Test
    void anEmptyFolderTakesItsFleetFromACoordinatorAndFromNobodyElse() throws Exception {
        Network newcomer = Network.loopback(plain);
        DataDirectory data = open.add(newcomer.openData(folder, "replica"));
        dial(newcomer, listen(inFleet(2), 0).endpoint());
        assertThat(echoed.poll(1, TimeUnit.SECONDS)).isNull();

        Network coordinator = inFleet(1);
        coordinator.fleet().actAsCoordinator();
        dial(newcomer, listen(coordinator, 0).endpoint());

        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
        assertThat(data.fleet()).isEqualTo(new FleetId(1));
    }

    @Test
    void aLinkBetweenNodesWithNoFleetIsCheckedAgainOnceOneHasIt() throws Exception {
        Network coordinator = Network.loopback(plain);
        coordinator.fleet().actAsCoordinator();
        Network replica = Network.loopback(plain);
        dial(replica, listen(coordinator, 0).endpoint());
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);

        coordinator.fleet().adopt(new FleetId(1));

        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
        assertThat(replica.fleet().id()).isEqualTo(new FleetId(1));
    }

    @Test
    void randomBytesAreRefusedAndTheListenerCarriesOn() throws Exception {
        Endpoint server = listen(plain, 0).endpoint();
        Random random = new Random(1);
        for (int i = 0; i < 50; i++) {
            byte[] noise = new byte[72];
            random.nextBytes(noise);
            try (Socket socket = new Socket(server.host(), server.port())) {
                socket.getOutputStream().write(noise);
                byte[] reply = socket.getInputStream().readAllBytes();
                assertThat(reply[20]).as("the verdict").isNotZero();
            }
        }
        dial(plain, server);
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
    }

    @Test
    void aNodeWithoutCertificatesStaysOnLoopback() {
        assertThatThrownBy(() -> new Network(plain, "0.0.0.0", "localhost"))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("needs certificates");
    }

    @Test
    void aBusyPortIsNamed() {
        int port = listen(plain, 0).endpoint().port();
        assertThatThrownBy(() -> listen(plain, port))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(":" + port);
    }

    @Test
    void aLinkIsOnlyForTheRolesOfItsService() throws Exception {
        Service<Note, Note> claimed = ECHO.dialledBy(CredentialRole.values()).offeredBy(CredentialRole.REPLICA);
        Credentials replica = issued("ours", CredentialRole.REPLICA, null);
        Credentials coordinator = issued("ours", CredentialRole.COORDINATOR, "127.0.0.1");
        Endpoint server = listen(coordinator, 0).endpoint();
        Endpoint impostor = listen(Network.loopback(replica), claimed, 0).endpoint();

        dial(Network.loopback(replica), claimed.offeredBy(CredentialRole.COORDINATOR), server);
        dial(coordinator, impostor);
        assertThat(echoed.poll(2, TimeUnit.SECONDS)).isNull();
        assertThatThrownBy(() -> dial(replica, server))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("for the role replica");

        dial(coordinator, server);
        assertThat(echoed.poll(30, TimeUnit.SECONDS)).isEqualTo(NOTE);
    }

    @Test
    void aCertificateForAnotherHostGetsNoLink() throws Exception {
        Credentials elsewhere = issued("ours", CredentialRole.COORDINATOR, "127.0.0.2");

        dial(elsewhere, listen(elsewhere, 0).endpoint());

        assertThat(echoed.poll(2, TimeUnit.SECONDS)).isNull();
    }

    @Test
    void aLinkWithoutTlsEndsOnceTheSecretThatItProvedIsRetired() throws Exception {
        Path ours = certifiedFolder("ours", new CredentialHolder("node", CredentialRole.ANY, "127.0.0.1"));
        BlockingQueue<Channel> links = new LinkedBlockingQueue<>();
        Listener server =
                open.add(Network.loopback(Credentials.load(ours)).listenInTheClear(loops, 0, "clear/1", links::add));
        for (int i = 0; i < 20; i++) {
            open.add(Network.loopback(plain).dialInTheClear(loops, server.endpoint(), "clear/1", _ -> {}));
        }
        CompletableFuture<Void> anyEnded = new CompletableFuture<>();
        for (int i = 0; i < 20; i++) {
            links.poll(30, TimeUnit.SECONDS).closeFuture().addListener(_ -> anyEnded.complete(null));
        }

        Files.writeString(ours.resolve(CredentialFiles.SECRET), Credentials.randomHex(32));

        // Each ends at a random time within 20 s, so waiting for the first of many keeps the test short.
        assertThat(anyEnded).succeedsWithin(Duration.ofSeconds(30));
    }

    private Credentials issued(String cluster, CredentialRole role, String host) throws Exception {
        return Credentials.load(certifiedFolder(cluster, new CredentialHolder(role.toString(), role, host)));
    }

    private Path certifiedFolder(String name, CredentialHolder holder) throws Exception {
        plain.save(folder.resolve(name));
        ClusterFolder cluster = ClusterFolder.open(folder.resolve(name));
        cluster.issue(holder);
        cluster.save();
        return cluster.folder(holder);
    }

    private Credentials certified(String authority) throws Exception {
        return issued(authority, CredentialRole.ANY, "127.0.0.1");
    }

    private Network inFleet(long id) {
        Network network = Network.loopback(plain);
        network.fleet().adopt(new FleetId(id));
        return network;
    }

    private Listener listen(Credentials credentials, int port) {
        return listen(Network.loopback(credentials), port);
    }

    private Listener listen(Network network, int port) {
        return listen(network, ECHO, port);
    }

    private Listener listen(Network network, Service<Note, Note> service, int port) {
        LinkHandler<Note, Note> echo = new Quiet() {
            @Override
            public void received(Link<Note> link, Note note) {
                link.send(note);
            }
        };
        return open.add(network.listen(loops, port, List.of(service.handledBy(echo))));
    }

    private void dial(Credentials credentials, Endpoint server) {
        dial(Network.loopback(credentials), server);
    }

    private void dial(Network network, Endpoint server) {
        dial(network, ECHO, server);
    }

    private Dialer dial(Network network, Service<Note, Note> service, Endpoint server) {
        return open.add(network.dial(loops, server, service, new Quiet() {
            @Override
            public void opened(Link<Note> link) {
                link.send(NOTE);
            }

            @Override
            public void received(Link<Note> link, Note note) {
                echoed.add(note);
            }
        }));
    }

    private abstract static class Quiet implements LinkHandler<Note, Note> {
        @Override
        public void opened(Link<Note> link) {}

        @Override
        public void closed(Link<Note> link) {}
    }
}
