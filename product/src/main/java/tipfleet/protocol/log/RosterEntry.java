package tipfleet.protocol.log;

import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;

/** What the log knows of a replica. Only one logged as serving is given a longer lease. */
public record RosterEntry(String id, long incarnation, ReadMode readMode, ReplicaState state) {}
