package tipfleet.ingest.feed;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Rewind;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Staged;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;

/** What the chain means to a publisher. */
public final class ChainViews {
    private ChainViews() {}

    static long finalHeight(Chain chain) {
        Tip tip = chain.tip();
        Chain.Root root = chain.root();
        return Math.max(tip == null ? -1 : tip.finalHeight(), root == null ? -1 : root.height());
    }

    /** Only a rewind replaces a block at or below this height. */
    static long forkLimit(Chain chain) {
        Tip tip = chain.tip();
        Long finalized = tip == null ? null : tip.finality().finalized();
        return Math.max(finalHeight(chain), finalized == null ? -1 : finalized);
    }

    /** The blocks that the tip has still to reach, oldest first. */
    static List<BlockInfo> backlog(Chain chain) {
        return chain.headBranch().stream()
                .filter(entry -> !entry.served())
                .map(Registered::block)
                .toList();
    }

    /**
     * The answer to {@code GET /v1/ledger}.
     *
     * @param tip the one that is served; the chain's may be only chosen
     * @param lost served blocks that have no copy left
     */
    public static LedgerView ledger(
            Chain chain, @Nullable Tip tip, List<Hash> lost, Predicate<BlockInfo> stored, @Nullable String turn) {
        Registered head = chain.head();
        Rewind rewind = chain.rewind();
        Finality marks = head == null ? Finality.NONE : head.finality();
        Stream<BlockInfo> newestFinal = chain.recentSettled().reversed().stream()
                .filter(entry -> !entry.abandoned())
                .limit(1)
                .map(Settled::block);
        Stream<Hash> unserved = Stream.concat(
                        backlog(chain).stream(), chain.staged().stream().map(Staged::block))
                .filter(stored.negate())
                .map(BlockInfo::hash);
        return new LedgerView(
                rewind != null
                        ? rewind.end().header()
                        : head == null ? null : head.block().header(),
                tip == null ? null : tip.block().header(),
                forkLimit(chain),
                marks.stateFrom(),
                marks.safe(),
                marks.finalized(),
                Stream.concat(newestFinal, chain.blocks().stream().map(Registered::block))
                        .map(BlockInfo::header)
                        .toList(),
                chain.staged().stream().map(entry -> entry.block().header()).toList(),
                Stream.concat(lost.stream(), unserved).distinct().toList(),
                turn,
                chain.level() < FeatureLevel.ONE ? null : chain.shownOrder(),
                rewind != null,
                chain.rewindPermit());
    }
}
