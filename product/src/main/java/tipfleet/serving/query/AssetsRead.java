package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.ethereum.TransferKind;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.OverlappedReads;

/**
 * A page of the tokens that an account has ever sent or received, by the height at which it first did, and then by address.
 *
 * @param kinds whether to read each one's first transfer, for its kind
 */
public record AssetsRead(Address address, Paging paging, boolean kinds) implements PageRead<AssetsRead.Asset> {
    /** A page needs all of them in memory, since only that tells a token's first appearance from a later one. */
    public static final int MOST_ASSETS = 100_000;

    /** Each kind takes a search, and in a page of holdings each token takes three calls. */
    private static final int MOST_WITH_KINDS = 100;

    private static final int USUAL_SEARCH_BYTES = 512 << 10;

    /** A token. Its kind is null unless it was asked for. */
    public record Asset(Address address, @Nullable TransferKind kind) {}

    /** Its index is its rank among all the account's tokens, which later blocks do not change. */
    private record Ranked(Address asset, long height, int index) {}

    @Override
    public Lookup<Page<Asset>> page(ChainView chain) {
        long first = firstHeight(chain);
        if (first < chain.firstHeight()) {
            return Lookup.absent(Absence.CURSOR_ABANDONED);
        }
        Map<Address, Long> firstHeights = new TreeMap<>();
        ScanRange all = ScanRange.down(chain.tip().height(), first, Integer.MAX_VALUE);
        chain.snapshot().scan(Indexes.ASSETS, Bytes.wrap(address.toBytes()), all, entry -> {
            firstHeights.merge(Address.of(entry.value().array()), entry.height(), Math::min);
            return firstHeights.size() <= MOST_ASSETS;
        });
        if (firstHeights.size() > MOST_ASSETS) {
            return Lookup.absent(Absence.TOO_MANY_ASSETS);
        }
        List<Ranked> rising = new ArrayList<>();
        firstHeights.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .forEachOrdered(each -> rising.add(new Ranked(each.getKey(), each.getValue(), rising.size())));

        ScanRange range = paging.range(chain);
        PageBuilder<Ranked> builder =
                new PageBuilder<>(kinds ? Math.min(paging.limit(), MOST_WITH_KINDS) : paging.limit(), _ -> 0);
        boolean _ = (paging.ascending() ? rising : rising.reversed())
                .stream()
                        .filter(each -> range.contains(each.height(), each.index()))
                        .allMatch(builder::offer);
        Page<Ranked> page = builder.build(
                last -> cursor(last, first, chain),
                first > chain.firstHeight() ? Long.valueOf(first) : chain.historyFrom());
        Map<Address, TransferKind> found = kinds ? kindsOf(page.items(), chain) : Map.of();
        List<Asset> items = page.items().stream()
                .map(each -> new Asset(each.asset(), found.get(each.asset())))
                .toList();
        return Lookup.of(new Page<>(items, page.next(), page.historyFrom()));
    }

    /** One search serves all the tokens of a height, since one large transaction may have brought them all. */
    private Map<Address, TransferKind> kindsOf(List<Ranked> tokens, ChainView chain) {
        List<List<Ranked>> byHeight = List.copyOf(
                tokens.stream().collect(Collectors.groupingBy(Ranked::height)).values());
        List<@Nullable Map<Address, TransferKind>> small =
                OverlappedReads.each(byHeight, USUAL_SEARCH_BYTES, some -> kindsAtOneHeight(some, chain));
        Map<Address, TransferKind> all = new HashMap<>();
        for (int i = 0; i < byHeight.size(); i++) {
            Map<Address, TransferKind> found = small.get(i);
            all.putAll(found != null ? found : kindsAtOneHeight(byHeight.get(i), chain));
        }
        return all;
    }

    /** Wrapping counts as a transfer of a plain token. */
    private Map<Address, TransferKind> kindsAtOneHeight(List<Ranked> tokens, ChainView chain) {
        long height = tokens.getFirst().height();
        Set<Address> lacking = tokens.stream().map(Ranked::asset).collect(Collectors.toCollection(HashSet::new));
        List<EventKey> keys = tokens.stream()
                .map(each -> EventKey.transfers(address, each.asset()))
                .toList();
        Map<Address, TransferKind> found = new HashMap<>();
        new EventSearch(chain, keys, ScanRange.up(height, height, tokens.size())).run(stored -> {
            new TransferPattern(address, null, null).forEachMatch(stored, (transfer, _) -> {
                if (lacking.remove(transfer.asset())) {
                    boolean plain = transfer.kind().family == TransferKind.Family.ERC20;
                    found.put(transfer.asset(), plain ? TransferKind.TOKEN : transfer.kind());
                }
            });
            return !lacking.isEmpty();
        });
        return found;
    }

    @Override
    public CostClass cost() {
        return kinds ? CostClass.SCAN : PageRead.super.cost();
    }

    /** An import moves tokens to lower heights, and so changes every rank. Later pages therefore keep to the first page's history. */
    private long firstHeight(ChainView chain) {
        Cursor cursor = paging.cursor();
        return cursor == null || cursor.position() == 0
                ? chain.firstHeight()
                : cursor.block().height() + 1 - cursor.position();
    }

    /** While an import is possible, its position counts the blocks of that history, up to its own. */
    private Cursor cursor(Ranked last, long first, ChainView chain) {
        long blocks = last.height() + 1 - first;
        boolean counts = first > 0 && blocks <= Integer.MAX_VALUE && chain.hasLevel(FeatureLevel.TWO);
        return new Cursor(
                paging.list(), BlockName.of(chain.header(last.height())), last.index(), counts ? (int) blocks : 0);
    }

    @Override
    public String label() {
        return "assets";
    }

    @Override
    public ReadKey key() {
        return new ReadKey.OfAccount(address);
    }
}
