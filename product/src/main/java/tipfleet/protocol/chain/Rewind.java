package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * A move to a branch that forks below the final height, from its commit until the branch's end is chosen.
 *
 * <pre>
 *   frozen     ... F - A1 - A2 | A3       A3 is served, and the chain takes no post and no choice
 *   cut        ... F |                    the next generation begins here; the bar is where the settled log ends
 *   crossing   ... F (A1 A2 A3) B1 | B2   the abandoned blocks are logged, and then tips are chosen that nobody serves
 * </pre>
 *
 * <p>The log is cut only as a generation begins, so that its {@link GenerationStart} disowns whatever was stored for the longer log.
 *
 * @param base the last block that both branches share
 * @param marks those that were posted with the end
 * @param plan the digest under which the archive has the {@link RewindPlan}
 * @param abandoned how many served blocks are given up
 * @param cut null once it has been made
 */
public record Rewind(
        BlockInfo base,
        BlockInfo end,
        Finality marks,
        Hash plan,
        int abandoned,
        @Nullable LogCut cut) {
    Rewind afterCut() {
        return new Rewind(base, end, marks, plan, abandoned, null);
    }
}
