package tipfleet.storage.index;

/** Takes the entries of one block for one index. It copies the bytes, and a key is as long as its index says. */
public interface EntrySink {
    int LONGEST_VALUE_BYTES = 2048;

    /** It drops the entries of all other slots. */
    default SlotFilter slots() {
        return SlotFilter.ALL;
    }

    /** False if entries of that key would be dropped, so that they need not be made. Bytes may follow the key. */
    default boolean wants(byte[] key) {
        return true;
    }

    /** Adds an entry whose value has at most {@link #LONGEST_VALUE_BYTES}. Its index must not be negative. */
    void add(byte[] key, int keyAt, int index, byte[] value, int valueAt, int valueLength);

    /**
     * Files a transaction under a key, with its own index. The value is a pointer, or the whole transaction.
     *
     * @param copies under how many keys the index files it. One whose copies would be large stays a pointer
     */
    void addTransaction(byte[] key, int keyAt, ScannedTransaction transaction, int copies);

    /** Throws unless {@link #add} may be given these. */
    static void check(int index, int valueLength) {
        if (index < 0 || valueLength > LONGEST_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "an entry cannot have the index " + index + " and " + valueLength + " bytes");
        }
    }
}
