/** Runs: immutable sorted files of settled history, and how they are named, cut, merged and read. */
package tipfleet.storage.run;
