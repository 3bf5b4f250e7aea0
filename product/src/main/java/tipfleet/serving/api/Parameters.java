package tipfleet.serving.api;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Heights;
import tipfleet.serving.query.LogPattern;
import tipfleet.serving.query.LogPattern.AnyOf;
import tipfleet.serving.query.Paging;
import tipfleet.storage.blockfile.BlockMember;

/**
 * The query string of one request. A mistake throws {@link IllegalArgumentException}, whose message names the parameter
 * and never repeats the client's text.
 */
final class Parameters {
    static final int MAX_ITEMS = 100;
    private static final int MAX_LIMIT = 1_000;
    private static final int DEFAULT_LIMIT = 25;

    private final List<String> names = new ArrayList<>();
    private final List<String> values = new ArrayList<>();

    /**
     * Refuses any name but those known. Whoever writes {@code ?heigth=5}  or {@code ?sort=asc} would otherwise get a true
     * answer to another question. Names that begin with an underscore are free, for those who must make a URL unique.
     */
    Parameters(String query, String... known) {
        // Netty's decoder goes a character at a time, and took half the time of routing a request.
        for (int from = 0, to; from < query.length(); from = to + 1) {
            int ampersand = query.indexOf('&', from);
            to = ampersand < 0 ? query.length() : ampersand;
            int equals = query.indexOf('=', from, to);
            String name = decode(query.substring(from, equals < 0 ? to : equals));
            if (Arrays.asList(known).contains(name)) {
                names.add(name);
                values.add(equals < 0 ? "" : decode(query.substring(equals + 1, to)));
            } else if (from < to && !name.startsWith("_")) {
                throw new IllegalArgumentException(
                        "query string: unknown parameter; this route takes " + String.join(", ", known));
            }
        }
    }

    /** The page of a list that is newest first unless the client asks otherwise. */
    Paging newestFirst(Cursor.ListName list) {
        return paging(list, false, DEFAULT_LIMIT);
    }

    /** The same, for the parts of one block or transaction. */
    Paging inOrder(Cursor.ListName list) {
        return paging(list, true, DEFAULT_LIMIT);
    }

    /** The same, with as many as a page can hold unless the client asks for fewer. */
    Paging allInOrder(Cursor.ListName list) {
        return paging(list, true, MAX_LIMIT);
    }

    private Paging paging(Cursor.ListName usual, boolean usuallyAscending, int usualLimit) {
        boolean ascending = either("order", "asc", "desc", usuallyAscending);
        Cursor.ListName list = ascending == usuallyAscending ? usual : usual.reversed();
        Long limit = getUnlessEmpty("limit", text -> number(text, 1, MAX_LIMIT, "expected 1 to " + MAX_LIMIT));
        return new Paging(
                list,
                heights(),
                ascending,
                limit == null ? usualLimit : limit.intValue(),
                getUnlessEmpty("cursor", text -> Cursor.parse(list, text)));
    }

    /** Whether the parameter is the first of two words. */
    boolean either(String name, String yes, String no, boolean byDefault) {
        String word = getUnlessEmpty(name, Function.identity());
        if (word != null && !word.equals(yes) && !word.equals(no)) {
            throw new IllegalArgumentException(name + ": expected " + yes + " or " + no);
        }
        return word == null ? byDefault : word.equals(yes);
    }

    private Heights heights() {
        Function<String, Long> height = text -> number(text, 0, Long.MAX_VALUE, "expected a height");
        return new Heights(
                Objects.requireNonNullElse(get("after", height), Heights.ALL.after()),
                Objects.requireNonNullElse(get("before", height), Heights.ALL.before()));
    }

    /** From {@code address}, and {@code topic0} to {@code topic3}. */
    LogPattern logPattern() {
        return LogPattern.of(
                get("address", text -> AnyOf.of(BlockMember.ADDRESS, List.of(text))),
                place -> getUnlessEmpty("topic" + place, text -> AnyOf.of(1 + place, List.of(text))));
    }

    static BlockName blockName(String text) {
        BlockName name = BlockName.parse(text);
        if (name == null) {
            throw new IllegalArgumentException("expected a block's height, a colon and its hash");
        }
        return name;
    }

    static BlockId blockId(String text) {
        return switch (text) {
            case "latest" -> BlockId.Tag.LATEST;
            case "earliest" -> BlockId.Tag.EARLIEST;
            case "safe" -> BlockId.Tag.SAFE;
            case "finalized" -> BlockId.Tag.FINALIZED;
            default -> heightOrHash(text);
        };
    }

    private static BlockId heightOrHash(String text) {
        if (text.regionMatches(true, 0, "0x", 0, 2)) {
            return new BlockId.ByHash(Hash.parse(text));
        }
        return new BlockId.ByHeight(number(
                text,
                0,
                Long.MAX_VALUE,
                "expected a height, or 0x and 64 hex digits, or latest, safe, finalized or earliest"));
    }

    List<String> all(String name) {
        List<String> given = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (names.get(i).equals(name)) {
                given.add(values.get(i));
            }
        }
        return given;
    }

    /** The parameter's value, or null if it is not given. */
    <T> @Nullable T get(String name, Function<String, T> parser) {
        int place = names.indexOf(name);
        if (place != names.lastIndexOf(name)) {
            throw new IllegalArgumentException(name + ": given more than once");
        }
        return place < 0 ? null : field(name, values.get(place), parser);
    }

    <T> T require(String name, Function<String, T> parser) {
        T value = get(name, parser);
        if (value == null) {
            throw new IllegalArgumentException(name + ": required");
        }
        return value;
    }

    /** Like {@link #get}, but an empty value counts as absent, as templates leave it on a first page. */
    <T> @Nullable T getUnlessEmpty(String name, Function<String, T> parser) {
        return all(name).equals(List.of("")) ? null : get(name, parser);
    }

    static <T> T field(String name, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
        }
    }

    private static String decode(String text) {
        try {
            return text.indexOf('%') < 0 ? text : QueryStringDecoder.decodeComponent(text);
        } catch (IllegalArgumentException e) {
            // Netty's message repeats the client's text.
            throw new IllegalArgumentException("query string: a % is not followed by two hex digits", e);
        }
    }

    /** ASCII digits only: {@link Long#parseLong} alone would take signs and other scripts' digits. */
    static long number(String text, long min, long max, String expectation) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < '0' || text.charAt(i) > '9') {
                throw new IllegalArgumentException(expectation);
            }
        }
        long value;
        try {
            value = Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(expectation, e);
        }
        if (value < min || value > max) {
            throw new IllegalArgumentException(expectation);
        }
        return value;
    }
}
