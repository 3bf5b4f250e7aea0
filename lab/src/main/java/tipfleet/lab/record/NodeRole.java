package tipfleet.lab.record;

import java.util.Arrays;
import java.util.Locale;

/** What a node in a fault log is. Its name begins with its role, as in {@code replica-7}. */
public enum NodeRole {
    REPLICA,
    COORDINATOR,
    FEED,
    GATEWAY,
    ARCHIVE,
    /** Whoever publishes blocks. */
    LEDGER;

    /** Whether clients ask it. */
    public boolean isFront() {
        return this == REPLICA || this == GATEWAY;
    }

    public static NodeRole of(String node) {
        return Arrays.stream(values())
                .filter(role -> node.startsWith(role.name().toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "the name '%s' must begin with replica, coordinator, feed, gateway, archive or ledger"
                                .formatted(node)));
    }
}
