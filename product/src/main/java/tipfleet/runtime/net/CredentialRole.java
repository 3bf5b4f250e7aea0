package tipfleet.runtime.net;

import java.util.Locale;
import java.util.Set;

/** What the holder of a certificate or token may be. Each service and route names the roles that may use it. */
public enum CredentialRole {
    COORDINATOR,
    FEED,
    REPLICA,
    GATEWAY,
    PUBLISHER,
    OPERATOR,
    /** Reads the fleet's status, and changes nothing. */
    MONITOR,
    /** Every role at once: a fleet on loopback, a certificate of 0.4.0, or one from {@code init --hosts}. */
    ANY;

    public static CredentialRole parse(String text) {
        return valueOf(text.toUpperCase(Locale.ROOT));
    }

    public boolean isAmong(Set<CredentialRole> roles) {
        return this == ANY || roles.contains(this);
    }

    /** Nodes link to each other, and so hold the cluster's secret. The other roles hold a bearer token. */
    public boolean isNode() {
        return isAmong(Set.of(COORDINATOR, FEED, REPLICA, GATEWAY));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
