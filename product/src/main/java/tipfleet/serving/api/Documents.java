package tipfleet.serving.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import tipfleet.protocol.ledger.Bytes;

/** The files that tell a visitor what the query port serves. The build copies docs/openapi.yaml beside this class. */
final class Documents {
    static final Route INDEX = read("index.html", "text/html; charset=utf-8");
    static final Route OPENAPI = read("openapi.yaml", "application/yaml");

    private Documents() {}

    private static Route read(String resource, String mediaType) {
        try (InputStream in = Objects.requireNonNull(Documents.class.getResourceAsStream(resource), resource)) {
            return new Route.Document(mediaType, Bytes.wrap(in.readAllBytes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
