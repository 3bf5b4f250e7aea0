package tipfleet.storage.blockjson;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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
    private static final int USUAL_BYTES = 2048;

    /** Where one member's name, colon and value have been written. */
    private record Member(String name, int start, int end) {}

    private final JsonParser json;
    private byte[] out = new byte[USUAL_BYTES];
    private int size;

    private CanonicalJson(JsonParser json) {
        this.json = json;
    }

    /** Consumes the object that the parser is at. */
    static Bytes object(JsonParser json) {
        CanonicalJson writer = new CanonicalJson(json);
        writer.writeObject(1);
        return Bytes.wrap(Arrays.copyOf(writer.out, writer.size));
    }

    /** Whether a string has that character as one byte, with no escape. */
    static boolean isPlain(int character) {
        return character >= ' ' && character < 128 && character != '"' && character != '\\';
    }

    private void writeValue(int depth) {
        if (depth > BlockJson.MAX_DEPTH && json.currentToken().isStructStart()) {
            throw new IllegalArgumentException("the nesting depth is over " + BlockJson.MAX_DEPTH);
        }
        switch (json.currentToken()) {
            case START_OBJECT -> writeObject(depth);
            case START_ARRAY -> writeArray(depth);
            case VALUE_STRING -> writeString(json.getString());
            default -> write(json.getString().getBytes(UTF_8));
        }
        if (size > BlockJson.MAX_MEMBER_BYTES) {
            throw new IllegalArgumentException("the ethereum member is over " + BlockJson.MAX_MEMBER_BYTES + " bytes");
        }
    }

    /** Members are written as they come, and moved only if that was out of order. */
    private void writeObject(int depth) {
        Members members = new Members(json);
        List<Member> written = new ArrayList<>();
        boolean inOrder = true;
        write('{');
        for (String name = members.next(); name != null; name = members.next()) {
            if (!written.isEmpty()) {
                inOrder &= written.getLast().name().compareTo(name) < 0;
                write(',');
            }
            int start = size;
            writeString(name);
            write(':');
            writeValue(depth + 1);
            written.add(new Member(name, start, size));
        }
        if (!inOrder) {
            sort(written);
        }
        write('}');
    }

    private void sort(List<Member> members) {
        int first = members.getFirst().start();
        byte[] unsorted = Arrays.copyOfRange(out, first, size);
        members.sort(Comparator.comparing(Member::name));
        int at = first;
        for (Member member : members) {
            if (at > first) {
                out[at++] = ',';
            }
            System.arraycopy(unsorted, member.start() - first, out, at, member.end() - member.start());
            at += member.end() - member.start();
        }
    }

    private void writeArray(int depth) {
        write('[');
        for (int i = 0; json.nextToken() != JsonToken.END_ARRAY; i++) {
            if (i > 0) {
                write(',');
            }
            writeValue(depth + 1);
        }
        write(']');
    }

    private void writeString(String text) {
        boolean plain = true;
        for (int i = 0; i < text.length() && plain; i++) {
            plain = isPlain(text.charAt(i));
        }
        if (!plain && text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
            throw new IllegalArgumentException("the text has half of a surrogate pair");
        }
        write('"');
        write(plain ? text.getBytes(UTF_8) : JsonStringEncoder.getInstance().quoteAsUTF8(text));
        write('"');
    }

    private void write(char ascii) {
        reserve(1);
        out[size++] = (byte) ascii;
    }

    private void write(byte[] bytes) {
        reserve(bytes.length);
        System.arraycopy(bytes, 0, out, size, bytes.length);
        size += bytes.length;
    }

    private void reserve(int bytes) {
        if (out.length - size < bytes) {
            out = Arrays.copyOf(out, Math.max(2 * out.length, size + bytes));
        }
    }
}
