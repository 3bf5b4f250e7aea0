package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.testing.KnownIssue;

/** How much the default policy plans to merge for each full-size block, as history grows. */
class RunPolicyTest {
    private static final RunPolicy POLICY = RunPolicy.DEFAULT;
    private static final Shards SHARDS = new Shards(1);
    private static final int LEVELS = 4;

    private Catalog catalog = Catalog.EMPTY;
    private long cutBytes;
    private long mergedBytes;

    @Test
    void mergingCostsABlockNoMoreOnceTheSecondLevelIsDue() {
        int secondLevel = POLICY.fanIn() * POLICY.fanIn();

        double before = rewritesOver(secondLevel - POLICY.fanIn());
        double after = rewritesOver(secondLevel);

        assertThat(before).isEqualTo(1);
        KnownIssue.shows(() -> assertThat(after).isEqualTo(before));
    }

    @Test
    void howeverLongHistoryGetsMergesRewriteItOnlyFourTimes() {
        int oneLevelMore = (int) Math.pow(POLICY.fanIn(), LEVELS + 1);

        assertThat(rewritesOver(oneLevelMore)).isEqualTo(LEVELS);
    }

    /** Seals so many more segments, and returns the bytes merged for each byte cut. Kinds that shrink in a merge are left out, as only a measurement can size them. */
    private double rewritesOver(int segments) {
        cutBytes = 0;
        mergedBytes = 0;
        for (int i = 0; i < segments; i++) {
            Segment segment = nextSegment();
            List<SizedRun> cut = POLICY.cut(segment, SHARDS, true, true).stream()
                    .filter(each -> each.run().kind().base() != null)
                    .toList();
            cutBytes += bytes(cut);
            catalog = catalog.with(segment, SHARDS, cut);
            for (List<SizedRun> due = merges(); !due.isEmpty(); due = merges()) {
                mergedBytes += bytes(due);
                catalog = catalog.with(due);
            }
        }
        return (double) mergedBytes / cutBytes;
    }

    private List<SizedRun> merges() {
        return new MergePlanner(POLICY, true, true, FeatureLevel.BASE, _ -> null).merges(catalog);
    }

    private Segment nextSegment() {
        long first = catalog.settledCount();
        return Objects.requireNonNull(POLICY.firstSegment(LongStream.range(first, first + POLICY.segmentBlocks())
                .mapToObj(RunPolicyTest::fullSize)
                .toList()));
    }

    private static Settled fullSize(long height) {
        Hash hash = new Hash(0, 0, 0, height + 1);
        var header = new BlockHeader(height, hash, new Hash(0, 0, 0, height), 0, 20_000);
        return new Settled(height, new BlockInfo(header, 25_000_000, hash), false);
    }

    private static long bytes(List<SizedRun> runs) {
        return runs.stream().mapToLong(SizedRun::bytes).sum();
    }
}
