package tipfleet.storage.relay;

/** Why a block is wanted, in order of priority. */
enum Urgency {
    /** The tip may be waiting for it. */
    LIVE,
    /** It is history, for a replica that holds nothing back. */
    CATCH_UP
}
