package tipfleet.runtime.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * An amount of something, such as memory, that a port's clients share. Any thread may use it.
 *
 * <p>Any one address may take all of it, since a balancer brings every client from one. An eighth more is kept for
 * addresses that hold little, so a client that hoards it takes nothing from the rest.
 */
public final class FairBudget {
    /** Set on an upgraded connection, which a proxy may hold for one client. */
    public static final AttributeKey<InetAddress> CLIENT = AttributeKey.valueOf("client");

    private static final int RESERVED_PART = 8;
    private static final int LITTLE_PART = 32;

    private final long limit;
    private final Map<InetAddress, Long> held = new HashMap<>();
    private long total;

    public FairBudget(long limit) {
        this.limit = limit;
    }

    /** Whose the connection is. Ask while it is open. */
    public static InetAddress clientOf(Channel channel) {
        if (channel.hasAttr(CLIENT)) {
            return channel.attr(CLIENT).get();
        }
        return channel.remoteAddress() instanceof InetSocketAddress remote
                ? remote.getAddress()
                : InetAddress.getLoopbackAddress();
    }

    /** The first taker always has room, or an amount over the limit could never be had. */
    public synchronized boolean tryTake(InetAddress client, long amount) {
        boolean fits = amount == 0
                || total == 0
                || total + amount <= limit
                || (holdsLittle(client) && total < limit + limit / RESERVED_PART);
        if (fits) {
            add(client, amount);
        }
        return fits;
    }

    public synchronized boolean holdsLittle(InetAddress client) {
        return held.getOrDefault(client, 0L) < limit / LITTLE_PART;
    }

    /** Counts what the client has been given whatever the limit, or with a negative change, has given back. */
    public synchronized void add(InetAddress client, long change) {
        total += change;
        if (held.merge(client, change, Long::sum) == 0) {
            held.remove(client);
        }
    }

    public Holding holdingOf(InetAddress client) {
        return new Holding(client);
    }

    /** What one request or connection has taken, all of which closing gives back. Any thread may use it. */
    public final class Holding implements AutoCloseable {
        private final InetAddress client;
        private long taken;
        private boolean closed;

        private Holding(InetAddress client) {
            this.client = client;
        }

        public synchronized boolean tryAdd(long amount) {
            boolean fits = !closed && tryTake(client, amount);
            taken += fits ? amount : 0;
            return fits;
        }

        /** Takes what it lacks of that much, if anything. */
        public synchronized boolean tryGrowTo(long amount) {
            return amount <= taken || tryAdd(amount - taken);
        }

        public synchronized void giveBack(long amount) {
            taken -= amount;
            add(client, -amount);
        }

        @Override
        public synchronized void close() {
            giveBack(taken);
            closed = true;
        }
    }
}
