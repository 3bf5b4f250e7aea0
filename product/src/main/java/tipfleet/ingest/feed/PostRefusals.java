package tipfleet.ingest.feed;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.RewindRequest;
import tipfleet.protocol.chain.RewindRules;
import tipfleet.protocol.chain.Verdict;
import tipfleet.runtime.net.ApiException;

/** The answers to posts that the chain cannot take. */
final class PostRefusals {
    private PostRefusals() {}

    static ApiException roomUnknown(BlockInfo block, Chain chain) {
        return chain.level() != FeatureLevel.ONE
                        || chain.stagedRun(block.parent()).size() < PostRules.MAX_STAGED_RUN
                ? new ApiException(
                        503, "replicas_away", "no replica has said how much room it has for staged blocks; retry")
                : new ApiException(
                        429,
                        "too_far_ahead",
                        "the fleet cannot stage more than %d blocks in a row until its upgrade has ended; retry, or post the branch as a rewind"
                                .formatted(PostRules.MAX_STAGED_RUN));
    }

    /** Whether the log has raised the warning itself, or the block is no fork of the present head. */
    static boolean needsNoOffer(String code) {
        return Set.of("fork_too_deep", "head_moved", "before_first_block").contains(code);
    }

    static ApiException turnOver() {
        return new ApiException(
                409, "turn_over", "the report does not name the present turn; read /v1/ledger, and decide again");
    }

    static ApiException rewinding() {
        return new ApiException(
                503,
                "rewinding",
                "the fleet is rewinding, and takes no new block until it serves the new branch; retry");
    }

    static ApiException needsOperator(Chain chain, BlockInfo end, PostTerms terms, RewindRequest request) {
        return new ApiException(
                409,
                "fork_too_deep",
                "the branch from block %s to %s %s, so it needs an operator: tipfleet rewind --to %s%s"
                        .formatted(
                                request.base(),
                                end,
                                RewindRules.objection(chain, end, terms, request),
                                request.base().hash(),
                                RewindRules.passedFinalized(chain, request.base()) == null ? "" : " --past-finalized"));
    }

    static ApiException feedDisk(IOException cause) {
        return new ApiException(503, "feed_disk", "the feed cannot write to its disk (" + cause + "); retry");
    }

    static ApiException conflicting(BlockInfo block) {
        return new ApiException(
                409, "conflicting_block", "the hash " + block.hash() + " already names a block with other content");
    }

    static ApiException checkingBranch() {
        return new ApiException(
                503,
                "checking_branch",
                "the feed is reading both branches back from the archive; post this block again");
    }

    static ApiException marksNeeded(BlockInfo settled, List<String> marks) {
        return new ApiException(
                409,
                "marks_needed",
                "the branch returns to block %s, whose marks are not kept; give its last block the ledger's %s"
                        .formatted(settled, String.join(" and ", marks)));
    }

    static ApiException oneCopy() {
        return new ApiException(
                503,
                "one_copy",
                "the block is registered, but neither a replica nor the archive has taken a second copy; post it again");
    }

    static ApiException beforeFirstBlock(long height) {
        return new ApiException(
                409,
                "before_first_block",
                "height " + height + " is below the fleet's first block, where its history begins");
    }

    static ApiException of(Verdict verdict, BlockInfo block, Chain chain) {
        return switch (verdict) {
            case REGISTERED, KNOWN -> throw new IllegalArgumentException(verdict + " is no refusal");
            case WRONG_HEIGHT ->
                ApiException.badRequest(
                        "height: " + block.height() + " is not one above the height of the parent, " + block.parent());
            case UNKNOWN_PARENT ->
                new ApiException(
                        409, "unknown_parent", "the parent " + block.parent() + " is not known; publish it first");
            case CONFLICTING_BLOCK -> conflicting(block);
            case FORK_TOO_DEEP ->
                new ApiException(
                        409,
                        "fork_too_deep",
                        "block %s does not descend from the blocks that are final, up to height %d"
                                .formatted(block, ChainViews.forkLimit(chain)));
            case WRONG_MARKS ->
                ApiException.badRequest(
                        "safe, finalized: neither may be above the block, nor finalized above safe; a mark that is left out is the parent's");
            case HEAD_MOVED ->
                new ApiException(
                        409,
                        "head_moved",
                        "the head, or the last word on it, is not what after or afterOrder names; read /v1/ledger, and decide again");
            case TOO_MANY_STAGED ->
                new ApiException(
                        409,
                        "too_many_staged",
                        "block %s would make a run of more than %d staged blocks, or one too large for the replicas' disks; post it as the head if it is higher than that, or else as a rewind"
                                .formatted(block, PostRules.MAX_STAGED_RUN));
            case TOO_FAR_AHEAD ->
                new ApiException(
                        429,
                        "too_far_ahead",
                        "block " + block + " is too far ahead of the tip; retry once the tip moves");
        };
    }
}
