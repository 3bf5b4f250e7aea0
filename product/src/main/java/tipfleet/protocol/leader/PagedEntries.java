package tipfleet.protocol.leader;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.LogPage;

/** How much of the settled log this leader knows to be in the archive's pages. The chain may forget only those entries. */
final class PagedEntries {
    /** The log's length when each unwritten record was asked for. The tip stops before there are many. */
    private final NavigableMap<Long, Long> lengthByRecord = new TreeMap<>();

    private long count;

    long count() {
        return count;
    }

    void recordAsked(long number, Chain chain) {
        lengthByRecord.put(number, chain.settledCount());
    }

    /** A record counts as written only together with the pages that it completes. */
    void recordWritten(long number) {
        Map<Long, Long> written = lengthByRecord.headMap(number, true);
        written.values().forEach(length -> count = Math.max(count, LogPage.start(length)));
        written.clear();
    }

    /** False if the chain is full, so that the event would push out an entry which the archive may lack. */
    boolean allows(Chain chain, ChainEvent event) {
        return LogPage.firstRemembered(chain.apply(event)) <= Math.max(count, LogPage.firstRemembered(chain));
    }
}
