package tipfleet.runtime.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.Downlink.ForGateway;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Resources;
import tipfleet.testing.ReservedPort;

class MovedSeatSearchTest {
    private static final FleetId OURS = new FleetId(1);
    private static final FleetId STRAYS = new FleetId(2);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final EventLoopGroup loops = Transport.eventLoops("test", 1);
    private final Resources open = new Resources();
    private final Credentials credentials = Credentials.generate();
    private final Endpoint a = address();
    private final Endpoint b = address();
    private final Endpoint c = address();

    @AfterEach
    void stop() {
        open.close();
        Transport.stop(loops);
    }

    @Test
    void aGatewayWhoseSettingsNameOneSeatRightlyJoinsOnceAMovedOneAnswersToo() {
        Endpoint newB = address();
        run(
                OURS,
                a,
                new Move("b", 1, newB, List.of(new Endpoint("localhost", b.port()))),
                new Move("c", 2, address(), List.of(c)));
        run(OURS, newB);

        assertThat(startGateway()).succeedsWithin(PATIENCE).isEqualTo(OURS);
    }

    @Test
    void aStrayCapturesNoGatewayEvenIfItLeadsToMostOfItsOwnFleet() {
        Endpoint itsPeer = address();
        run(STRAYS, a, new Move("b", 1, itsPeer, List.of(address())), new Move("c", 2, address(), List.of(c)));
        run(STRAYS, itsPeer);
        CompletableFuture<FleetId> joined = startGateway();
        assertThat(joined)
                .failsWithin(Duration.ofSeconds(3))
                .withThrowableThat()
                .isInstanceOf(TimeoutException.class);

        Endpoint newC = address();
        run(OURS, b, new Move("c", 1, newC, List.of(c)));
        run(OURS, newC);

        assertThat(joined).succeedsWithin(PATIENCE).isEqualTo(OURS);
    }

    private CompletableFuture<FleetId> startGateway() {
        Network network = Network.loopback(credentials);
        Seats seats = new Seats(Map.of("a", a, "b", b, "c", c));
        open.add(RosterLinks.start(network, loops.next(), seats, _ -> {}));
        open.add(new MovedSeatSearch(network, loops.next(), seats));
        return network.fleet().known();
    }

    private void run(FleetId fleet, Endpoint node, Move... moves) {
        Network network = Network.loopback(credentials).asMemberOf(fleet);
        network.fleet().actAsCoordinator();
        var offer = RosterLinks.SERVICE.handledBy(new LinkHandler<>() {
            @Override
            public void opened(Link<ForGateway> link) {
                link.send(new ForGateway(null, List.of(moves)));
            }

            @Override
            public void received(Link<ForGateway> link, Boolean message) {}

            @Override
            public void closed(Link<ForGateway> link) {}
        });
        open.add(network.listen(loops, Ports.internal(node.port()), List.of(offer)));
    }

    /** One whose internal port is reserved. */
    private Endpoint address() {
        return new Endpoint("127.0.0.1", open.add(new ReservedPort()).number() - Ports.internal(0));
    }
}
