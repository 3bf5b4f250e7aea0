package tipfleet.lab.record;

import java.util.Arrays;
import java.util.Locale;

/** What can be done to a node. Each lasts until the node is healed. */
public enum FaultKind {
    KILL,
    /** Killed, with its unsynced writes dropped. */
    POWER_LOSS,
    /** Asked to stop, by SIGTERM. */
    STOP,
    /** Ended with nobody asking it to. */
    CRASH,
    PAUSE,
    /** The nodes form one side, and the other nodes the other. Clients reach both. */
    PARTITION,
    /** A partition that loses only what this side sends. */
    MUTE,
    /** A partition that loses only what this side is sent. */
    DEAF,
    /** A partition with the clients on the other side. */
    ISOLATE,
    DELAY,
    /** A tenth of the packets between these nodes and the others are lost, each way. */
    LOSSY,
    /** Renews its lease but imports nothing. */
    STALL,
    /** Killed, to come back with an empty disk. */
    WIPE,
    /** Killed, to come back with an earlier copy of its disk. */
    OLD_DISK,
    /** Killed, to come back with bytes changed in its files. */
    DAMAGE,
    FULL_DISK,
    /** No read or write of its disk returns. */
    HUNG_DISK,
    /** The ledger has had a deep fork, and the fleet may refuse while it rewinds. */
    REWIND,
    /** Its wall clock jumps. That impairs nothing, and lasts until the clock is known to be right, whatever is healed. */
    CLOCK_STEP;

    public static FaultKind parse(String word) {
        return Arrays.stream(values())
                .filter(kind -> kind.toString().equals(word))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "'%s' is no kind of fault; the kinds are %s".formatted(word, Arrays.toString(values()))));
    }

    /** Whether healing means starting the process again. */
    public boolean endsProcess() {
        return this == KILL || this == POWER_LOSS || this == STOP || this == CRASH || losesData();
    }

    public boolean losesData() {
        return this == WIPE || this == OLD_DISK || this == DAMAGE;
    }

    /** Whether the node certainly does nothing from the fault's start. One that is asked to stop works on a while. */
    public boolean halts() {
        return this == PAUSE || (endsProcess() && this != STOP);
    }

    /** Whether no exchange crosses between these nodes and the others. */
    public boolean separates() {
        return this == PARTITION || this == MUTE || this == DEAF || this == ISOLATE;
    }

    /** Whether the node may go on renewing its lease while it imports nothing. */
    public boolean stopsImports() {
        return this == STALL || this == HUNG_DISK;
    }

    /** Whether the node is out of the fleet: dead, leaving, paused or cut off. */
    public boolean removes() {
        return halts() || separates() || this == STOP;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
