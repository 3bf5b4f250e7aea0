package tipfleet.storage.blockfile;

/** What a block's index has for one kind of key, as {@link ChainFilters} needs it. */
public sealed interface KeyIndex permits HashIndex, Table {
    /** It passes every key that the index has. */
    BloomFilter filter();

    /** Follows the look-up of a key that has passed the filter. */
    void prefetch(Key key, Prefetcher ahead);
}
