/**
 * Spreads block files between nodes. Each replica pulls verified chunks from a few sources and offers them onwards as
 * they arrive, so the feed's work does not grow with the fleet.
 */
package tipfleet.storage.relay;
