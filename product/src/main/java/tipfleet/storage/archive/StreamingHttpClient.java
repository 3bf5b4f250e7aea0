package tipfleet.storage.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

/**
 * The SDK's url-connection client, told each upload's length. Without that the JDK collects the whole body on the heap
 * before it sends any, and one large object ends the node.
 */
final class StreamingHttpClient implements SdkHttpClient {
    private static final int CONNECT_MILLIS = 2_000;
    private static final int SILENCE_MILLIS = 30_000;

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return UrlConnectionHttpClient.create(uri -> connection(uri, request)).prepareRequest(request);
    }

    @Override
    public void close() {}

    private static HttpURLConnection connection(URI uri, HttpExecuteRequest request) {
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
            connection.setConnectTimeout(CONNECT_MILLIS);
            connection.setReadTimeout(SILENCE_MILLIS);
            request.httpRequest()
                    .firstMatchingHeader("Content-Length")
                    .ifPresent(length -> connection.setFixedLengthStreamingMode(Long.parseLong(length)));
            return connection;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
