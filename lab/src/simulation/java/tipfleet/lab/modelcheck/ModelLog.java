package tipfleet.lab.modelcheck;

/**
 * A log, a record or a replica's chain: a position, and the state there. A tip is the set of blocks in its history, one bit
 * for each, and its epoch is their number.
 *
 * @param started the tip that is served, or 0 while a new generation has started none
 * @param recorded whether the archive had the started tip's record in time
 */
record ModelLog(int generation, int term, int index, int chosen, int started, boolean recorded) {
    static final ModelLog EMPTY = new ModelLog(0, 0, 0, 0, 0, false);
    static final ModelLog FIRST = new ModelLog(1, 1, 0, 1, 1, true);

    int position() {
        return generation << 16 | term << 8 | index;
    }

    ModelLog then(int chosen, int started, boolean recorded) {
        return new ModelLog(generation, term, index + 1, chosen, started, recorded);
    }

    /**
     * A replica's chain has a term but no index. Within one term it is compared by how far it goes, and it never
     * raises the position by more than its term.
     */
    ModelLog withChain(ModelLog chain) {
        int later = Integer.compare(chain.position() >> 8, position() >> 8);
        if (later > 0) {
            return new ModelLog(chain.generation, chain.term, 0, chain.chosen, chain.started, chain.recorded);
        }
        boolean further = later == 0 && Integer.bitCount(chain.chosen) > Integer.bitCount(chosen);
        return further ? new ModelLog(generation, term, index, chain.chosen, chain.started, chain.recorded) : this;
    }

    long bits() {
        return (long) position() << 17 | chosen << 9 | started << 1 | (recorded ? 1 : 0);
    }
}
