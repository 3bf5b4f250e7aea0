package tipfleet.storage.run;

/**
 * A run in a {@link Catalog}, or one that is planned.
 *
 * @param level 0 for a run that was cut from blocks, and one more than its inputs' for a merged one
 * @param bytes the size of all its parts; an estimate while it is planned
 */
public record SizedRun(SortedRun run, int level, long bytes) {

    public long partBytes() {
        return bytes >> run.partBits();
    }

    /** Whether its size shows that it has no entry, as is usual for the logs of a ledger that has none. Ask only a catalog's runs. */
    public boolean isEmpty() {
        return run.format().isFiltered() && bytes == (long) PartLayout.EMPTY_PART_BYTES * run.partCount();
    }

    public SizedRun withBytes(long measured) {
        return new SizedRun(run, level, measured);
    }
}
