package tipfleet.ingest.feed;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.BranchBody;
import tipfleet.storage.blockfile.BinaryBlock;

/** The forms in which blocks are posted. The same block in any of them gives the same block file. */
enum BodyForm {
    JSON(1),
    /** An account takes as few as 30 bytes here and 80 in JSON, and as much memory either way. */
    BINARY(3),
    BRANCH(3);

    final int weight;

    BodyForm(int weight) {
        this.weight = weight;
    }

    static BodyForm of(@Nullable String contentType) {
        String type = contentType == null ? "" : contentType.toLowerCase(Locale.ROOT);
        if (type.startsWith(BranchBody.MEDIA_TYPE)) {
            return BRANCH;
        }
        return type.startsWith(BinaryBlock.MEDIA_TYPE) ? BINARY : JSON;
    }
}
