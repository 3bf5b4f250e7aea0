package tipfleet.storage.blockfile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;

class ChainFiltersTest {
    private static final Hash PARENT = new Hash(1, 2, 3, 4);
    private static final int LARGE = 9_000;

    /** Its filter has more words than the table has rows. */
    private static final int HUGE = 140_000;

    private final RandomBlocks blocks = new RandomBlocks(1, 150_000, 150_000);
    private final FilterTable table = new FilterTable();

    @Test
    void aChainNamesEveryBlockWhoseOwnFilterPassesAKeyWithOrWithoutAColumn() throws IOException {
        List<BlockIndex> kinds = List.of(index(LARGE), index(100), index(HUGE), index(LARGE));
        List<BlockIndex> chain =
                IntStream.range(0, 37).mapToObj(i -> kinds.get(i % 4)).toList();
        List<FilterTable.Column> columns = chain.stream().map(table::add).toList();
        assertThat(columns.get(0)).isNotNull();
        assertThat(columns.get(1)).isNull();

        assertPassesAll(
                chain,
                columns,
                BlockIndex::transactionKeys,
                blocks.transactionHashes.stream().map(Key::of));
        assertPassesAll(
                chain,
                columns,
                BlockIndex::historyKeys,
                blocks.addresses.stream().map(Key::of));
    }

    @Test
    void aFullTableGivesAClosedColumnToTheNextBlockWithNoneOfItsOldKeys() throws IOException {
        BlockIndex old = index(LARGE);
        BlockIndex next = index(LARGE);
        List<FilterTable.Column> columns = new ArrayList<>();
        for (int i = 0; i < FilterTable.COLUMNS; i++) {
            columns.add(table.add(old));
        }
        assertThat(columns).doesNotContainNull();
        assertThat(table.add(next)).isNull();

        columns.get(40).close();
        List<FilterTable.Column> reused = List.of(table.add(next), columns.get(41));

        List<BlockIndex> chain = List.of(next, old);
        assertPassesAll(
                chain,
                reused,
                BlockIndex::transactionKeys,
                blocks.transactionHashes.stream().map(Key::of));
        ChainFilters filters = new ChainFilters(chain, reused, BlockIndex::transactionKeys);
        assertThat(blocks.transactionHashes.stream()
                        .filter(hash -> filters.candidates(Key.of(hash), 0, 1).hasNext())
                        .count())
                .isBetween((long) LARGE, LARGE * 3L / 2);
    }

    @Test
    void aBlockOfFormatOneGetsNoColumnSinceItsHistoriesHaveAFilterOfTheirOwn() throws IOException {
        assertThat(table.add(index(EncodedBlock.inFormat1(blocks.block(1, PARENT, LARGE)))))
                .isNull();
    }

    private static void assertPassesAll(
            List<BlockIndex> chain,
            List<FilterTable.Column> columns,
            Function<BlockIndex, KeyIndex> kind,
            Stream<Key> keys) {
        ChainFilters filters = new ChainFilters(chain, columns, kind);
        assertThat(keys.filter(key -> {
                    BitSet named = new BitSet();
                    for (var places = filters.candidates(key, 0, chain.size()); places.hasNext(); ) {
                        named.set(places.next());
                    }
                    return IntStream.range(0, chain.size())
                            .anyMatch(place -> !named.get(place)
                                    && kind.apply(chain.get(place)).filter().mayContain(key.fingerprint()));
                }))
                .isEmpty();
    }

    private BlockIndex index(int transactions) throws IOException {
        Block block = blocks.block(1, PARENT, transactions);
        return index(EncodedBlock.of(block));
    }

    private static BlockIndex index(EncodedBlock file) throws IOException {
        return new BlockFile(file.info(), (position, into) -> file.bytes().get((int) position, into)).loadIndex();
    }
}
