package tipfleet.ingest.publish;

import java.io.IOException;
import tipfleet.runtime.net.ApiException;

/** The feed refused, and the same request would be refused again. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    RefusedException(ApiException answer) {
        super("the feed refused (" + answer.code() + "): " + answer.getMessage(), answer);
        status = answer.status();
        code = answer.code();
    }

    /** Whether the block does not hang from anything that the fleet can still build on. */
    boolean isDetached() {
        return code.equals("fork_too_deep") || code.equals("unknown_parent");
    }

    /** Whether only a rewind can cross the block's branch in one step. Below feature level 2, lack of room is such a cause. */
    public boolean needsRewind() {
        return code.equals("fork_too_deep") || code.equals("too_many_staged");
    }

    public int status() {
        return status;
    }

    /** Such as {@code unknown_parent}, {@code conflicting_block} or {@code fork_too_deep}. */
    public String code() {
        return code;
    }
}
