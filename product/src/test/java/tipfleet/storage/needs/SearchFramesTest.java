package tipfleet.storage.needs;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.PairIndex;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;

class SearchFramesTest {
    private static final Address ACCOUNT = new Address(2, 3, -4);
    private static final Search OF_A_PAIR = new Search(
            PairIndex.PAIRS,
            new RunKey(7, PairIndex.key(ACCOUNT, new Address(5, 6, 7))),
            ScanRange.up(3, 9, 20).after(4, 2));

    @Test
    void aSearchThatRelease080KnowsKeepsItsBytes() {
        Search search = new Search(Indexes.HISTORY, new RunKey(1, Bytes.wrap(ACCOUNT.toBytes())), 9, 8, 7, 6);

        ByteBuf expected = Unpooled.buffer().writeByte(3).writeLong(1);
        expected.writeLong(2).writeLong(3).writeLong(-4).writeLong(0);
        assertThat(frame(search))
                .isEqualTo(expected.writeLong(9).writeInt(8).writeLong(7).writeInt(6));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aLongKeyARisingRangeAndABranchArrive(int branch) {
        Search sent = OF_A_PAIR.on(branch);

        assertThat(SearchFrames.readSearch(frame(sent), Indexes.STANDARD.with(PairIndex.PAIRS)))
                .isEqualTo(sent);
    }

    @Test
    void aSearchOfAnIndexThatThisReleaseLacksKeepsItsRange() {
        Search heard = SearchFrames.readSearch(frame(OF_A_PAIR), Indexes.STANDARD);

        assertThat(heard.kind().isKnown()).isFalse();
        assertThat(heard.range()).isEqualTo(OF_A_PAIR.range());
    }

    private static ByteBuf frame(Search search) {
        ByteBuf out = Unpooled.buffer();
        SearchFrames.write(out, search);
        return out;
    }
}
