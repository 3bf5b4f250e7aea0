package tipfleet.storage.blockjson;

import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;

/** Says where a parser is, for error messages. Names come from the publisher, so only printable ASCII is repeated. */
final class FieldPath {
    static final String ROOT = "block";

    private FieldPath() {}

    /** The value that the parser is at. */
    static String of(JsonParser json) {
        String path = path(json.streamReadContext());
        return path.isEmpty() ? ROOT : path;
    }

    /** A member of the object that the parser has just left. */
    static String of(JsonParser json, String member) {
        return join(path(json.streamReadContext()), member);
    }

    static String syntaxError(JsonParser json, JacksonException error) {
        TokenStreamLocation at = json.currentLocation();
        String problem = switch (error) {
            // The rest of the parser's messages is advice about its Java options.
            case StreamConstraintsException limit -> limit.getOriginalMessage().replaceFirst(", from `.*", ")");
            case UnexpectedEndOfInputException _ -> "the JSON ends early";
            default -> "not valid JSON";
        };
        return "%s, at line %d, column %d".formatted(problem, at.getLineNr(), at.getColumnNr());
    }

    private static String path(TokenStreamContext context) {
        if (context.inRoot()) {
            return "";
        }
        String parent = path(context.getParent());
        if (context.inArray()) {
            return context.hasCurrentIndex() ? parent + "[" + context.getCurrentIndex() + "]" : parent;
        }
        return context.hasCurrentName() ? join(parent, printable(context.currentName())) : parent;
    }

    private static String join(String parent, String member) {
        return parent.isEmpty() ? member : parent + "." + member;
    }

    private static String printable(String text) {
        return text.replaceAll("[^ -~]", "?");
    }
}
