package tipfleet.storage.blockjson;

import java.io.IOException;

/** The text is not a block. The message starts with the field at fault, such as {@code transactions[3].value}. */
public final class MalformedBlockException extends IOException {
    private static final long serialVersionUID = 1;

    MalformedBlockException(String field, String problem) {
        super(field + ": " + problem);
    }
}
