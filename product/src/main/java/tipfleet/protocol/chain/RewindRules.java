package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;

/**
 * Decides whether a post may start a {@link Rewind}. It must name the head's order, which never repeats, so no late copy does. And
 * unless the publisher has seen the ledger on that branch, it must be new and higher than the head, so no replay of an old file does.
 */
public final class RewindRules {
    /** A fork that replaces more blocks than this needs an operator. */
    public static final int MAX_UNATTENDED_DEPTH = 1_000;

    private RewindRules() {}

    /** {@link Verdict#FORK_TOO_DEEP} asks for an operator, and {@link Verdict#TOO_FAR_AHEAD} for a plan that fits the present tip. */
    public static Verdict judge(Chain chain, BlockInfo end, PostTerms terms, RewindRequest request) {
        Rewind running = chain.rewind();
        Tip tip = chain.tip();
        if (running != null) {
            return running.end().equals(end) ? Verdict.KNOWN : Verdict.HEAD_MOVED;
        } else if ((chain.served().contains(end) || chain.marksOfLeftTip(end.hash()) != null)
                && !(terms.current()
                        && chain.canRewindBackTo(end.hash(), request.base().height()))) {
            return Verdict.KNOWN;
        } else if (tip == null || !namesHead(chain, terms)) {
            return Verdict.HEAD_MOVED;
        } else if (!terms.finality()
                .inheriting(chain.marksRewoundTo(request.base().height(), terms.finality()))
                .fits(end.height())) {
            return Verdict.WRONG_MARKS;
        } else if (objection(chain, end, terms, request) != null) {
            return Verdict.FORK_TOO_DEEP;
        }
        RewindRequest.Secured secured = request.secured();
        return secured != null && secured.tip().equals(tip.block().hash()) ? Verdict.REGISTERED : Verdict.TOO_FAR_AHEAD;
    }

    /** Why that branch needs an operator's leave, in words. Null if it needs none, or has it. */
    public static @Nullable String objection(Chain chain, BlockInfo end, PostTerms terms, RewindRequest request) {
        BlockInfo base = request.base();
        RewindPermit permit = chain.rewindPermit();
        boolean passes = passedFinalized(chain, base) != null;
        long headHeight = chain.headBranch().getLast().height();
        if (permit != null && permit.to().equals(base.hash()) && (permit.pastFinalized() || !passes)) {
            return null;
        } else if (passes) {
            return "replaces finalized blocks";
        } else if (headHeight - base.height() > MAX_UNATTENDED_DEPTH) {
            return "replaces over " + MAX_UNATTENDED_DEPTH + " blocks";
        } else if (terms.current()) {
            return null;
        } else if (request.returns()) {
            return "was abandoned before";
        }
        return end.height() > headHeight ? null : "ends no higher than the head";
    }

    /** The tip's {@code finalized}, if that is above the block. */
    public static @Nullable Long passedFinalized(Chain chain, BlockInfo base) {
        Long finalized = chain.tip() == null ? null : chain.tip().finality().finalized();
        return finalized != null && finalized > base.height() ? finalized : null;
    }

    private static boolean namesHead(Chain chain, PostTerms terms) {
        return chain.level() >= FeatureLevel.ONE
                && terms.after() != null
                && chain.isHead(terms.after())
                && terms.afterOrder() != null
                && terms.afterOrder() >= chain.headVersion()
                && terms.afterOrder() <= chain.shownOrder();
    }
}
