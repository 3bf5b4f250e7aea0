package tipfleet.storage.blockjson;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.TreeMap;
import tipfleet.protocol.ledger.Bytes;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Rewrites JSON with sorted members and no white space. Content digests cover the result, so its bytes are part of the
 * block file's format.
 *
 * <p>Finished values are kept as bytes: a tree of nodes could take fifty times the memory of its text.
 */
final class CanonicalJson {
    private CanonicalJson() {}

    /** Consumes the object that the parser is at. */
    static Bytes object(JsonParser json) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        writeObject(json, out, 1);
        return Bytes.wrap(out.toByteArray());
    }

    private static void write(JsonParser json, ByteArrayOutputStream out, int depth) {
        if (depth > BlockJson.MAX_DEPTH && json.currentToken().isStructStart()) {
            throw new IllegalArgumentException("the nesting depth is over " + BlockJson.MAX_DEPTH);
        }
        switch (json.currentToken()) {
            case START_OBJECT -> writeObject(json, out, depth);
            case START_ARRAY -> writeArray(json, out, depth);
            case VALUE_STRING -> writeString(json.getString(), out);
            default -> out.writeBytes(json.getString().getBytes(UTF_8));
        }
        if (out.size() > BlockJson.MAX_MEMBER_BYTES) {
            throw new IllegalArgumentException("the ethereum member is over " + BlockJson.MAX_MEMBER_BYTES + " bytes");
        }
    }

    private static void writeObject(JsonParser json, ByteArrayOutputStream out, int depth) {
        Map<String, ByteArrayOutputStream> sorted = new TreeMap<>();
        Members members = new Members(json);
        for (String name = members.next(); name != null; name = members.next()) {
            ByteArrayOutputStream member = new ByteArrayOutputStream();
            writeString(name, member);
            member.write(':');
            write(json, member, depth + 1);
            sorted.put(name, member);
        }
        out.write('{');
        int written = 0;
        for (ByteArrayOutputStream member : sorted.values()) {
            if (written++ > 0) {
                out.write(',');
            }
            out.writeBytes(member.toByteArray());
        }
        out.write('}');
    }

    private static void writeArray(JsonParser json, ByteArrayOutputStream out, int depth) {
        out.write('[');
        for (int i = 0; json.nextToken() != JsonToken.END_ARRAY; i++) {
            if (i > 0) {
                out.write(',');
            }
            write(json, out, depth + 1);
        }
        out.write(']');
    }

    private static void writeString(String text, ByteArrayOutputStream out) {
        if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
            throw new IllegalArgumentException("the text has half of a surrogate pair");
        }
        out.write('"');
        out.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text));
        out.write('"');
    }
}
