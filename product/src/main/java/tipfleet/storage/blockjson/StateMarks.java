package tipfleet.storage.blockjson;

/**
 * What a block in a stream says of the starting state that it carries. It is no part of the block's content.
 *
 * @param begins a state begins with this block, and replaces the accounts of all earlier ones
 * @param stateFrom the height of that state's last part, or 0 if this block has it all. Release 0.7.0 exported it without {@code begins}
 * @param part for each later block of a state, how far it is above the first; else 0
 * @param assumed the state that begins here was only the unmarked first block of an import
 * @param explicit the block says whether a state begins with it
 */
public record StateMarks(boolean begins, long stateFrom, long part, boolean assumed, boolean explicit) {
    /** A block that does not say whether it begins a state. */
    public static final StateMarks NONE = unmarked(0);

    /** A block that says that it lists only the accounts that it changed. */
    public static final StateMarks PLAIN = new StateMarks(false, 0, 0);

    public StateMarks(boolean begins, long stateFrom, long part) {
        this(begins, stateFrom, part, false, true);
    }

    static StateMarks unmarked(long stateFrom) {
        return new StateMarks(false, stateFrom, 0, false, false);
    }
}
