package tipfleet.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import tipfleet.lab.record.Replies;
import tipfleet.lab.record.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One HTTP response, as a user of the product gets it. */
record Http(HttpResponse<byte[]> response) {
    static final JsonMapper JSON = JsonMapper.shared();
    static final Duration PATIENCE = Duration.ofSeconds(60);
    static final HttpClient CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    static Http get(URI uri) throws IOException, InterruptedException {
        return send(HttpRequest.newBuilder(uri));
    }

    static Http send(HttpRequest.Builder request) throws IOException, InterruptedException {
        return new Http(CLIENT.send(request.timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofByteArray()));
    }

    int status() {
        return response.statusCode();
    }

    String header(String name) {
        return response.headers().firstValue(name).orElse(null);
    }

    String text() {
        return new String(response.body(), UTF_8);
    }

    JsonNode json() {
        return JSON.readTree(response.body());
    }

    /** The text at a JSON pointer, or "". */
    String at(String pointer) {
        return json().at(pointer).asString("");
    }

    Reply reply() {
        return Replies.classify(status(), this::header, response.body(), response.body().length);
    }

    @Override
    public String toString() {
        return status() + " " + text();
    }
}
