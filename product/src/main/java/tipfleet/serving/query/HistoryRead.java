package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Address;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.ethereum.TransferRules;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.store.NotIndexedException;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/**
 * A page of the transactions that name an account. Block files and {@code HISTORY} know only published parties. The transactions that name it
 * just in a log or as a new contract are found among those that {@code EVENTS} has under its transfers.
 */
public record HistoryRead(Address address, Paging paging) implements PageRead<StoredTransaction> {
    private static final Comparator<StoredTransaction> OLDEST_FIRST = Comparator.comparingLong(
                    (StoredTransaction stored) -> stored.block().height())
            .thenComparingInt(StoredTransaction::index);

    @Override
    public Lookup<Page<StoredTransaction>> page(ChainView chain) {
        return Lookup.of(read(chain, chain.hasLevel(FeatureLevel.TWO)));
    }

    /** The page that the list would have if only published fields named accounts. */
    public Page<StoredTransaction> published(ChainView chain) {
        return read(chain, false);
    }

    private Page<StoredTransaction> read(ChainView chain, boolean withDerived) {
        ScanRange range = paging.range(chain);
        PageBuilder<StoredTransaction> page = PageBuilder.ofTransactions(paging.limit());
        if (!range.isEmpty()) {
            List<StoredTransaction> found;
            try {
                found = onePage(wantsMore -> chain.snapshot().history(address, range, wantsMore));
            } catch (NotCoveredException stop) {
                if (withDerived && !range.ascending() && QueryReads.lacksEntriesOf(Indexes.HISTORY)) {
                    lookAheadInDerived(chain, range);
                }
                throw stop;
            }
            if (withDerived && found.addAll(derived(chain, range, found))) {
                found.sort(range.ascending() ? OLDEST_FIRST : OLDEST_FIRST.reversed());
            }
            boolean _ = page.offerAll(found);
        }
        return page.build(paging::at, chain.historyFrom(paging.heights()));
    }

    /** The derived list will be read as far down as the published one, so its needs go in the same rounds. */
    private void lookAheadInDerived(ChainView chain, ScanRange range) {
        try {
            var _ = derived(chain, range, List.of());
        } catch (NotIndexedException _) {
            // The page may end above the heights that the index lacks.
        }
    }

    /** What a page would take from that source, with the item that it would turn away. */
    private List<StoredTransaction> onePage(Consumer<Predicate<StoredTransaction>> source) {
        PageBuilder<StoredTransaction> page = PageBuilder.ofTransactions(paging.limit());
        List<StoredTransaction> offered = new ArrayList<>();
        source.accept(stored -> offered.add(stored) && page.offer(stored));
        return offered;
    }

    /** The transactions that belong among those, of which the account is a {@linkplain TransferRules#derivedParties derived party}. */
    private List<StoredTransaction> derived(ChainView chain, ScanRange range, List<StoredTransaction> published) {
        StoredTransaction end =
                PageBuilder.ofTransactions(paging.limit()).offerAll(published) ? null : published.getLast();
        long endHeight = end == null ? -1 : end.block().height();
        ScanRange reached = end == null
                ? range
                : range.ascending() ? range.within(0, endHeight) : range.within(endHeight, range.top());

        EventSearch search = new EventSearch(
                chain,
                List.of(EventKey.transfers(address)),
                reached,
                (_, rest) -> chain.snapshot().derivedMentions(address, rest),
                (indexes, height) -> {
                    for (StoredTransaction known : published) {
                        if (known.block().height() == height) {
                            indexes.clear(known.index());
                        }
                    }
                    if (end != null && height == endHeight) {
                        indexes.clear(
                                range.ascending() ? end.index() : 0,
                                range.ascending() ? Integer.MAX_VALUE : end.index());
                    }
                });
        return onePage(wantsMore -> search.run(
                stored -> !TransferRules.isDerivedParty(address, stored.transaction()) || wantsMore.test(stored)));
    }

    @Override
    public String label() {
        return "history";
    }

    @Override
    public ReadKey key() {
        return new ReadKey.OfAccount(address);
    }

    @Override
    public void prefetch(Snapshot snapshot, Prefetcher ahead) {
        if (paging.cursor() == null && !paging.ascending()) {
            snapshot.prefetchHistory(address, ahead);
        }
    }
}
