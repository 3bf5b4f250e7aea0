package tipfleet.storage.catalog;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogStamp;
import tipfleet.protocol.chain.RewindPoint;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;

/**
 * Finds the archive's catalogs, best first, and passes over what a copying tool may have left there. It looks among those of format 1
 * only while format 2 has too few, so a fleet changes format just by publishing.
 */
final class CatalogListing {
    /** So many are read, in case the newest are damaged. Release 0.6.0 kept seven, and a listing must not run out of them. */
    static final int NEWEST = 6;

    private static final Comparator<StoredObject> BEST_FIRST = Comparator.comparingLong(
                    (StoredObject each) -> -settledCount(each))
            .thenComparing(each -> each.key().startsWith(CatalogFormat.ONE.prefix()))
            .thenComparing(StoredObject::key);

    /** A store's unsealed entries are far fewer than so many spans have. */
    private static final int MOST_EMPTY_SPANS = 64;

    private final ObjectStore archive;
    private final FleetStanding standing;
    private final boolean isForOneLook;

    /** Whether a listing has failed, as one does that has too few catalogs to end before the delete markers behind them. */
    private volatile boolean runsOut;

    /** @param isForOneLook for a tool, which unlike a replica has no next turn in which to list another way */
    CatalogListing(ObjectStore archive, FleetStanding standing, boolean isForOneLook) {
        this.isForOneLook = isForOneLook;
        this.archive = archive;
        this.standing = standing;
    }

    /** The newest few of this history, and any others among them. */
    List<StoredObject> newest(Duration timeout) throws IOException {
        return newest(NEWEST, timeout);
    }

    List<StoredObject> newest(int count, Duration timeout) throws IOException {
        List<StoredObject> listed =
                runsOut && standing.isLeased() ? bySpans(standing.chain().settledCount(), count, timeout) : null;
        if (listed == null) {
            try {
                listed = fromStart(count, timeout);
                runsOut = false;
            } catch (ArchiveAwayException e) {
                runsOut = true;
                listed = isForOneLook ? fromBest(count, timeout) : null;
                if (listed == null) {
                    throw e;
                }
            }
        } else if (own(listed).size() > count) {
            runsOut = false;
        }
        listed.addAll(sinceRewind(own(listed), timeout));
        return bestFirst(listed);
    }

    /** A listing of one key ends at the second catalog, and so tells a reader with an old chain where to begin. Null if it finds none. */
    private @Nullable List<StoredObject> fromBest(int count, Duration timeout) throws IOException {
        for (CatalogFormat format : CatalogFormat.values()) {
            List<StoredObject> best = archive.list(format.prefix(), null, 1, timeout);
            if (!best.isEmpty()) {
                return CatalogFormat.isCatalog(best.getFirst().key())
                        ? bySpans(settledCount(best.getFirst()), count, timeout)
                        : null;
            }
        }
        return null;
    }

    /**
     * Goes down from that many entries, above which no catalog may count. It stops at the first empty span behind a catalog that is not beyond the chain. Null if
     * it gives up before it has found one.
     */
    private @Nullable List<StoredObject> bySpans(long settledCount, int count, Duration timeout) throws IOException {
        List<StoredObject> listed = new ArrayList<>();
        long known =
                standing.chain().tip() == null ? settledCount : standing.chain().settledCount();
        long top = settledCount / CatalogFormat.SPAN_ENTRIES;
        for (long span = top; span >= 0 && own(listed).size() <= count; span--) {
            boolean isEmpty = !listed.addAll(span(span * CatalogFormat.SPAN_ENTRIES, timeout));
            if (isEmpty
                    && own(listed).stream()
                            .anyMatch(each -> settledCount(each) / CatalogFormat.SPAN_ENTRIES
                                    <= known / CatalogFormat.SPAN_ENTRIES)) {
                break;
            } else if (isEmpty && top - span >= MOST_EMPTY_SPANS) {
                return null;
            }
        }
        return listed;
    }

    private List<StoredObject> span(long settledCount, Duration timeout) throws IOException {
        List<StoredObject> listed = new ArrayList<>();
        for (CatalogFormat format : CatalogFormat.values()) {
            listed.addAll(archive.listAll(format.spanPrefix(settledCount), timeout));
        }
        return listed;
    }

    private List<StoredObject> fromStart(int count, Duration timeout) throws IOException {
        List<StoredObject> listed = new ArrayList<>();
        int wanted = count;
        for (CatalogFormat format : CatalogFormat.values()) {
            String after = null;
            for (boolean more = true; more && wanted > 0; ) {
                List<StoredObject> page = archive.list(format.prefix(), after, wanted, timeout);
                listed.addAll(page);
                more = page.size() == wanted;
                after = more ? page.getLast().key() : null;
                wanted -= own(page).size();
            }
        }
        return listed;
    }

    /** Catalogs that a rewind has cut list before the first ones after it. Listing by spans finds those without running past the last key. */
    private List<StoredObject> sinceRewind(List<StoredObject> found, Duration timeout) throws IOException {
        List<StoredObject> more = new ArrayList<>();
        if (found.size() >= NEWEST) {
            LogStamp worst = CatalogFormat.stamp(found.getLast().key());
            RewindPoint rewind = worst.cutBy(standing.chain());
            for (long span = worst.settledCount() / CatalogFormat.SPAN_ENTRIES;
                    rewind != null && span >= rewind.settledCount() / CatalogFormat.SPAN_ENTRIES;
                    span--) {
                more.addAll(archive.listAll(CatalogFormat.TWO.spanPrefix(span * CatalogFormat.SPAN_ENTRIES), timeout));
            }
        }
        return more;
    }

    /**
     * All but those that a long gap parts from the rest. In a versioned bucket the delete markers of all earlier catalogs follow the last
     * one, so this lists a span of keys at a time, and stops at the first empty span.
     */
    List<StoredObject> all(Duration timeout) throws IOException {
        List<StoredObject> all = new ArrayList<>(newest(timeout));
        if (own(all).size() < NEWEST) {
            return all;
        }
        int before = 0;
        for (long count = settledCount(all.getLast());
                count >= 0 && all.size() > before;
                count -= CatalogFormat.SPAN_ENTRIES) {
            before = all.size();
            all.addAll(span(count, timeout));
        }
        return bestFirst(all);
    }

    /** Those of this history, best first. One that a rewind has cut ranks by what is left of it, below any that was published since. */
    List<StoredObject> own(List<StoredObject> listed) {
        Chain present = standing.chain();
        Function<StoredObject, LogStamp> kept =
                each -> CatalogFormat.stamp(each.key()).keptBy(present);
        return listed.stream()
                .filter(each ->
                        CatalogFormat.isCatalog(each.key()) && kept.apply(each).isOf(present))
                .sorted(Comparator.comparing(
                        kept,
                        Comparator.comparingLong(LogStamp::settledCount)
                                .thenComparingInt(stamp -> stamp.branch(present))
                                .reversed()))
                .toList();
    }

    private static List<StoredObject> bestFirst(List<StoredObject> listed) {
        Set<StoredObject> distinct = new TreeSet<>(BEST_FIRST);
        listed.stream().filter(each -> CatalogFormat.isCatalog(each.key())).forEach(distinct::add);
        return List.copyOf(distinct);
    }

    private static long settledCount(StoredObject catalog) {
        return CatalogFormat.stamp(catalog.key()).settledCount();
    }
}
