package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.LocalPart;

class CompactionFilterTest {
    private static final Shards SHARDS = Shards.ofFleet("a fleet");
    private static final int TOKENS = 600_000;

    @Test
    void aMergeWritesOneAccountsTokensAsItGoesAndKeepsTheFirstHeightOfEach(@TempDir Path folder) throws IOException {
        Part part = new Part(new SortedRun(Indexes.ASSETS, 0, 2 * TOKENS, 7, 0), 0);
        RunCursor eachTokenTwice = new RunCursor() {
            @Override
            boolean next() {
                ByteBuffer.wrap(bytes).putInt(valueAt, (int) (--height / 2));
                return height >= 0;
            }
        };
        eachTokenTwice.bytes = new byte[2 * Address.BYTES];
        eachTokenTwice.readKey(0, Indexes.ASSETS, SHARDS);
        eachTokenTwice.valueAt = Address.BYTES;
        eachTokenTwice.valueLength = Address.BYTES;
        eachTokenTwice.height = 2 * TOKENS;
        List<Long> heightsAtWrites = new ArrayList<>(List.of(eachTokenTwice.height));

        Path path = folder.resolve("part");
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            new CompactionFilter(new RunPolicy(32, 0, 8, 1 << 20, 2, 3), null)
                    .write(
                            Indexes.ASSETS,
                            eachTokenTwice,
                            PartWriter.open(part, SHARDS, file, _ -> heightsAtWrites.add(eachTokenTwice.height)));
        }

        assertThat(heightsAtWrites.stream()
                        .gather(Gatherers.windowSliding(2))
                        .map(pair -> (pair.getFirst() - pair.getLast()) / 2))
                .as("tokens held between two writes")
                .allMatch(held -> held < 150_000);
        BitSet kept = new BitSet();
        try (Resources open = new Resources()) {
            for (RunCursor entry = new LocalPart(part, path, 0)
                            .openForScan(SHARDS, open)
                            .scan(part);
                    entry.next(); ) {
                kept.set(entry.intAt(entry.valueAt), entry.height % 2 == 0);
            }
        }
        assertThat(kept.cardinality()).isEqualTo(TOKENS);
    }
}
