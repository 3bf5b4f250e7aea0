package tipfleet.runtime.net;

import com.sun.net.httpserver.HttpExchange;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One request to an {@link ApiServer}, and the means to answer it once. */
public final class ApiCall {
    private static final int MAX_JSON_BYTES = 1 << 20;

    private final HttpExchange exchange;

    ApiCall(HttpExchange exchange) {
        this.exchange = exchange;
    }

    /** The decoded path segment at that place: in {@code /v1/stored/0xab}, segment 2 is the hash. */
    public <T> T segment(int index, Function<String, T> parse) {
        return parsed("path segment " + (index + 1), segments().get(index), parse);
    }

    /** A query parameter's first value. */
    public @Nullable String parameter(String name) {
        List<String> values =
                new QueryStringDecoder(exchange.getRequestURI()).parameters().get(name);
        return values == null ? null : values.getFirst();
    }

    /** A required query parameter. An {@link IllegalArgumentException} from {@code parse} becomes a 400. */
    public <T> T parameter(String name, Function<String, T> parse) {
        String value = parameter(name);
        if (value == null) {
            throw ApiException.badRequest("the parameter " + name + " is missing");
        }
        return parsed(name, value, parse);
    }

    public @Nullable String header(String name) {
        return exchange.getRequestHeaders().getFirst(name);
    }

    /** The body as it arrives. The caller bounds it, and leaves it open. */
    public InputStream body() {
        return exchange.getRequestBody();
    }

    /** A JSON body of up to 1 MiB. */
    public <T> T json(Class<T> type) throws IOException {
        byte[] bytes = body().readNBytes(MAX_JSON_BYTES + 1);
        if (bytes.length > MAX_JSON_BYTES) {
            throw new ApiException(413, "too_large", "the body is over 1 MiB");
        }
        try {
            return Mappers.JSON.readValue(bytes, type);
        } catch (JacksonException e) {
            throw ApiException.badRequest(e.getOriginalMessage());
        }
    }

    public void setHeader(String name, String value) {
        exchange.getResponseHeaders().set(name, value);
    }

    public void respondJson(int status, Object value) throws IOException {
        respond(status, "application/json", Mappers.JSON.writeValueAsBytes(value));
    }

    public void respond(int status, String contentType, byte[] body) throws IOException {
        setHeader("Content-Type", contentType);
        setHeader("X-Content-Type-Options", "nosniff");
        boolean withBody = body.length > 0 && !exchange.getRequestMethod().equals("HEAD");
        exchange.sendResponseHeaders(status, withBody ? body.length : -1);
        if (withBody) {
            exchange.getResponseBody().write(body);
            exchange.getResponseBody().flush();
        }
    }

    List<String> segments() {
        return ApiServer.split(exchange.getRequestURI().getPath());
    }

    private static <T> T parsed(String what, String text, Function<String, T> parse) {
        try {
            return parse.apply(text);
        } catch (IllegalArgumentException e) {
            throw ApiException.badRequest(what + ": " + e.getMessage());
        }
    }
}
