package tipfleet.protocol.poll;

/**
 * Whose clock a reading comes from. Readings compare only within one process. Processes on one machine share a clock, so
 * neither can check the other's.
 */
public record ClockId(long machine, long process) {
    public static final ClockId UNKNOWN = new ClockId(0, 0);
}
