package tipfleet.runtime.net;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.HttpConnections.Spread;

/** The order in which new connections try the addresses of one name. One that has lately failed comes last. One thread may use it. */
final class AddressOrder {
    private static final long DOUBT_NANOS = Duration.ofSeconds(30).toNanos();

    private final Spread spread;
    private final Map<InetAddress, Long> failedNanos = new HashMap<>();
    private List<InetAddress> listed = List.of();
    private @Nullable InetAddress reached;
    private int turn;

    /** The first turn should be random, so that processes do not all begin at one address. */
    AddressOrder(Spread spread, int firstTurn) {
        this.spread = spread;
        turn = firstTurn;
    }

    void list(List<InetAddress> addresses) {
        listed = addresses;
    }

    /** Empty until the name has been looked up. */
    List<InetAddress> next(long nowNanos) {
        failedNanos.values().removeIf(when -> nowNanos - when >= DOUBT_NANOS);
        List<InetAddress> order = new ArrayList<>(listed);
        order.removeAll(failedNanos.keySet());
        Collections.rotate(order, spread == Spread.ALL_ADDRESSES ? turn++ : -Math.max(0, order.indexOf(reached)));
        listed.stream()
                .filter(failedNanos::containsKey)
                .sorted(Comparator.comparing(failedNanos::get))
                .forEach(order::add);
        return order;
    }

    void reached(InetAddress address) {
        failedNanos.remove(address);
        reached = address;
    }

    /** Returns whether the name has another address that has not failed. */
    boolean failed(InetAddress address, long nowNanos) {
        failedNanos.put(address, nowNanos);
        return !failedNanos.keySet().containsAll(listed);
    }

    /** Whether an old connection should make way for a new one, so that connections follow the list as it changes. */
    boolean replaces(InetAddress address) {
        return !listed.contains(address) || (spread == Spread.ALL_ADDRESSES && listed.size() > 1);
    }
}
