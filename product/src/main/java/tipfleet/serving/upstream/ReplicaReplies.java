package tipfleet.serving.upstream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tipfleet.serving.answer.TipName;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * What the replicas said to a batch, all from one tip.
 *
 * @param replies in the order of the calls. They stay bytes, so that a client gets them as any replica gives them
 */
record ReplicaReplies(TipName tip, List<byte[]> replies) {
    static ReplicaReplies of(TipName tip, byte[] batch) {
        List<byte[]> replies = new ArrayList<>();
        try (JsonParser parser = JsonMapper.shared().createParser(batch)) {
            parser.nextToken();
            while (parser.nextToken() == JsonToken.START_OBJECT) {
                int start = (int) parser.currentTokenLocation().getByteOffset();
                parser.skipChildren();
                replies.add(Arrays.copyOfRange(
                        batch, start, (int) parser.currentLocation().getByteOffset()));
            }
        }
        return new ReplicaReplies(tip, replies);
    }
}
