package tipfleet.lab.record;

/** One item of a record. Its times are {@link RecordClock}'s. */
public sealed interface Entry permits Attempt, Publication {}
