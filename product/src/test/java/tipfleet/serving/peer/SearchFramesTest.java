package tipfleet.serving.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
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
import tipfleet.storage.search.Findings;

class SearchFramesTest {
    private static final Address ACCOUNT = new Address(2, 3, -4);
    private static final Search OF_A_PAIR = new Search(
            PairIndex.PAIRS,
            new RunKey(7, PairIndex.key(ACCOUNT, new Address(5, 6, 7))),
            ScanRange.up(3, 9, 20).after(4, 2));

    @Test
    void aSearchThatRelease060KnowsKeepsItsBytes() {
        Search search = new Search(Indexes.HISTORY, new RunKey(1, Bytes.wrap(ACCOUNT.toBytes())), 9, 8, 7, 6);

        ByteBuf expected = Unpooled.buffer().writeInt(65).writeByte(3).writeLong(1);
        expected.writeLong(2).writeLong(3).writeLong(-4).writeLong(0);
        assertThat(frame(search))
                .isEqualTo(expected.writeLong(9).writeInt(8).writeLong(7).writeInt(6));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aLongKeyARisingRangeAndABranchArrive(int branch) {
        List<Search> heard = new ArrayList<>();

        SearchFrames.answer(
                frame(OF_A_PAIR.on(branch)).skipBytes(Integer.BYTES),
                Indexes.STANDARD.with(PairIndex.PAIRS),
                search -> {
                    heard.add(search);
                    return Findings.none(search);
                });

        assertThat(heard).containsExactly(OF_A_PAIR.on(branch));
    }

    @Test
    void aPeerThatLacksTheIndexHasSearchedNothing() {
        Findings found = SearchFrames.answer(
                frame(OF_A_PAIR).skipBytes(Integer.BYTES), Indexes.STANDARD, _ -> new Findings(List.of(), -1));

        assertThat(found.rest(OF_A_PAIR)).isEqualTo(OF_A_PAIR);
        assertThat(found.complete(OF_A_PAIR)).isFalse();
    }

    private static ByteBuf frame(Search search) {
        ByteBuf sent = SearchFrames.encode(search, UnpooledByteBufAllocator.DEFAULT);
        try {
            return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(sent));
        } finally {
            sent.release();
        }
    }
}
