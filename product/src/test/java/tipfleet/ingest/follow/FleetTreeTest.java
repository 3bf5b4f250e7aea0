package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.follow.FleetTree.Gap;
import tipfleet.ingest.follow.FleetTree.Missing;
import tipfleet.ingest.follow.FleetTree.NodeFarBehind;
import tipfleet.ingest.follow.FleetTree.Returned;
import tipfleet.ingest.follow.FleetTree.Unrelated;
import tipfleet.ingest.reader.NodeHeaders;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

class FleetTreeTest {
    private final Branch main =
            new Branch(List.of(new BlockHeader(0, new Hash(0, 0, 0, 0), new Hash(9, 9, 9, 9), 0, 0))).fork(0, 'a', 30);

    /** The head is 30, and 14 is final. */
    private final FleetTree fleet = new FleetTree(main.head(), main.range(14, 30));

    @Test
    void aNodeThatIsAheadIsFollowedInStrides() throws Exception {
        Branch node = main.fork(30, 'a', 500);

        assertThat(gapTo(node)).isEqualTo(new Missing(node.range(31, 30 + FleetTree.STRIDE)));
    }

    @Test
    void aShorterBranchIsFollowedFromWhereItForks() throws Exception {
        Branch node = main.fork(24, 'b', 26);

        assertThat(gapTo(node)).isEqualTo(new Missing(node.range(25, 26)));
    }

    @Test
    void aNodeThatIsBehindMovesNothing() throws Exception {
        assertThat(gapTo(main.fork(28, 'a', 28))).isEqualTo(new Missing(List.of()));
        assertThat(gapTo(main.fork(3, 'a', 3))).isEqualTo(new NodeFarBehind());
        assertThat(gapTo(main.fork(18, 'a', 18))).isEqualTo(new NodeFarBehind());
    }

    @Test
    void aForkInsideTheWindowIsFollowedHoweverLowItsHeadIs() throws Exception {
        Branch node = main.fork(16, 'b', 18);

        assertThat(gapTo(node)).isEqualTo(new Missing(node.range(17, 18)));
    }

    @Test
    void aForkIsTakenWholeAsFarAsTheTipCanCrossIt() throws Exception {
        Branch node = main.fork(28, 'b', 500);

        assertThat(gapTo(main.fork(28, 'b', 55))).isEqualTo(new Missing(node.range(29, 55)));
        assertThat(gapTo(node)).isEqualTo(new Missing(node.range(29, 61)));
    }

    @Test
    void aReturnToABranchThatWasLeftIsNoLagAndItsNextBlockIsAFork() throws Exception {
        Branch left = main.fork(26, 'b', 29);
        List<BlockHeader> known = new ArrayList<>(main.range(14, 30));
        known.addAll(left.range(27, 28));
        FleetTree forked = new FleetTree(main.head(), known);

        assertThat(forked.gapTo(left.header(28), left)).isEqualTo(new Returned());
        assertThat(forked.gapTo(left.head(), left)).isEqualTo(new Missing(left.range(29, 29)));
        assertThat(forked.forkHeight(left.head())).isEqualTo(26);
    }

    @Test
    void aForkMayStartAtTheFinalBlockAndNoLower() throws Exception {
        assertThat(gapTo(main.fork(14, 'b', 31))).isInstanceOf(Missing.class);
        assertThat(gapTo(main.fork(13, 'b', 31)))
                .isEqualTo(new Unrelated(main.fork(13, 'b', 31).header(15)));
    }

    @Test
    void anotherGenesisNeverReplacesTheFirstBlock() throws Exception {
        FleetTree young = new FleetTree(main.header(0), main.range(0, 0));
        Branch other = new Branch(
                List.of(new BlockHeader(0, new Hash(1, 1, 1, 1), main.header(0).parent(), 0, 0)));

        assertThat(young.gapTo(other.head(), other)).isEqualTo(new Unrelated(other.head()));
    }

    private Gap gapTo(Branch node) throws InterruptedException {
        return fleet.gapTo(node.head(), node);
    }

    private record Branch(List<BlockHeader> blocks) implements NodeHeaders {
        Branch fork(int lastShared, char name, int headHeight) {
            List<BlockHeader> chain = new ArrayList<>(range(0, lastShared));
            for (int height = lastShared + 1; height <= headHeight; height++) {
                chain.add(new BlockHeader(
                        height, new Hash(name, 0, 0, height), chain.getLast().hash(), height, 0));
            }
            return new Branch(chain);
        }

        BlockHeader head() {
            return blocks.getLast();
        }

        List<BlockHeader> range(int from, int to) {
            return blocks.subList(from, to + 1);
        }

        @Override
        public BlockHeader header(long height) {
            return blocks.get((int) height);
        }

        @Override
        public BlockHeader header(Hash hash) {
            return blocks.stream()
                    .filter(block -> block.hash().equals(hash))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
