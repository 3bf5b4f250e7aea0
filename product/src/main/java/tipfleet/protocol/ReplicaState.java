package tipfleet.protocol;

import java.util.Locale;

/** Where a replica stands in the fleet. */
public enum ReplicaState {
    /** It holds the tip and answers queries, and the tip waits for it. */
    SERVING,
    /** It was too slow, or is drained. It refuses queries and keeps importing. */
    BENCHED,
    /** It does not hold the tip yet, and holds nothing back. */
    CATCHING_UP,
    /** It is silent, or has left. */
    GONE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
