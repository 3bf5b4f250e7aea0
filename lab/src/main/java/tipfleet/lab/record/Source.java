package tipfleet.lab.record;

/**
 * The process that wrote a record.
 *
 * @param clock equal for records whose times compare exactly
 * @param clockErrorMicros how far its times may be from the true time, either way
 */
public record Source(String host, String clock, long clockErrorMicros) {}
