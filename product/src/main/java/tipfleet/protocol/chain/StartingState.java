package tipfleet.protocol.chain;

/**
 * A list of every account, which the blocks from one height on carry. It replaces all that earlier blocks say: the first of them has it in
 * place of its own changes, so an account that it lacks may have been deleted there.
 *
 * @param stateFrom as in {@link Finality}: the height of its last part, or 0 if the first block has it all
 * @param assumed no mark said so: the block was only the lowest of its import, and may have been cut from a longer chain
 */
public record StartingState(long height, long stateFrom, boolean assumed) {
    /** No block can lie below block 0. */
    public StartingState {
        assumed &= height != 0;
    }

    public StartingState(long height, long stateFrom) {
        this(height, stateFrom, false);
    }

    public static StartingState assumedAt(long height) {
        return new StartingState(height, 0, true);
    }

    public long lastHeight() {
        return Math.max(height, stateFrom);
    }
}
