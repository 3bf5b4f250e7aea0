package tipfleet.query;

/** The status and body that one query gets at one tip. */
@SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
record Answer(Status status, byte[] body) {}
