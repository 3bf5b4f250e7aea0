package tipfleet.protocol.roster;

import java.util.List;

/**
 * Brings a copy of the roster up to date.
 *
 * @param fromVersion 0 for a whole roster, which replaces any copy
 * @param changes the present entry of each replica that has changed since then
 * @param rewinding whether a rewind is under way, which only gateways are told this way
 */
public record RosterUpdate(long fromVersion, long toVersion, List<RosterEntry> changes, boolean rewinding) {
    public RosterUpdate(long fromVersion, long toVersion, List<RosterEntry> changes) {
        this(fromVersion, toVersion, changes, false);
    }
}
