package tipfleet.storage.blockfile;

/** The 64-bit finalizer of MurmurHash3. Part of the file format: filters and checksums depend on it. */
final class Murmur {
    private Murmur() {}

    /** Folds one word into a running value. Each input bit flips each output bit about half the time. */
    static long fold(long state, long word) {
        long mixed = state ^ word;
        mixed = (mixed ^ (mixed >>> 33)) * 0xFF51AFD7ED558CCDL;
        mixed = (mixed ^ (mixed >>> 33)) * 0xC4CEB9FE1A85EC53L;
        return mixed ^ (mixed >>> 33);
    }
}
