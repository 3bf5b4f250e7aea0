package tipfleet.runtime.control;

import java.util.Locale;

/** What a node does. Its text is the name of its command, and its {@code role} in fleet.json. */
public enum Role {
    COORDINATOR,
    FEED,
    REPLICA,
    GATEWAY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
