/** A replica's window of recent block files, the snapshots over it, and its handing of settled blocks to history. */
package tipfleet.storage.store;
