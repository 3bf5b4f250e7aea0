package tipfleet.protocol.chain;

/**
 * Tells whether a tip is newer than a block that another fleet of the same ledger has served, and that is not on the tip's chain. Heights
 * do not tell, since a fork may be shorter, and each fleet counts its own epochs. Nor is it enough that this fleet has left the block:
 *
 * <pre>
 * the ledger's heads   A   B   A        A client that got A in the east must not get B in the west,
 * the west is here         ^            and sends the same name as one that got A before B.
 * the east is here             ^
 * </pre>
 *
 * <p>So the block must lie so low that the ledger cannot have it as its head any more. The rules are model-checked: see journal/regions.md.
 */
public final class PassedBlocks {
    private PassedBlocks() {}

    /** Whether no fleet takes a new block at that height without an operator. A rewind may replace blocks below the fleet's final height. */
    public static boolean isDecided(long height, Tip tip) {
        Long finalized = tip.finality().finalized();
        return height <= (finalized == null ? tip.block().height() - RewindRules.MAX_UNATTENDED_DEPTH : finalized);
    }
}
