package tipfleet.ingest.feed;

import java.io.IOException;
import java.util.List;
import tipfleet.ingest.publish.ForkReport;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Staged;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiException;

/**
 * Tells which posts say that the ledger has left the head. It needs no disk, so the fleet can warn of a fork that it cannot store. Safe
 * for any thread.
 */
public final class ForkOffers {
    private final Registrar registrar;
    private final OldBlocks oldBlocks;

    ForkOffers(Registrar registrar, OldBlocks oldBlocks) {
        this.registrar = registrar;
        this.oldBlocks = oldBlocks;
    }

    /**
     * Whether a line of blocks with those terms asks for another branch than the head's.
     *
     * @param neverServed whether the settled log is known to lack it. Until then, a block that hangs from nothing may be an old one
     */
    static boolean leavesHead(List<BlockInfo> line, PostTerms terms, Chain chain, boolean neverServed) {
        Registered head = chain.head();
        BlockInfo last = line.getLast();
        if (head == null
                || terms.staged()
                || PostRules.namesAnotherHead(chain, terms)
                || chain.isHead(last.hash())
                || (chain.wasSpent(last.hash()) && !terms.current())) {
            return false;
        }
        Staged staged = chain.findStaged(last.hash());
        if (staged != null && staged.provisionalAt() > 0 && terms.mayWait()) {
            return false;
        }
        BlockInfo first = line.stream()
                .filter(block -> !chain.wasSpent(block.hash()))
                .findFirst()
                .orElse(last);
        // A block further up whose parent is unknown may only be ahead of the head.
        boolean isRival = first.height() - 1 <= head.height() && (neverServed || terms.current());
        return chain.forks(first) && (chain.canAttach(first) || isRival);
    }

    /** Whether the chain would remember that block if it were final. */
    static boolean isProvedNew(BlockInfo block, Chain chain) {
        return chain.known(block.hash()) == null
                && chain.recentSettled().stream()
                        .anyMatch(entry -> !entry.abandoned() && entry.block().height() < block.height());
    }

    /** Stands for a block whose content has not come. Of an offer, only the header is ever shown. */
    static BlockInfo unread(BlockHeader block) {
        return new BlockInfo(block, 0, block.hash());
    }

    /** {@code POST /v1/ledger/fork}. */
    void takeReport(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters();
        ForkReport report = call.json(ForkReport.class);
        if (report == null || !report.namesBlock()) {
            throw ApiException.badRequest("the body needs head, hash, parent and a height from 0");
        }
        ForkReport.Newest newest = report.newest();
        if (newest != null && !(newest.namesBlock() && newest.height() >= report.height())) {
            throw ApiException.badRequest("newest: it needs hash, parent and a height from that of the first block");
        }
        Chain chain = registrar.awaitChain();
        if (report.turn() != null && !report.turn().equals(registrar.presentTurn())) {
            throw PostRefusals.turnOver();
        }
        BlockInfo block = unread(new BlockHeader(report.height(), report.hash(), report.parent(), 0, 0));
        boolean counts = Boolean.TRUE.equals(report.current())
                ? isRivalOfHead(block, report.head(), chain)
                : leavesHead(List.of(block), PostTerms.HEAD.onlyAfter(report.head()), chain, true)
                        && isNew(block, chain);
        if (counts && !oldBlocks.isBelowFirstBlock(block, chain)) {
            registrar.forkWaits(ForkOffer.of(block, chain).reaching(newest == null ? null : unread(newest.header())));
        }
        call.respondJson(200, report);
    }

    /** A publisher that says where the ledger stands is believed at any height: after a rewind, the chain lacks the old branch. */
    public static boolean isRivalOfHead(BlockInfo block, Hash head, Chain chain) {
        return !PostRules.namesAnotherHead(chain, PostTerms.inPlaceOf(head))
                && !chain.isHead(block.hash())
                && chain.forks(block);
    }

    private boolean isNew(BlockInfo block, Chain chain) throws InterruptedException {
        return chain.findStaged(block.hash()) != null
                || (chain.known(block.hash()) == null
                        && oldBlocks.lookUp(block.hash(), chain).await().isEmpty());
    }
}
