package tipfleet.serving.gateway;

import java.util.Locale;

/** Where a query goes that may need old history, which only some replicas keep. journal/links.md compares the two. */
public enum Routing {
    /** To an owner of its key, which saves a hop between replicas. */
    KEY,

    /**
     * To any replica, which asks an owner if it has to. All of a tick's calls then share one packet, but a fifth of them
     * take a second hop. It is off because that hop sets the p99; try it where each gateway has hundreds of replicas.
     */
    ANY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
