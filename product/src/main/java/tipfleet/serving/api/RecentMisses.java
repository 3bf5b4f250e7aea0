package tipfleet.serving.api;

/** Remembers the hash codes of the keys that a cache has lately missed. Most keys never come again, and are not worth keeping. One thread owns it. */
public final class RecentMisses {
    private static final int REMEMBERED = 65_536;

    private final int[] hashes = new int[REMEMBERED];

    /** Notes a miss, and says whether that key has probably been missed before. */
    public boolean isRepeat(Object key) {
        int hash = key.hashCode();
        int slot = Math.floorMod(hash, hashes.length);
        boolean repeat = hashes[slot] == hash;
        hashes[slot] = hash;
        return repeat;
    }
}
