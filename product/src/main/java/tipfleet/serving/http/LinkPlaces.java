package tipfleet.serving.http;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Spreads a port's {@linkplain Upgrade#isLink links} evenly over its loops. One link can fill a loop. Connections are accepted in turn, so among
 * health checks and peers, eight links would leave three of eight loops idle. Any thread may use it.
 */
final class LinkPlaces {
    private final Map<Dispatcher, Integer> links = new LinkedHashMap<>();

    synchronized void add(Dispatcher loop) {
        links.put(loop, 0);
    }

    /** The loop with the fewest links, which is the present one if none has fewer. The link counts there until it closes. */
    Dispatcher place(Channel link, Dispatcher present) {
        Dispatcher chosen = takeFewest(present);
        link.closeFuture().addListener(_ -> leave(chosen));
        return chosen;
    }

    private synchronized Dispatcher takeFewest(Dispatcher present) {
        Dispatcher chosen = present;
        for (var each : links.entrySet()) {
            if (each.getValue() < links.getOrDefault(chosen, 0)) {
                chosen = each.getKey();
            }
        }
        links.merge(chosen, 1, Integer::sum);
        return chosen;
    }

    private synchronized void leave(Dispatcher loop) {
        links.merge(loop, -1, Integer::sum);
    }
}
