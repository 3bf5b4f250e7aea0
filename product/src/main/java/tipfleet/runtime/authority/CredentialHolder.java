package tipfleet.runtime.authority;

import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.CredentialRole;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.os.SetupException;

/**
 * Whom one credentials folder is for.
 *
 * @param name the folder's name
 * @param host the name or address by which it is reached; null for a group of any size, such as all replicas
 */
public record CredentialHolder(
        String name, CredentialRole role, @Nullable String host) {
    public CredentialHolder {
        if (!Hosts.isValid(name) || (host != null && !Hosts.isValid(host))) {
            throw new SetupException("'" + (Hosts.isValid(name) ? host : name) + "' is not a name or an IP address");
        }
        if (host == null
                && (role == CredentialRole.COORDINATOR || role == CredentialRole.FEED || role == CredentialRole.ANY)) {
            throw new SetupException("credentials for the role " + role + " need a host");
        }
    }
}
