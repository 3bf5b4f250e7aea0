package tipfleet.ingest.feed;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Staged;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;

/** What the chain means to a publisher. */
final class ChainViews {
    private ChainViews() {}

    /** What became of a block that was registered, or null while the tip may still come to it. */
    static Receipt.@Nullable Status fate(Hash block, Chain chain) {
        Registered entry = chain.find(block);
        if (entry == null) {
            boolean isFinal = chain.recentSettled().stream()
                    .anyMatch(settled ->
                            !settled.abandoned() && settled.block().hash().equals(block));
            Receipt.Status gone = chain.findStaged(block) == null ? Receipt.Status.ABANDONED : null;
            return isFinal ? Receipt.Status.TIP : gone;
        }
        if (chain.tipBranch().contains(entry)) {
            return Receipt.Status.TIP;
        }
        // A return to its branch has made it wanted again, even though the tip is newer.
        boolean passedOver =
                chain.tipOrder() > entry.order() && !chain.headBranch().contains(entry);
        return passedOver ? Receipt.Status.ABANDONED : null;
    }

    static long finalHeight(Chain chain) {
        Tip tip = chain.tip();
        Chain.Root root = chain.root();
        return Math.max(tip == null ? -1 : tip.finalHeight(), root == null ? -1 : root.height());
    }

    /** No fork replaces a block at or below this height. */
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

    static LedgerView ledger(Chain chain, Predicate<BlockInfo> stored) {
        Registered head = chain.head();
        Tip tip = chain.tip();
        Stream<BlockInfo> newestFinal = chain.recentSettled().reversed().stream()
                .filter(entry -> !entry.abandoned())
                .limit(1)
                .map(Settled::block);
        return new LedgerView(
                head == null ? null : head.block().header(),
                tip == null ? null : tip.block().header(),
                forkLimit(chain),
                head == null ? 0 : head.finality().stateFrom(),
                head == null ? null : head.finality().safe(),
                head == null ? null : head.finality().finalized(),
                Stream.concat(newestFinal, chain.blocks().stream().map(Registered::block))
                        .map(BlockInfo::header)
                        .toList(),
                chain.staged().stream().map(entry -> entry.block().header()).toList(),
                Stream.concat(backlog(chain).stream(), chain.staged().stream().map(Staged::block))
                        .filter(stored.negate())
                        .map(BlockInfo::hash)
                        .toList());
    }
}
