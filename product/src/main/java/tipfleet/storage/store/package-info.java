/**
 * A replica's disk: block files, the settled log, and a RocksDB base that indexes the settled blocks. A snapshot is a
 * chain of unsettled block files over the base, so a fork costs nothing and snapshots survive restarts.
 */
package tipfleet.storage.store;
