package tipfleet.serving.upstream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.query.BlockName;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * What the replicas said to a batch, all from one tip.
 *
 * @param tip null if every reply is an error that names no block, as when the batch reads too much for its time
 * @param replies in the order of the calls. They stay bytes, so that a client gets them as any replica gives them
 */
record ReplicaReplies(@Nullable TipName tip, List<byte[]> replies) {
    static ReplicaReplies of(@Nullable TipName tip, byte[] batch) {
        List<byte[]> replies = new ArrayList<>();
        try (JsonParser parser = JsonMapper.shared().createParser(batch)) {
            if (parser.nextToken() == JsonToken.START_OBJECT) {
                // They could not read it: a lone call lies one level deeper in a batch.
                replies.add(batch);
            }
            while (parser.nextToken() == JsonToken.START_OBJECT) {
                int start = (int) parser.currentTokenLocation().getByteOffset();
                parser.skipChildren();
                replies.add(Arrays.copyOfRange(
                        batch, start, (int) parser.currentLocation().getByteOffset()));
            }
        }
        if (tip == null
                && (replies.isEmpty()
                        || !replies.stream()
                                .allMatch(reply ->
                                        JsonMapper.shared().readTree(reply).has("error")))) {
            throw new RefusalException(Refusals.NO_REPLICA);
        }
        return new ReplicaReplies(tip, replies);
    }

    /** The tip's block, for a reply that is no error. */
    BlockName block() {
        return Objects.requireNonNull(tip).block();
    }
}
