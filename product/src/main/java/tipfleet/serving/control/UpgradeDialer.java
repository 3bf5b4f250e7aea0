package tipfleet.serving.control;

import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Dialer;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Service;
import tipfleet.serving.http.ProtocolSwitch;

/** Keeps a link to one replica's query port at a time, or to none. Its loop owns it. */
final class UpgradeDialer<U, D> {
    private final Network network;
    private final EventLoop loop;
    private final Service<U, D> service;
    private final Supplier<LinkHandler<D, U>> handlers;
    private @Nullable Endpoint dialled;
    private @Nullable Dialer dialer;

    /** @param handlers gives one for each replica that is dialled */
    UpgradeDialer(Network network, EventLoop loop, Service<U, D> service, Supplier<LinkHandler<D, U>> handlers) {
        this.network = network;
        this.loop = loop;
        this.service = service;
        this.handlers = handlers;
    }

    void switchTo(@Nullable Endpoint wanted) {
        if (Objects.equals(wanted, dialled)) {
            return;
        }
        if (dialer != null) {
            dialer.close();
        }
        dialled = wanted;
        dialer = wanted == null
                ? null
                : network.dialUpgraded(
                        loop,
                        wanted,
                        () -> new ProtocolSwitch(wanted, service.name()),
                        service.name(),
                        service.diallingEnd(handlers.get()));
    }
}
