package tipfleet.storage.needs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Head;
import tipfleet.storage.run.HeightBitmap;
import tipfleet.storage.run.RunFormat;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.Supply;

class NeedFramesTest {
    private static final Shards SHARDS = new Shards(1);
    private static final Search SEARCH =
            new Search(Indexes.HISTORY, RunKey.of(SHARDS, new Address(2, 3, -4)), ScanRange.up(3, 9, 20), 2);

    private final ByteBuf link = Unpooled.buffer();

    @Test
    void aRunThatARewindHasTruncatedArrivesTruncated() {
        var run = new SortedRun(Indexes.HISTORY, 0, 7, -5, 3, RunFormat.USUAL, new SortedRun.Truncation(31, 8));
        List<Need> needs = List.of(new Need.InRun(SEARCH, run, SHARDS, null));

        NeedFrames.writeNeeds(link, needs);

        assertThat(NeedFrames.readNeeds(link)).isEqualTo(needs);
    }

    @Test
    void aHeadsBitmapLeadsToTheSameHeights() {
        HeightBitmap older = HeightBitmap.of(1000, ByteBuffer.wrap(new byte[] {4, 0b101, 0, 1}));

        NeedFrames.writeSupplies(link, List.of(new Supply.BaseHead(new Head(List.of(), older), Supply.Extras.NONE)));

        HeightBitmap arrived = ((Supply.BaseHead) NeedFrames.readSupplies(link).getFirst())
                .head()
                .older();
        assertThat(List.of(1001L, 991L, 959L, 735L))
                .map(height -> arrived.nearest(height, false))
                .containsExactly(1000L, 975L, 751L, -1L);
    }

    @Test
    void suppliesThatDoNotFitTheirFrameAreDeclinedAndKeepTheirPlaces() {
        Supply large = new Supply.Content(Bytes.wrap(new byte[NeedFrames.LONGEST_SUPPLIES_BYTES * 2 / 3]));
        Supply small = new Supply.Content(Bytes.wrap(new byte[1]));

        NeedFrames.writeSupplies(link, List.of(large, large, small));

        assertThat(link.readableBytes()).isLessThanOrEqualTo(NeedFrames.LONGEST_SUPPLIES_BYTES);
        assertThat(NeedFrames.readSupplies(link).subList(1, 3)).containsExactly(Supply.Failure.DECLINED, small);
    }

    @Test
    void aRoundThatIsCutShortOrTooLongIsRefused() {
        NeedFrames.writeNeeds(
                link, Collections.nCopies(NeedSource.MOST_NEEDS + 1, new Need.AtOwners(SEARCH, false, null, null)));

        assertThatThrownBy(() -> NeedFrames.readNeeds(link.slice(0, 20))).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> NeedFrames.readNeeds(link)).hasMessage("too many needs");
    }
}
