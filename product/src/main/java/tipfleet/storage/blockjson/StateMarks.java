package tipfleet.storage.blockjson;

/**
 * What a block in a stream says of the starting state that it carries. It is no part of the block's content.
 *
 * @param begins a state begins with this block, and replaces the accounts of all earlier ones
 * @param stateFrom the height of that state's last part, or 0 if this block has it all. Release 0.7.0 exported it without {@code begins}
 * @param part for each later block of a state, how far it is above the first; else 0
 * @param assumed the state that begins here was only the unmarked first block of an import
 */
public record StateMarks(boolean begins, long stateFrom, long part, boolean assumed) {
    public static final StateMarks NONE = new StateMarks(false, 0, 0);

    public StateMarks(boolean begins, long stateFrom, long part) {
        this(begins, stateFrom, part, false);
    }
}
