package tipfleet.lab.chaos;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.Fingerprint;
import tipfleet.lab.record.RecordClock;
import tipfleet.lab.record.RecordWriter;
import tipfleet.lab.record.Replies;
import tipfleet.lab.record.Reply;
import tools.jackson.databind.json.JsonMapper;

/** Asks the replicas in turn for the tip over JSON-RPC, so that its answers are held to the same order as REST's. */
final class RpcProbe implements AutoCloseable {
    private static final String CALL = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\",\"params\":[]}";
    private static final Duration TIMEOUT = Duration.ofMillis(2500);

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final List<URI> replicas;
    private final RecordWriter record;
    private int next;

    RpcProbe(List<URI> replicas, RecordWriter record) {
        this.replicas = replicas;
        this.record = record;
    }

    void askNext() throws InterruptedException {
        URI replica = replicas.get(next);
        next = (next + 1) % replicas.size();
        HttpRequest request = HttpRequest.newBuilder(replica.resolve("/rpc"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(CALL))
                .timeout(TIMEOUT)
                .build();
        long sent = RecordClock.nowMicros();
        Reply reply;
        Attempt.Correctness verdict = Attempt.Correctness.UNCHECKED;
        try {
            HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
            reply = Replies.classifyRpc(
                    response.statusCode(),
                    name -> response.headers().firstValue(name).orElse(null),
                    response.body());
            if (reply instanceof Reply.Answer answer) {
                String result = JsonMapper.shared()
                        .readTree(response.body())
                        .path("result")
                        .asString("");
                boolean right =
                        result.equals("0x" + Long.toHexString(answer.block().height()));
                verdict = right ? Attempt.Correctness.RIGHT : Attempt.Correctness.WRONG;
            }
        } catch (HttpTimeoutException e) {
            reply = Reply.None.TIMED_OUT;
        } catch (IOException e) {
            reply = Reply.None.CONNECTION_FAILED;
        }
        String note = verdict == Attempt.Correctness.WRONG ? "eth_blockNumber is not the named block's height" : "";
        long received = RecordClock.nowMicros();
        record.write(new Attempt(
                replica.toString(),
                Fingerprint.of(CALL),
                Attempt.NO_CHAIN,
                sent,
                sent,
                received,
                false,
                reply,
                verdict,
                note));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
