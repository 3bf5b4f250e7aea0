package tipfleet.storage.blockfile;

/** A published block is malformed. The message names the field. */
public final class InvalidBlockException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final String field;
    private final String problem;

    public InvalidBlockException(String field, String problem) {
        super(field + ": " + problem);
        this.field = field;
        this.problem = problem;
    }

    InvalidBlockException within(String item) {
        return new InvalidBlockException(item + "." + field, problem);
    }
}
