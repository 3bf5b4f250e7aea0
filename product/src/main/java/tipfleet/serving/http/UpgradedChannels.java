package tipfleet.serving.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.concurrent.Future;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.FairBudget;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.usage.Client;
import tipfleet.serving.usage.Sender;
import tipfleet.serving.usage.SocketMeter;

/** One event loop's sockets that have left HTTP for an {@link Upgrade}'s protocol: hands them over, wakes them and ends them. That loop owns it. */
final class UpgradedChannels {
    private final Dispatcher dispatcher;
    private final PortState port;
    private final EventLoop loop;
    private final Set<Channel> channels = new LinkedHashSet<>();

    /** Those that a stop waits for. */
    private final Set<Channel> awaited = new HashSet<>();

    private boolean dismisses;

    UpgradedChannels(Dispatcher dispatcher, PortState port, EventLoop loop) {
        this.dispatcher = dispatcher;
        this.port = port;
        this.loop = loop;
    }

    /** Gives the socket to the protocol that the request names. */
    void upgrade(ClientConnection connection, Channel channel, HttpRequest request) {
        Refused retiredFor = port.retiredFor;
        if (retiredFor != null && connection.isIdle() && protocolOf(request).endsWhenDrained()) {
            connection.refuseUpgrade(Route.Rpc.UNPARSED, retiredFor);
            return;
        } else if (retiredFor != null) {
            connection.drop("stopping");
            return;
        }
        Sender sender = ((RequestHeaders) request.headers()).sender();
        Client client = connection.clientOf(sender);
        channel.attr(FairBudget.CLIENT).set(client.share());
        channel.attr(SocketMeter.OF_CHANNEL).set(new SocketMeter(port.meter, client, sender));
        LedgerToken after = RequestHeaders.ledgerAfterOf(request);
        if (after == null || !connection.isIdle()) {
            handOver(connection, channel, request);
            return;
        }
        // An upgrade has no proof of the tip, without which a remembered verdict may be stale. This call gives it one.
        Call proof = Call.hasPassed(
                after.block(),
                FairBudget.clientOf(channel),
                CallDeadline.since(dispatcher.arrivalNanos(channel, true)));
        dispatcher.ledgerAfter.answer(
                after, proof.client(), proof.deadline(), to -> dispatcher.backend.answer(proof, to), new Recipient() {
                    @Override
                    public boolean isWaiting() {
                        return true;
                    }

                    @Override
                    public void answered(@Nullable TipName tip, Answer answer) {
                        handOver(connection, channel, request);
                    }

                    @Override
                    public void refused(Refused why) {
                        connection.refuseUpgrade(proof.route(), why);
                    }
                });
    }

    private Upgrade protocolOf(HttpRequest request) {
        return Objects.requireNonNull(port.upgrades.get(RequestHeaders.upgradeOf(request)));
    }

    private void handOver(ClientConnection connection, Channel channel, HttpRequest request) {
        if (!connection.isIdle()) {
            connection.drop("pipelined_upgrade");
            return;
        }
        connection.forget();
        dispatcher.handedOver(connection);
        channel.closeFuture().addListener(_ -> port.metrics.connections.decrementAndGet());
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        channel.pipeline().remove(SocketEvents.class);
        channel.pipeline().remove(RequestDecoder.class);

        Dispatcher taker = protocolOf(request).isLink() ? port.links.place(channel, dispatcher) : dispatcher;
        if (taker.equals(dispatcher)) {
            take(channel, request);
        } else {
            channel.deregister().addListener(_ -> taker.upgraded.adopt(channel, request));
            dispatcher.stopIfDone();
        }
    }

    /** Takes a link that has left another loop. That loop calls it. A registration that fails closes the channel. */
    private void adopt(Channel channel, HttpRequest request) {
        loop.register(channel).addListener(registered -> {
            if (registered.isSuccess() && !dispatcher.isStopping() && port.retiredFor == null) {
                take(channel, request);
            } else if (registered.isSuccess()) {
                channel.close();
            }
        });
    }

    private void take(Channel channel, HttpRequest request) {
        Upgrade protocol = protocolOf(request);
        channels.add(channel);
        if (protocol.endsWhenDrained()) {
            awaited.add(channel);
        }
        channel.closeFuture().addListener(_ -> {
            channels.remove(channel);
            awaited.remove(channel);
            dispatcher.stopIfDone();
        });
        protocol.take(channel, request, dispatcher.backend);
    }

    void wake() {
        tell(Upgrade.Event.WAKE, _ -> true);
        if (dismisses) {
            drain(_ -> true);
        }
    }

    /** Tells all to end, and also those that come later. */
    void dismiss() {
        dismisses = true;
        drain(_ -> true);
    }

    /** Tells some to end. */
    void drain(Predicate<? super Channel> which) {
        tell(Upgrade.Event.DRAINING, which);
    }

    private void tell(Upgrade.Event event, Predicate<? super Channel> which) {
        channels.stream()
                .filter(which)
                .toList()
                .forEach(channel -> channel.pipeline().fireUserEventTriggered(event));
    }

    boolean holdsUpAStop() {
        return !awaited.isEmpty();
    }

    /** Closes those that a stop does not wait for. Any thread may call it. */
    Future<?> closeLinks() {
        return loop.submit(() -> List.copyOf(channels).stream()
                .filter(channel -> !awaited.contains(channel))
                .forEach(Channel::close));
    }

    void closeAwaited() {
        List.copyOf(awaited).forEach(Channel::close);
    }

    void closeAll() {
        List.copyOf(channels).forEach(Channel::close);
    }
}
