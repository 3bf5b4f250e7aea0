package tipfleet.protocol.chain;

/**
 * A list of every account, which the blocks from one height on carry. It replaces all that earlier blocks say: the first of them has it in
 * place of its own changes, so an account that it lacks may have been deleted there.
 *
 * @param stateFrom as in {@link Finality}: the height of its last part, or 0 if the first block has it all
 */
public record StartingState(long height, long stateFrom) {
    public long lastHeight() {
        return Math.max(height, stateFrom);
    }
}
