package tipfleet.storage.blockjson;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Walks the members of one object, and refuses repeated names and endless objects. */
final class Members {
    private final JsonParser json;
    private final Set<String> seen = new HashSet<>();

    /** Starts at the object's opening brace. */
    Members(JsonParser json) {
        if (json.currentToken() != JsonToken.START_OBJECT) {
            throw new IllegalArgumentException("expected a JSON object");
        }
        this.json = json;
    }

    /** Moves to the next member's value and returns its name, or returns null at the closing brace. */
    @Nullable
    String next() {
        String name = json.nextName();
        if (name == null) {
            return null;
        }
        if (!seen.add(name)) {
            throw new IllegalArgumentException("the member appears twice");
        }
        if (seen.size() > BlockJson.MAX_MEMBERS) {
            throw new IllegalArgumentException("an object may have at most " + BlockJson.MAX_MEMBERS + " members");
        }
        json.nextToken();
        return name;
    }

    boolean saw(String name) {
        return seen.contains(name);
    }
}
