package tipfleet.storage.blockjson;

import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.JacksonIOException;

/** The top-level values of a stream. It tells the text's faults, which get a field's name, from the stream's. */
final class JsonValues implements AutoCloseable {
    private final JsonParser json;

    JsonValues(InputStream in) throws IOException {
        try {
            json = BlockJson.JSON.createParser(ObjectReadContext.empty(), in);
        } catch (JacksonIOException e) {
            throw unwrap(e);
        }
    }

    /** Gives the reader the parser at the next value's first token. Returns null at the end of the stream. */
    <T> @Nullable T next(Function<JsonParser, T> reader) throws IOException {
        try {
            return json.nextToken() == null ? null : reader.apply(json);
        } catch (BlockReader.BadField e) {
            throw new MalformedBlockException(FieldPath.of(json, e.member), e.problem);
        } catch (IllegalArgumentException e) {
            throw new MalformedBlockException(FieldPath.of(json), String.valueOf(e.getMessage()));
        } catch (JacksonIOException e) {
            throw unwrap(e);
        } catch (JacksonException e) {
            throw new MalformedBlockException(FieldPath.of(json), FieldPath.syntaxError(json, e));
        }
    }

    @Override
    public void close() {
        json.close();
    }

    private static IOException unwrap(JacksonIOException wrapper) {
        return wrapper.getCause() instanceof CharConversionException
                ? new MalformedBlockException(FieldPath.ROOT, "expected JSON in UTF-8")
                : Objects.requireNonNull(wrapper.getCause());
    }
}
