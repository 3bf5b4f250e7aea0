package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import tipfleet.serving.answer.Backend;

/** Brings together the watchers of one event loop that stand at the same place. The loop owns it. */
final class Crowds {
    final Backend backend;
    final EventLoop loop;

    /** The crowds that may be joined. One that has named its accounts to a replica may not, until it has dealt out the answer. */
    private final Map<Watch.Place, Crowd> open = new HashMap<>();

    Crowds(Backend backend, EventLoop loop) {
        this.backend = backend;
        this.loop = loop;
    }

    void answer(Watch watch, Watch.Request request) {
        Crowd crowd = watch.crowd;
        if (crowd == null) {
            crowd = watch.place.lane() == Watch.Lane.ALONE
                    ? new Crowd(this, watch.place)
                    : open.computeIfAbsent(watch.place, place -> new Crowd(this, place));
            crowd.add(watch);
        }
        crowd.answer(watch, request);
    }

    /** Lets others join the crowd. If another stands at its place, the smaller joins the larger. */
    void open(Watch.Place place, Crowd crowd) {
        Crowd other = open.put(place, crowd);
        if (other != null && other.size() > crowd.size()) {
            open.put(place, other);
            crowd.join(other);
        } else if (other != null && !other.equals(crowd)) {
            other.join(crowd);
        }
    }

    void close(Watch.Place place, Crowd crowd) {
        open.remove(place, crowd);
    }
}
