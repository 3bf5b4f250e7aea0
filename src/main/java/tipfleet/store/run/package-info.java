/**
 * Immutable sorted runs of small keys and values, from which the store builds its base. A run is two files of 1 KiB
 * pages:
 *
 * <pre>
 * data    entries, in key order
 * index   segment | segment | ... | directory | trailer
 *         segment = index pages, their root page, and a filter of the names in the data pages below them
 * </pre>
 *
 * Only the directory is on the heap, at one record for about 4 MB of data. An absent name costs one 64-byte read of the
 * index file, and a present one three reads of it and one of the data. Every read is checked against a checksum.
 */
package tipfleet.store.run;
