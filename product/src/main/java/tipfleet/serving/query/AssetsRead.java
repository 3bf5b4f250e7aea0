package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.ScanRange;

/** A page of the tokens that an account has ever sent or received, by the height at which it first did, and then by address. */
public record AssetsRead(Address address, Paging paging) implements PageRead<Address> {
    /** A page needs all of them in memory, since only that tells a token's first appearance from a later one. */
    public static final int MOST_ASSETS = 100_000;

    /** Its index is its rank among all the account's tokens, which later blocks do not change. */
    private record Ranked(Address asset, long height, int index) {}

    @Override
    public Lookup<Page<Address>> page(ChainView chain) {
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
        PageBuilder<Ranked> builder = new PageBuilder<>(paging.limit(), _ -> 0);
        boolean _ = (paging.ascending() ? rising : rising.reversed())
                .stream()
                        .filter(each -> range.contains(each.height(), each.index()))
                        .allMatch(builder::offer);
        Page<Ranked> page = builder.build(
                last -> cursor(last, first, chain),
                first > chain.firstHeight() ? Long.valueOf(first) : chain.historyFrom());
        return Lookup.of(
                new Page<>(page.items().stream().map(Ranked::asset).toList(), page.next(), page.historyFrom()));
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
