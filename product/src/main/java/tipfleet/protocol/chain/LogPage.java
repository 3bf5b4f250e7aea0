package tipfleet.protocol.chain;

/** The settled log goes to the archive in pages, which end at every multiple of {@link #ENTRIES}. */
public final class LogPage {
    public static final int ENTRIES = 64;

    private LogPage() {}

    /** Where the page of that entry begins. It is also how many entries of a log of that length are in whole pages. */
    public static long start(long sequence) {
        return sequence - sequence % ENTRIES;
    }

    /** The first entry that a chain remembers. Any before it must be read from the archive or a peer. */
    public static long firstRemembered(Chain chain) {
        return chain.settledCount() - chain.recentSettled().size();
    }
}
