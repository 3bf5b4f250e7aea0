package tipfleet.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * What a rewind keeps of the settled log. The chain may have forgotten that part, so a feed reads it from the archive.
 *
 * @param recent the last entries that are kept, for the chain to remember
 * @param firstRemoved the first final block that is not kept, if there is one
 */
public record LogCut(
        long count,
        List<Settled> recent,
        @Nullable LogHash hash,
        @Nullable Hash firstRemoved) {
    /** A chain remembers at least this many, which always includes the start of the last page. */
    public static final int REMEMBERED = Chain.RECENT_SETTLED;

    public LogCut {
        recent = List.copyOf(recent);
    }

    /** For a chain whose log ends with {@code kept} and then {@code removed}. */
    public static LogCut of(Chain chain, List<Settled> kept, List<Settled> removed) {
        LogHash whole = chain.logHash();
        Hash firstRemoved = removed.stream()
                .filter(entry -> !entry.abandoned())
                .map(entry -> entry.block().hash())
                .findFirst()
                .orElse(null);
        return new LogCut(
                chain.settledCount() - removed.size(), kept, whole == null ? null : whole.minus(removed), firstRemoved);
    }
}
